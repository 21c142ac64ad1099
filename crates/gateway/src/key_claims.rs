//! Keeps a caller whose key may be another's out of the gateway, until the registry has said which key is its own.
//!
//! The key's home decides. A claim is for good, so three things can stand in for a home that has stopped: this
//! gateway's memory, the record of an admission that an edge brings, and the copies that two other shards keep.

use crate::client_id::ClientId;
use crate::connection::{EarlyBytes, is_attested};
use crate::context::Context;
use crate::effects::{Admitted, ConnectionId};
use crate::router::{Finished, Router};
use crate::service_calls::ServiceCall;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_edge::{Input, key_unconfirmed};
use zonedb_format::map::WELCOME_WAIT_MAX;
use zonedb_format::registry::{Claimant, Fingerprint, RegistryAction, RegistryRequest};
use zonedb_format::request::{Answer, Ask, Outcome};
use zonedb_model::planted::Bug;
use zonedb_model::{FastMap, Grid, Key, Moment, RowId, ShardId};
use zonedb_protocol::{Error, ErrorCode, Hello};

/// No connection has this slot. The router knows each caller that waits here by it, with its ticket as the serial number.
const SLOT: u32 = u32::MAX - 1;
/// How many shards besides its home keep a claim.
const COPIES: usize = 2;
/// A healthy home has answered by then.
const READ_COPIES_AFTER: Duration = Duration::from_millis(100);
/// Beyond this many, the known claims are forgotten. That only costs their subjects one more request.
const KNOWN_MAX: usize = 1 << 16;

/// What is to go on once its key is settled.
pub enum Caller {
    Client(Box<Client>),
    Service(u32, Box<ServiceCall>),
}

/// A client that has said hello, and has no connection yet.
pub struct Client {
    pub id: ConnectionId,
    pub admitted: Admitted,
    pub hello: Hello,
    /// What its edge has said of it since.
    pub inputs: Vec<Input>,
    pub input_bytes: EarlyBytes,
}

pub struct Settled {
    pub caller: Caller,
    pub key: Result<Key, Error>,
    pub waited: Duration,
}

struct Waiting {
    caller: Caller,
    claimant: Claimant,
    is_guest: bool,
    /// The key that is being claimed. `claimant` has the next, if there is one.
    key: Key,
    since: Moment,
    is_claiming: bool,
    has_read_copies: bool,
}

#[derive(Default)]
pub struct KeyClaims {
    /// By ticket.
    waiting: BTreeMap<u32, Waiting>,
    tickets: FastMap<ConnectionId, u32>,
    last_ticket: u32,
    /// These are claimed for at the next poll, by when an edge has shown any record of an admission.
    newcomers: Vec<u32>,
    /// By the subject's fingerprint in this history.
    known: FastMap<Fingerprint, Key>,
    settled: VecDeque<Settled>,
}

impl Waiting {
    fn keys(&self) -> impl Iterator<Item = Key> + use<> {
        std::iter::once(self.key).chain(self.claimant.second_key)
    }

    fn claim(&mut self, cx: &mut Context, router: &mut Router, ticket: u32) {
        self.is_claiming = true;
        let claim = if self.is_guest { RegistryAction::ClaimUnused } else { RegistryAction::Claim };
        let (key, action) = (self.key, claim(self.claimant.fingerprint));
        ask(cx, router, ticket, RegistryRequest { shard: cx.map().world.grid.home(key), key, action });
    }
}

impl KeyClaims {
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// The claimant's key, if this gateway has seen it settled.
    pub fn known(&self, cx: &Context, claimant: Claimant) -> Option<Key> {
        self.known.get(&claimant.fingerprint.in_history(cx.history())).copied()
    }

    pub fn begin(&mut self, now: Moment, caller: Caller, claimant: Claimant) {
        self.last_ticket = self.last_ticket.wrapping_add(1);
        let (key, is_guest) = match &caller {
            Caller::Client(client) => {
                self.tickets.insert(client.id, self.last_ticket);
                (client.admitted.caller, client.admitted.is_guest)
            }
            Caller::Service(_, call) => (call.caller, false),
        };
        let waiting = Waiting {
            caller,
            claimant,
            is_guest,
            key,
            since: now,
            is_claiming: false,
            has_read_copies: false,
        };
        self.waiting.insert(self.last_ticket, waiting);
        self.newcomers.push(self.last_ticket);
    }

    /// Keeps an input for a client that is waiting here. Any other input is given back.
    pub fn keep(&mut self, cx: &Context, input: Input) -> Option<Input> {
        let (Input::Message(id, _)
        | Input::Abandoned(id, _)
        | Input::Admitted(id, _)
        | Input::Inquire(id, _)
        | Input::Blocked(id)
        | Input::Drained(id)) = &input
        else {
            return Some(input);
        };
        let Some(&ticket) = self.tickets.get(id) else { return Some(input) };
        let waiting = self.waiting.get_mut(&ticket).expect("a ticket is of one that waits");
        let mut keys = waiting.keys();
        let Caller::Client(client) = &mut waiting.caller else {
            unreachable!("only a client has a connection")
        };
        let verdict = match &input {
            Input::Message(_, message) => client.input_bytes.add(message).err().map(Err),
            Input::Admitted(_, admission) => {
                let (subject, session) = (client.admitted.subject(), client.hello.session);
                keys.find(|key| subject.is_some() && is_attested(cx, (*key, subject, session), *admission))
                    .map(Ok)
            }
            _ => None,
        };
        client.inputs.push(input);
        if let Some(key) = verdict {
            self.settle(cx, ticket, key);
        }
        None
    }

