//! A client's settings, and its first connection.

use super::socket::{Dialler, is_on_loopback};
use super::task::Task;
use super::{AbortOnDrop, Client, Error, Shared, State, unasked_guests};
use crate::{Config, Core, Event};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use zonedb_protocol::{ClientMessage, ErrorCode, ServerMessage};

#[derive(Clone, Copy, Debug)]
pub enum Traffic<'a> {
    Sent(&'a ClientMessage),
    /// Put together, if it came in pieces.
    Received(&'a ServerMessage),
}

pub struct Builder {
    config: Config,
    authorities: Vec<u8>,
    patience: Duration,
    /// The application has said who the player is, if only that it is a new guest.
    has_credential: bool,
    hooks: Hooks,
}

pub(super) struct Hooks {
    pub on_event: Box<dyn FnMut(&Event) + Send>,
    pub tap: Box<dyn FnMut(Traffic) + Send>,
    pub renew: Option<Box<dyn FnMut() -> String + Send>>,
}

/// How the first connection is getting on.
pub(super) enum Progress {
    /// With what last went wrong.
    Trying(String),
    /// It waits in the queue of logins.
    Queued,
    Connected,
    Stopped(zonedb_protocol::Error),
}

impl Builder {
    pub(super) fn new(gateways: Vec<String>) -> Self {
        Self {
            config: Config::new(gateways, u64::from_le_bytes(super::socket::random())),
            authorities: Vec::new(),
            patience: Duration::from_secs(30),
            has_credential: false,
            hooks: Hooks { on_event: Box::new(|_| {}), tap: Box::new(|_| {}), renew: None },
        }
    }

    /// A JWT, or what [`Client::credential`] gave a guest. An empty one asks for a new guest, whose character is lost unless
    /// the application keeps its credential. So this may be left out only if the gateways are on loopback, as in tests.
    /// The new guest is then added to the file `zonedb/unasked-guests` in the user's local data.
    pub fn credential(mut self, credential: impl Into<String>) -> Self {
        (self.config.credential, self.has_credential) = (credential.into(), true);
        self
    }

    /// Is asked for a JWT before each connection, and holds up the client while it runs. A connection ends when its
    /// JWT expires, and only with a new one can the client resume. If a JWT is refused, it is asked again for a while.
    /// If it gives nothing, the last credential is used again. Without one, the client does not connect, and asks again.
    pub fn renew_credential(mut self, renew: impl FnMut() -> String + Send + 'static) -> Self {
        self.hooks.renew = Some(Box::new(renew));
        self
    }

    /// For backoff, resending and limits.
    pub fn configure(mut self, change: impl FnOnce(&mut Config)) -> Self {
        change(&mut self.config);
        self
    }

    /// Certificates in PEM to trust for `wss`, besides the web's usual authorities.
    pub fn trust(mut self, pem: impl AsRef<[u8]>) -> Self {
        self.authorities.extend(pem.as_ref().iter().chain(b"\n"));
        self
    }

    /// How long `connect` keeps trying, not counting a wait in the queue of logins. Once connected, a client gives up only with [`Event::Stopped`].
    pub fn patience(mut self, patience: Duration) -> Self {
        self.patience = patience;
        self
    }

    /// Is told of connections, its place in the queue of logins, resumes, resets, stalls and all else, in order.
    pub fn on_event(mut self, callback: impl FnMut(&Event) + Send + 'static) -> Self {
        self.hooks.on_event = Box::new(callback);
        self
    }

    /// Is shown every message, for a recording or a debugger.
    pub fn tap(mut self, callback: impl FnMut(Traffic) + Send + 'static) -> Self {
        self.hooks.tap = Box::new(callback);
        self
    }

    /// Returns once a gateway has welcomed the client.
    pub async fn connect(self) -> Result<Client, Error> {
        // Other players choose some of the keys that a client holds. An earlier client may have drawn the seed.
        let _ = zonedb_model::seed_tables([(); 2].map(|()| u64::from_le_bytes(super::socket::random())));
        let dialler = Dialler::new(&self.config.gateways, &self.authorities).map_err(Error::Unreachable)?;
        let is_named =
            self.has_credential || self.hooks.renew.is_some() || !self.config.credential.is_empty();
        if !is_named && !self.config.gateways.iter().all(|url| is_on_loopback(url)) {
            let why = "a new guest's character would be lost when this program ends: give `Builder::credential` what \
                `Client::credential` gave last time, or an empty text to begin a new guest";
            return Err(Error::Refused(zonedb_protocol::Error::new(ErrorCode::Unauthorized, why)));
        }
        let first_url = self.config.gateways.first().cloned().unwrap_or_default();
        let mut core = Core::new(self.config);
        if self.hooks.renew.is_some() {
            core.expect_renewals();
        }
        let state = State {
            core,
            reading: true,
            abandoned: false,
            answers: Default::default(),
            readiness: Default::default(),
            callbacks: Vec::new(),
            dropped: Vec::new(),
        };
        let shared =
            Arc::new(Shared { state: Mutex::new(state), changed: Notify::new(), origin: Instant::now() });
        let (reporter, mut progress) = watch::channel(Progress::Trying("no gateway answered".into()));
        let task = tokio::spawn(Task::new(shared.clone(), dialler, self.hooks, reporter).run());
        let client = Client { shared, _task: Arc::new(AbortOnDrop(task.abort_handle())) };
        client.with_core(Core::go_online);
        loop {
            let settled = progress.wait_for(|progress| !matches!(progress, Progress::Trying(_)));
            let _ = tokio::time::timeout(self.patience, settled).await;
            match &*progress.borrow() {
                Progress::Connected => break,
                Progress::Trying(why) => return Err(Error::Unreachable(why.clone())),
                Progress::Stopped(error) => return Err(Error::Refused(error.clone())),
                Progress::Queued => {}
            }
            if progress.wait_for(|progress| !matches!(progress, Progress::Queued)).await.is_err() {
                return Err(Error::Unreachable("the client's task has ended".into()));
            }
        }
        if !is_named {
            unasked_guests::keep(&first_url, &client.credential());
        }
        Ok(client)
    }
}
