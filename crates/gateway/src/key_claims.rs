//! Keeps a caller whose key may be another's out of the gateway, until the registry has said which key is its own.
//!
//! The key's home decides. A claim is for good, so three things can stand in for a home that has stopped: this
//! gateway's memory, the record of an admission that an edge brings, and the copies that two other shards keep.
//!
//! A caller first claims a key for its subject, if that is hashed, and then for its account, if it has an issuer.
//! If that key was claimed before the issuer had a name, the account must be that claim's heir.

mod refusal_check;

use crate::client_id::ClientId;
use crate::connection::{EarlyBytes, is_attested};
use crate::context::Context;
use crate::effects::{Admitted, ConnectionId};
use crate::router::{Finished, Router};
use crate::service_calls::ServiceCall;
use refusal_check::RefusalCheck;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_edge::{Dismissal, Input};
use zonedb_format::map::Issuers;
use zonedb_format::map::WELCOME_WAIT_MAX;
use zonedb_format::registry::{
    Account, ClaimKind, Claimant, Fingerprint, RegistryAction, RegistryRequest, Title,
};
use zonedb_format::request::{Answer, Ask, Outcome};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::planted::Bug;
use zonedb_model::{FastMap, Grid, Key, Moment, RowId, ShardId};
use zonedb_protocol::{Error, ErrorCode, Hello};

/// No connection has this slot. The router knows each caller that waits here by it, with its ticket as the serial number.
const SLOT: u32 = u32::MAX - 1;
/// How many shards besides its home keep a claim.
const COPIES: usize = 2;
/// A healthy home has answered by then.
pub const READ_COPIES_AFTER: Duration = Duration::from_millis(100);
/// A home that has left a claim unanswered gets no new guests for this long.
const AVOID_HOME_FOR: Duration = Duration::from_secs(30);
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
    pub key: Result<Key, Dismissal>,
    pub waited: Duration,
}

struct Waiting {
    caller: Caller,
    is_guest: bool,
    /// The key that is being claimed, and as what.
    key: Key,
    kind: ClaimKind,
    fingerprint: Fingerprint,
    inheritance: Option<Inheritance>,
    refusal_check: Option<RefusalCheck>,
    /// The key to try if that is another's.
    second_key: Option<Key>,
    since: Moment,
    /// A new guest claims nothing until the gateway may sign its credential.
    is_held: bool,
    is_claiming: bool,
    has_read_copies: bool,
}

/// The steps of an account whose key has turned out to be claimed under its `former` fingerprint.
#[derive(Clone, Copy)]
enum Inheritance {
    /// The home is asked whether this account is the heir.
    Asking(Fingerprint),
    /// The heir claims the key under this former fingerprint, since that claim may be only reserved.
    Securing(Fingerprint),
}

#[derive(Default)]
pub struct KeyClaims {
    /// By ticket.
    waiting: BTreeMap<u32, Waiting>,
    tickets: FastMap<ConnectionId, u32>,
    last_ticket: u32,
    /// These are claimed for at the next poll, by when an edge has shown any record of an admission.
    newcomers: Vec<u32>,
    /// By the account's fingerprint, or else the subject's, in this history.
    known: FastMap<Fingerprint, Key>,
    settled: VecDeque<Settled>,
    /// When each home last left a claim unanswered.
    silent_homes: BTreeMap<ShardId, Moment>,
}

impl Caller {
    fn account(&self) -> Option<Account> {
        match self {
            Self::Client(client) => client.admitted.account,
            Self::Service(_, call) => call.account,
        }
    }
}

impl Waiting {
    fn keys(&self) -> impl Iterator<Item = Key> + use<> {
        std::iter::once(self.key).chain(self.second_key)
    }

    /// The caller's account, while the claim is for that.
    fn account(&self) -> Option<Account> {
        self.caller.account().filter(|_| self.kind == ClaimKind::Account)
    }

