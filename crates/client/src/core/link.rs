//! The open connection, and when to replace it.
//!
//! A connection that has gone silent, or whose server is stopping, stays open while its replacement is dialled. So
//! silence can be acted on early: if the server speaks again first, the attempts are cancelled and nothing is lost.

use super::attempts::{Attempt, Attempts};
use super::{Config, Effect, SocketId};
use rand::rngs::SmallRng;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_model::{LEASE, Moment, rare};
use zonedb_protocol::{PING_EVERY, SLOWEST_LINK_BYTES_A_SECOND, Token};

pub(super) const NEVER: Moment = Moment(u64::MAX);
/// A client that is evicted twice within this time is competing with live connections, and not with dead ones.
const EVICTIONS_APART: Duration = Duration::from_secs(60);
/// How long a silent connection is kept beyond `Config::silence_limit` by a client that dials nothing meanwhile.
/// It is kept for as long as its handshake took if that is longer, since a lost packet costs round trips too.
const SILENCE_GRACE: Duration = Duration::from_millis(500);
/// A handshake or a silence that is longer than this shows that the link is slow. For the next `SLOW_LINK_FOR` the
/// client then dials nothing before it gives a silent connection up, because the handshakes would share that link.
const SLOW_LINK_AFTER: Duration = Duration::from_millis(700);
const SLOW_LINK_FOR: Duration = Duration::from_secs(10);
/// A move has no backoff, so a server that sends its clients away as soon as they come must not cause many.
const MOVES_APART: Duration = Duration::from_secs(1);
/// For this long after a move, a `Redirect` is part of it. Gateways are still sharing out the stopped one's region.
const MOVE_SETTLES: Duration = Duration::from_secs(15);
/// How long a sign-in library may go on giving a stale credential, as after the device has slept.
const STALE_CREDENTIAL_FOR: Duration = Duration::from_secs(60);

pub(super) struct Link {
    pub attempts: Attempts,
    pub is_online: bool,
    /// From a server's request to go elsewhere until the next `Welcome`. The application is told nothing meanwhile.
    pub is_moving: bool,
    /// The last `Welcome` named another history than the one before it.
    pub has_changed_history: bool,
    /// The driver gets a credential from the application for each round of attempts.
    pub renews_credential: bool,
    /// Whether the client has been welcomed since it went online.
    was_welcomed: bool,
    /// When the first credential since then, or since the last that was accepted, was refused.
    first_refused: Option<Moment>,
    connection: Option<Connection>,
    connections: u64,
    last_move: Option<Moment>,
    /// When a gateway last closed this client's connection to make room for another of the same player.
    evicted: Option<Moment>,
    reading: bool,
    is_awaiting_credential: bool,
}

/// The one socket on which the client has said `Hello`.
struct Connection {
    socket: SocketId,
    url: String,
    is_welcomed: bool,
    /// How much longer than an attempt its `Hello` may take.
    sending_time: Duration,
    /// At least `SILENCE_GRACE`.
    grace: Duration,
    last_heard: Moment,
    last_pinged: Moment,
    /// When the client noticed its silence.
    suspected: Option<Moment>,
    /// Until when its link counts as slow.
    slow_until: Moment,
}

pub(super) enum Due {
    Connect,
    Suspect,
    GiveUpAttempt(SocketId),
    GiveUpMove,
    GiveUp,
    Ping,
}

impl Link {
    pub fn new(random: SmallRng) -> Self {
        Self {
            attempts: Attempts::new(random),
            is_online: false,
            is_moving: false,
            has_changed_history: false,
            renews_credential: false,
            was_welcomed: false,
            first_refused: None,
            connection: None,
            connections: 0,
            last_move: None,
            evicted: None,
            reading: true,
            is_awaiting_credential: false,
        }
    }

    /// The address of the open connection, or else of the latest attempt.
    pub fn url(&self) -> &str {
        self.connection.as_ref().map_or(&self.attempts.url, |connection| &connection.url)
    }

    pub fn open_socket(&self) -> Option<SocketId> {
        self.connection.as_ref().map(|connection| connection.socket)
    }

    #[inline]
    pub fn is_open(&self) -> bool {
        self.connection.is_some()
    }