    /// The client has gone.
    pub fn forget(&mut self, id: ConnectionId) {
        if let Some(ticket) = self.tickets.remove(&id) {
            self.waiting.remove(&ticket);
        }
    }

    pub fn poll(&mut self, cx: &mut Context, router: &mut Router) {
        for ticket in self.newcomers.drain(..) {
            if let Some(waiting) = self.waiting.get_mut(&ticket) {
                waiting.claim(cx, router, ticket);
            }
        }
    }

    /// Sends again what was refused, turns to the copies, and gives up what has taken too long.
    pub fn upkeep(&mut self, cx: &mut Context, router: &mut Router) {
        let mut late = Vec::new();
        for (&ticket, waiting) in &mut self.waiting {
            let age = cx.now - waiting.since;
            if age > WELCOME_WAIT_MAX {
                late.push(ticket);
                continue;
            }
            if !waiting.is_claiming {
                waiting.claim(cx, router, ticket);
            }
            if age >= READ_COPIES_AFTER
                && !waiting.is_guest
                && !std::mem::replace(&mut waiting.has_read_copies, true)
            {
                waiting.keys().for_each(|key| ask_copies(cx, router, ticket, key, RegistryAction::Read));
            }
        }
        for ticket in late {
            self.settle(cx, ticket, Err(key_unconfirmed()));
        }
    }

    /// Whether the router has finished one of the requests that were made here.
    pub fn owns(finished: &Finished) -> bool {
        finished.client.slot == SLOT
    }

    pub fn on_finished(&mut self, cx: &mut Context, router: &mut Router, finished: &Finished) {
        let ticket = finished.client.serial;
        let (Ask::Registry(request), Some(waiting)) = (&finished.ask, self.waiting.get_mut(&ticket)) else {
            return;
        };
        let (own, recorded) = (waiting.claimant.fingerprint, recorded(finished));
        let copy = own.in_history(cx.history());
        match (request.action, recorded) {
            (RegistryAction::Read, Some(Some(found))) if found == copy => {
                self.settle(cx, ticket, Ok(request.key))
            }
            (RegistryAction::Read | RegistryAction::Set(_), _) => {}
            (_, None) => waiting.is_claiming = false,
            (_, Some(owner)) if owner == Some(own) || Bug::TakeAnothersClaim.is_planted() => {
                if !waiting.is_guest {
                    ask_copies(cx, router, ticket, request.key, RegistryAction::Set(copy));
                }
                self.settle(cx, ticket, Ok(request.key));
            }
            (_, Some(_)) => match waiting.claimant.second_key.take() {
                Some(key) => {
                    waiting.key = key;
                    waiting.claim(cx, router, ticket);
                }
                None => {
                    let error = match waiting.is_guest {
                        true => Error::new(
                            ErrorCode::Unavailable,
                            "the key that was drawn for this guest is taken",
                        ),
                        false => Error::new(
                            ErrorCode::Forbidden,
                            "other accounts have both of the keys that this `sub` hashes to: issue it another `sub`",
                        ),
                    };
                    self.settle(cx, ticket, Err(error));
                }
            },
        }
    }

    pub fn next_settled(&mut self) -> Option<Settled> {
        self.settled.pop_front()
    }

    fn settle(&mut self, cx: &Context, ticket: u32, key: Result<Key, Error>) {
        let Waiting { caller, claimant, is_guest, since, .. } =
            self.waiting.remove(&ticket).expect("it is waiting");
        if let Caller::Client(client) = &caller {
            self.tickets.remove(&client.id);
        }
        if let (Ok(key), false) = (&key, is_guest) {
            if self.known.len() >= KNOWN_MAX {
                self.known.clear();
            }
            self.known.insert(claimant.fingerprint.in_history(cx.history()), *key);
        }
        self.settled.push_back(Settled { caller, key, waited: cx.now - since });
    }
}

/// What a shard's registry holds, or `None` if the request was not answered.
pub fn recorded(finished: &Finished) -> Option<Option<Fingerprint>> {
    match &finished.result {
        Ok(Answer::Done { outcome: Outcome::Committed(value), .. }) => Some(Fingerprint::of_outcome(value)),
        _ => None,
    }
}

fn ask(cx: &mut Context, router: &mut Router, ticket: u32, request: RegistryRequest) {
    router.start(cx, ClientId { slot: SLOT, serial: ticket }, RowId::default(), Ask::Registry(request));
}

fn ask_copies(cx: &mut Context, router: &mut Router, ticket: u32, key: Key, action: RegistryAction) {
    for shard in copiers(cx.map().world.grid, key) {
        ask(cx, router, ticket, RegistryRequest { shard, key, action });
    }
}

/// The zones that follow the key's home, and never the home itself.
fn copiers(grid: Grid, key: Key) -> impl Iterator<Item = ShardId> {
    let (home, zones) = (usize::from(grid.home(key).0), grid.zone_count());
    (1..zones).take(COPIES).map(move |step| ShardId(((home + step) % zones) as u16))
}