    fn claim(&mut self, cx: &mut Context, router: &mut Router, ticket: u32) {
        self.is_claiming = true;
        if let Some((row, question)) = self.refusal_check.as_ref().and_then(RefusalCheck::question) {
            return router.start(cx, ClientId { slot: SLOT, serial: ticket }, row, question);
        }
        let title = self.account().map(|account| account.title);
        let (kind, claimed_for) = self.next_claim();
        let claim = match title {
            Some(Title::Unused) if kind == ClaimKind::Heir => RegistryAction::ClaimListed,
            _ if self.inheritance.is_some() => RegistryAction::Claim,
            _ if self.is_guest => RegistryAction::ClaimUnused,
            None | Some(Title::Any) => RegistryAction::Claim,
            Some(_) if cx.map().issuers != Issuers::Settled => RegistryAction::ClaimListed,
            Some(Title::Unawaited) => RegistryAction::Claim,
            Some(Title::Unused) if self.refusal_check.is_some() => RegistryAction::Claim,
            Some(Title::Unused) => RegistryAction::ClaimUnused,
        };
        let (shard, key) = (cx.map().world.grid.home(self.key), kind.entry(self.key));
        ask(cx, router, ticket, RegistryRequest { shard, key, action: claim(claimed_for) });
    }

    /// The entry that the home is asked about, and what it must hold.
    fn next_claim(&self) -> (ClaimKind, Fingerprint) {
        match self.inheritance {
            None => (self.kind, self.fingerprint),
            Some(Inheritance::Asking(_)) => (ClaimKind::Heir, self.fingerprint),
            Some(Inheritance::Securing(former)) => (ClaimKind::Account, former),
        }
    }

    /// The step that follows if the home's entry holds `owner`, or `None` if that answer is final.
    fn next_step(&self, owner: Fingerprint) -> Option<Inheritance> {
        match self.inheritance {
            None => self.account()?.former.filter(|former| *former == owner).map(Inheritance::Asking),
            Some(Inheritance::Asking(former)) if owner == self.fingerprint => {
                Some(Inheritance::Securing(former))
            }
            Some(_) => None,
        }
    }

    fn refusal(&self) -> Error {
        match self.kind {
            _ if self.is_guest => {
                Error::new(ErrorCode::Unavailable, "the key that was drawn for this guest is taken")
            }
            ClaimKind::Subject => Error::new(
                ErrorCode::Forbidden,
                "other accounts have both of the keys that this `sub` hashes to: issue it another `sub`",
            ),
            ClaimKind::Account | ClaimKind::Heir => Error::new(
                ErrorCode::Forbidden,
                "another issuer's account has this `sub`: issue it another `sub` or, if both issuers have the same \
                 users, give the gateways --jwt-issuer-alias. If this issuer's users are those that --jwt-secret or \
                 --jwt-public-key signs in or has signed in, name it in --jwt-own-issuer, or list them with `zonedb load \
                 --subjects FILE --issuer ISS`",
            ),
        }
    }
}

impl KeyClaims {
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn silent_homes(&self) -> impl Iterator<Item = ShardId> {
        self.silent_homes.keys().copied()
    }

    /// The key of a caller that asks for this one, if it needs no claim or this gateway has seen it settled.
    pub fn known(
        &self,
        cx: &Context,
        key: Key,
        claimant: Option<Claimant>,
        account: Option<Account>,
    ) -> Option<Key> {
        let last_claim = account.map(|it| it.fingerprint).or(claimant.map(|it| it.fingerprint));
        last_claim.map_or(Some(key), |it| self.known.get(&it.in_history(cx.history())).copied())
    }

    /// Takes a caller whose key is not `known`. If it `is_held`, it first waits for `release`.
    pub fn begin(&mut self, now: Moment, caller: Caller, is_held: bool) {
        self.last_ticket = self.last_ticket.wrapping_add(1);
        let (key, claimant, is_guest) = match &caller {
            Caller::Client(client) => {
                self.tickets.insert(client.id, self.last_ticket);
                (client.admitted.caller, client.admitted.claimant, client.admitted.is_guest)
            }
            Caller::Service(_, call) => (call.caller, call.claimant, false),
        };
        let (kind, fingerprint) = match claimant {
            Some(claimant) => (ClaimKind::Subject, claimant.fingerprint),
            None => (ClaimKind::Account, caller.account().expect("it needs some claim").fingerprint),
        };
        let waiting = Waiting {
            caller,
            is_guest,
            key,
            kind,
            fingerprint,
            inheritance: None,
            refusal_check: None,
            second_key: claimant.and_then(|claimant| claimant.second_key),
            since: now,
            is_held,
            is_claiming: false,
            has_read_copies: false,
        };
        self.waiting.insert(self.last_ticket, waiting);
        self.newcomers.push(self.last_ticket);
    }