    pub fn is_welcomed(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.is_welcomed)
    }

    pub fn go_online(&mut self, now: Moment, config: &Config, effects: &mut VecDeque<Effect>) {
        (self.is_online, self.was_welcomed, self.first_refused) = (true, false, None);
        self.connect(now, config, effects);
    }

    pub fn connect(&mut self, now: Moment, config: &Config, effects: &mut VecDeque<Effect>) {
        let open = self.connection.as_ref().map(|connection| connection.url.as_str());
        self.attempts.start(now, open, config, effects);
    }

    /// Returns whether the whole round of attempts has now failed.
    pub fn fail_attempt(
        &mut self,
        now: Moment,
        socket: SocketId,
        config: &Config,
        effects: &mut VecDeque<Effect>,
    ) -> bool {
        let open = self.connection.as_ref().map(|connection| connection.url.as_str());
        self.attempts.on_failed(now, socket, open, config, effects)
    }

    /// Other gateways send clients to a dead one until its lease ends. A client that knows better goes back to `from`.
    pub fn redirect(&mut self, now: Moment, from: String, to: String, effects: &mut VecDeque<Effect>) {
        let has_just_failed = self.attempts.failed_at(now, &to).is_some_and(|at| now - at < LEASE);
        if has_just_failed {
            rare!("client: redirected to a failed gateway");
        }
        self.attempts.follow_redirect(now, if has_just_failed { from } else { to }, effects);
    }

    /// Begins to replace the connection without telling the application. Returns false if that is not possible.
    pub fn begin_move(&mut self, now: Moment, config: &Config, effects: &mut VecDeque<Effect>) -> bool {
        let is_too_soon = self.last_move.is_some_and(|before| now - before < MOVES_APART);
        if !self.is_welcomed() || self.is_moving || is_too_soon || config.attempts_at_once < 2 {
            return false;
        }
        (self.is_moving, self.last_move) = (true, Some(now));
        self.look_for_another(now, config, effects);
        true
    }

    /// Makes a redirect part of the last move. Returns false if there has been none lately, or if it has failed.
    pub fn continue_move(&mut self, now: Moment) -> bool {
        let is_settling = self.is_welcomed() && self.last_move.is_some_and(|at| now - at < MOVE_SETTLES);
        if self.is_moving || is_settling {
            (self.is_moving, self.last_move) = (true, Some(now));
        }
        self.is_moving
    }

    /// The rest of the wait counts from now. So a client that was paused first reads what has come meanwhile.
    pub fn suspect(&mut self, now: Moment, config: &Config, effects: &mut VecDeque<Effect>) {
        let Some(connection) = &mut self.connection else { return };
        connection.suspected = Some(now);
        if now >= connection.slow_until {
            self.look_for_another(now, config, effects);
        }
    }

    fn look_for_another(&mut self, now: Moment, config: &Config, effects: &mut VecDeque<Effect>) {
        if !self.attempts.are_pending() {
            self.connect(now, config, effects);
        }
    }

    /// Makes an attempt's socket the connection, and returns that connection's number.
    ///
    /// A large token takes long to send on a slow link. The wait for it doubles with each failure in a row, so that
    /// a gateway that is dead is still given up soon.
    pub fn open(&mut self, now: Moment, attempt: Attempt, token: Option<&Token>) -> u64 {
        let args =
            |token: &Token| token.subscriptions.iter().map(|it| it.args.view().bytes().len()).sum::<usize>();
        let bytes = token.map_or(0, |token| token.seal.len() + args(token));
        let most_seconds = (1 << self.attempts.failures_in_a_row.min(16)) - 1;
        self.connection = Some(Connection {
            socket: attempt.socket,
            url: attempt.url,
            is_welcomed: false,
            sending_time: Duration::from_secs((bytes / SLOWEST_LINK_BYTES_A_SECOND).min(most_seconds) as u64),
            grace: SILENCE_GRACE.max(now - attempt.started),
            last_heard: now,
            last_pinged: now,
            suspected: None,
            slow_until: if now - attempt.started > SLOW_LINK_AFTER { now + SLOW_LINK_FOR } else { now },
        });
        self.connections += 1;
        self.connections
    }

    /// Closes the open connection, and returns its address.
    pub fn close(&mut self, effects: &mut VecDeque<Effect>) -> Option<String> {
        let connection = self.connection.take()?;
        effects.push_back(Effect::Close(connection.socket));
        Some(connection.url)
    }

    /// Notes an eviction, and returns whether it came soon after another.
    pub fn is_evicted_again(&mut self, now: Moment) -> bool {
        self.evicted.replace(now).is_some_and(|before| now - before < EVICTIONS_APART)
    }

    /// Notes that a credential was refused, and returns whether no better one is to be expected.
    /// An application that has only just gone online is waiting for the verdict, and gets it sooner.
    pub fn is_refused_for_good(&mut self, now: Moment, config: &Config) -> bool {
        let patience = if self.was_welcomed { STALE_CREDENTIAL_FOR } else { config.connect_limit };
        !self.renews_credential || now - *self.first_refused.get_or_insert(now) >= patience
    }

    /// Only a credential that has been accepted gets a place in the queue of logins.
    pub fn on_queued(&mut self) {
        self.first_refused = None;
    }

    pub fn on_welcome(&mut self) {
        (self.was_welcomed, self.first_refused) = (true, None);
        self.connection.iter_mut().for_each(|connection| connection.is_welcomed = true);
        (self.is_moving, self.has_changed_history, self.attempts.failures_in_a_row) = (false, false, 0);
    }

    #[inline]
    pub fn heard(&mut self, now: Moment, effects: &mut VecDeque<Effect>) {
        let Some(connection) = &mut self.connection else { return };
        if now - std::mem::replace(&mut connection.last_heard, now) > SLOW_LINK_AFTER {
            connection.slow_until = now + SLOW_LINK_FOR;
        }
        if connection.suspected.take().is_some() && !self.is_moving {
            self.attempts.cancel(effects);
            self.attempts.failures_in_a_row = 0;
        }
    }

    pub fn set_reading(&mut self, now: Moment, reading: bool, config: &Config) {
        if std::mem::replace(&mut self.reading, reading) != reading {
            self.restart_clocks(now, config);
        }
    }

    pub fn set_awaiting_credential(&mut self, now: Moment, is_awaiting: bool, config: &Config) {
        if std::mem::replace(&mut self.is_awaiting_credential, is_awaiting) != is_awaiting {
            self.attempts.restart_clocks(now, config);
        }
    }

    pub fn restart_clocks(&mut self, now: Moment, config: &Config) {
        if let Some(connection) = &mut self.connection {
            (connection.last_heard, connection.suspected) = (now, connection.suspected.map(|_| now));
        }
        self.attempts.restart_clocks(now, config);
    }

    pub fn deadline(&self, config: &Config) -> Moment {
        self.timers(config).map(|(at, _)| at).min().unwrap_or(NEVER)
    }

    pub fn due(&mut self, now: Moment, config: &Config) -> Option<Due> {
        let (_, due) = self.timers(config).find(|(at, _)| *at <= now)?;
        if let (Due::Ping, Some(connection)) = (&due, &mut self.connection) {
            connection.last_pinged = now;
        }
        Some(due)
    }

    /// What will be due when, in the order of precedence. While the driver is not reading, no socket is late.
    fn timers(&self, config: &Config) -> impl Iterator<Item = (Moment, Due)> + use<> {
        let (connection, attempts) = (self.connection.as_ref(), &self.attempts);
        let silence =
            connection.filter(|_| self.reading).map(|connection| connection.silence_timer(attempts, config));
        let is_stranded = self.is_moving && connection.is_none() && self.is_awaiting_credential;
        let stranded =
            self.last_move.filter(|_| is_stranded).map(|at| (at + config.connect_limit, Due::GiveUpMove));
        let is_dialling = self.reading && !self.is_awaiting_credential;
        let timeout = attempts.next_timeout(config).filter(|_| is_dialling);
        let next = (is_dialling || !attempts.are_pending()).then(|| (attempts.next_at(), Due::Connect));
        let ping = connection.map(|it| (it.last_pinged + PING_EVERY, Due::Ping));
        [silence, stranded, timeout.map(|(socket, at)| (at, Due::GiveUpAttempt(socket))), next, ping]
            .into_iter()
            .flatten()
    }
}

impl Connection {
    fn silence_timer(&self, attempts: &Attempts, config: &Config) -> (Moment, Due) {
        let limit = self.last_heard + config.silence_limit;
        match self.suspected {
            _ if !self.is_welcomed => {
                (self.last_heard + attempts.limit(config) + self.sending_time, Due::GiveUp)
            }
            Some(since) if since < self.slow_until => (since + self.grace, Due::GiveUp),
            Some(since) => (since + attempts.limit(config), Due::GiveUp),
            None if config.attempts_at_once < 2 => (limit + self.grace, Due::GiveUp),
            None => (limit, Due::Suspect),
        }
    }
}