    /// Lets a client that is held claim its key, or turns it away.
    pub fn release(
        &mut self,
        cx: &mut Context,
        router: &mut Router,
        id: ConnectionId,
        verdict: Result<(), Error>,
    ) {
        let Some(&ticket) = self.tickets.get(&id) else { return };
        if let Err(error) = verdict {
            return self.settle(cx, ticket, Err(error.into()));
        }
        let waiting = self.waiting.get_mut(&ticket).expect("a ticket is of one that waits");
        waiting.is_held = false;
        waiting.claim(cx, router, ticket);
    }

    /// Keeps an input for a client that is waiting here. Any other input is given back.
    pub fn keep(&mut self, cx: &Context, input: Input) -> Option<Input> {
        let (Input::Message(id, _)
        | Input::Abandoned(id, _)
        | Input::Admitted(id, _)
        | Input::Inquire(id, _)
        | Input::Blocked(id)
        | Input::AwaitsLink(id)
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
            Input::Message(_, message) => {
                client.input_bytes.add(message).err().map(|error| Err(error.into()))
            }
            Input::Admitted(_, admission) => {
                let (subject, session) = (client.admitted.subject(), client.hello.session);
                keys.find(|key| !waiting.is_guest && is_attested(cx, (*key, subject, session), *admission))
                    .map(Ok)
            }
            _ => None,
        };
        client.inputs.push(input);
        if let Some(key) = verdict {
            // The earlier gateway may have gone on without the account's claim, so its word is good only for this client.
            if let (Ok(key), None) = (&key, client.admitted.account) {
                let fingerprint = waiting.fingerprint;
                self.remember(cx, fingerprint, *key);
            }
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
            if let Some(waiting) = self.waiting.get_mut(&ticket).filter(|waiting| !waiting.is_held) {
                waiting.claim(cx, router, ticket);
            }
        }
    }

    /// Sends again what was refused, turns to the copies, and gives up what has taken too long.
    pub fn upkeep(&mut self, cx: &mut Context, router: &mut Router) {
        let mut late = Vec::new();
        self.silent_homes.retain(|_, since| cx.now - *since < AVOID_HOME_FOR);
        for (&ticket, waiting) in self.waiting.iter_mut().filter(|(_, waiting)| !waiting.is_held) {
            let age = cx.now - waiting.since;
            if age > WELCOME_WAIT_MAX {
                late.push(ticket);
                self.silent_homes.insert(cx.map().world.grid.home(waiting.key), cx.now);
                continue;
            }
            if !waiting.is_claiming {
                waiting.claim(cx, router, ticket);
            }
            if age >= READ_COPIES_AFTER
                && !waiting.is_guest
                && !std::mem::replace(&mut waiting.has_read_copies, true)
            {
                waiting.keys().for_each(|key| {
                    ask_copies(cx, router, ticket, waiting.kind.entry(key), RegistryAction::Read)
                });
            }
        }
        for ticket in late {
            self.settle(cx, ticket, Err(Dismissal::KeyUnconfirmed));
        }
    }

    /// Whether the router has finished one of the requests that were made here.
    pub fn owns(finished: &Finished) -> bool {
        finished.client.slot == SLOT
    }

    pub fn on_finished(&mut self, cx: &mut Context, router: &mut Router, finished: &Finished) {
        let ticket = finished.client.serial;
        let Some(waiting) = self.waiting.get_mut(&ticket) else { return };
        if let Some(check) = waiting.refusal_check.as_mut().filter(|it| it.has_asked(finished)) {
            return match check.is_upheld_by(finished) {
                Some(true) => self.settle(cx, ticket, Err(may_be_anothers().into())),
                Some(false) => waiting.claim(cx, router, ticket),
                None => waiting.is_claiming = false,
            };
        }
        let Ask::Registry(request) = &finished.ask else { return };
        let ((kind, key), found) = (ClaimKind::of_entry(request.key), recorded(finished));
        let copy = waiting.fingerprint.in_history(cx.history());
        let step = found.flatten().and_then(|owner| waiting.next_step(owner));
        match (request.action, found) {
            _ if kind != waiting.kind && kind != ClaimKind::Heir => {}
            (RegistryAction::Read, Some(Some(found))) if found == copy => {
                self.on_confirmed(cx, router, ticket, key)
            }
            (RegistryAction::Read | RegistryAction::Set(_), _) => {}
            (_, None) => waiting.is_claiming = false,
            _ if step.is_some() => {
                waiting.inheritance = step;
                waiting.claim(cx, router, ticket);
            }
            (RegistryAction::ClaimListed(_), Some(None)) if kind != ClaimKind::Heir => {
                let why = "this world began before zonedb recorded issuers, so this key may be another issuer's user's: its \
                           operator must run `zonedb sole-issuer`, or `zonedb load --subjects FILE --issuer ISS`";
                self.settle(cx, ticket, Err(Error::new(ErrorCode::Forbidden, why).into()));
            }
            (RegistryAction::ClaimUnused(_), Some(None)) if !waiting.is_guest => {
                if cx.map().cluster_version >= ClusterVersion::FOURTH {
                    return self.settle(cx, ticket, Err(may_be_anothers().into()));
                }
                waiting.refusal_check = Some(RefusalCheck::new(cx, key));
                waiting.claim(cx, router, ticket);
            }
            (_, Some(owner))
                if owner == Some(waiting.next_claim().1) || Bug::TakeAnothersClaim.is_planted() =>
            {
                if !waiting.is_guest {
                    ask_copies(cx, router, ticket, request.key, RegistryAction::Set(copy));
                }
                self.on_confirmed(cx, router, ticket, key);
            }
            (_, Some(_)) => match waiting.second_key.take() {
                Some(key) => {
                    waiting.key = key;
                    waiting.claim(cx, router, ticket);
                }
                None => {
                    let error = waiting.refusal();
                    self.settle(cx, ticket, Err(error.into()));
                }
            },
        }
    }

    /// The claim that is under way has got this key.
    fn on_confirmed(&mut self, cx: &mut Context, router: &mut Router, ticket: u32, key: Key) {
        let waiting = self.waiting.get_mut(&ticket).expect("it is waiting");
        if let (ClaimKind::Subject, Some(account)) = (waiting.kind, waiting.caller.account()) {
            (waiting.kind, waiting.fingerprint) = (ClaimKind::Account, account.fingerprint);
            (waiting.key, waiting.second_key, waiting.has_read_copies) = (key, None, false);
            return waiting.claim(cx, router, ticket);
        }
        if let Some(fingerprint) = (!waiting.is_guest).then_some(waiting.fingerprint) {
            self.remember(cx, fingerprint, key);
        }
        self.settle(cx, ticket, Ok(key));
    }

    fn remember(&mut self, cx: &Context, fingerprint: Fingerprint, key: Key) {
        if self.known.len() >= KNOWN_MAX {
            self.known.clear();
        }
        self.known.insert(fingerprint.in_history(cx.history()), key);
    }

    pub fn next_settled(&mut self) -> Option<Settled> {
        self.settled.pop_front()
    }

    fn settle(&mut self, cx: &Context, ticket: u32, key: Result<Key, Dismissal>) {
        let Waiting { caller, since, .. } = self.waiting.remove(&ticket).expect("it is waiting");
        if let Caller::Client(client) = &caller {
            self.tickets.remove(&client.id);
        }
        self.settled.push_back(Settled { caller, key, waited: cx.now - since });
    }
}

fn may_be_anothers() -> Error {
    let why = "this key has a player's row, and no issuer is on record for it, so it may be another issuer's user's. The \
               operator must say whose it is: with --jwt-own-issuer on the gateways, with `zonedb load \
               --subjects FILE --issuer ISS`, or with `zonedb sole-issuer`";
    Error::new(ErrorCode::Forbidden, why)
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

fn ask_copies(cx: &mut Context, router: &mut Router, ticket: u32, entry: Key, action: RegistryAction) {
    let grid = cx.map().world.grid;
    for shard in copiers(grid, grid.home(ClaimKind::of_entry(entry).1)) {
        ask(cx, router, ticket, RegistryRequest { shard, key: entry, action });
    }
}

/// The zones that follow a key's home, and never the home itself.
pub fn copiers(grid: Grid, home: ShardId) -> impl Iterator<Item = ShardId> {
    let (home, zones) = (usize::from(home.0), grid.zone_count());
    (1..zones).take(COPIES).map(move |step| ShardId(((home + step) % zones) as u16))
}
