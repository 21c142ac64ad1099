//! The world's record of which secret signs its guests' credentials.
//!
//! A gateway has no disk, so only this record can tell it that it lacks that secret. Three rules keep guests from being lost:
//!
//! - A secret is put on record before a credential that it has signed is handed out.
//! - Only a gateway that has the recorded secret, or has been told to abandon it, replaces the record. The last step of a
//!   rotation does so once more, if it finds the secret back on record that the rotation has already replaced.
//! - A credential is called another world's only if the record, read after it came, names one of the secrets that have
//!   failed to verify it.
//!
//! Shard 0 has the record. The copies in the next two zones stand in for it while it is late.

use crate::client_id::ClientId;
use crate::context::Context;
use crate::effects::ConnectionId;
use crate::key_claims::{READ_COPIES_AFTER, copiers, recorded};
use crate::router::{Finished, Router};
use std::collections::{BTreeMap, VecDeque};
use zonedb_format::map::WELCOME_WAIT_MAX;
use zonedb_format::registry::{Fingerprint, RegistryAction, RegistryRequest, SIGNING_SECRET};
use zonedb_format::request::Ask;
use zonedb_model::{Moment, RowId, ShardId};
use zonedb_protocol::{Error, ErrorCode};

/// No connection has this slot. The router knows each request by it, with the request's number as the serial number.
const SLOT: u32 = u32::MAX - 2;
const HOME: ShardId = ShardId(0);

/// A client that needs the record before it can be answered.
#[derive(Clone, Copy, PartialEq)]
pub enum Guest {
    /// It is to be given a credential.
    New,
    /// None of this gateway's secrets has signed its credential.
    Unverified,
}

struct Waiting {
    guest: Guest,
    since: Moment,
    /// The number of the last request that was made before it came.
    after: u32,
    has_read_copies: bool,
}

#[derive(Default)]
pub struct SigningRecord {
    /// The ids of the secrets that the record may name. The first signs. With none, nothing is checked.
    secrets: Vec<u32>,
    has_guests: bool,
    /// The id that the record had when it was last heard of.
    pub recorded: Option<u32>,
    /// Shard 0 has once answered that there is no record.
    pub has_found_none: bool,
    /// The id that this gateway's signer has succeeded on record. A gateway that was a step behind may have put it back.
    predecessor: Option<u32>,
    next: Option<RegistryAction>,
    is_asking: bool,
    last_request: u32,
    waiting: BTreeMap<ConnectionId, Waiting>,
    decided: VecDeque<(ConnectionId, Guest, Result<(), Error>)>,
}

impl SigningRecord {
    pub fn set_secrets(&mut self, secrets: &[u32]) {
        // A gateway that was a step behind may have put the record back, so it is checked at every step of a rotation.
        if self.secrets != secrets {
            self.next = Some(RegistryAction::Read);
            // A secret that has only just come may be the one that these credentials needed.
            let again =
                || Err(Error::new(ErrorCode::Unavailable, "this gateway's signing secrets have changed"));
            self.decide(|waiting| (waiting.guest == Guest::Unverified).then(again));
        }
        self.secrets = secrets.into();
    }

    pub fn is_in_use(&self) -> bool {
        !self.secrets.is_empty()
    }

    /// A guest has been let in. It may be from before the world had a record.
    pub fn on_guest(&mut self) {
        if !std::mem::replace(&mut self.has_guests, true) && self.is_in_use() && self.recorded.is_none() {
            self.next = Some(RegistryAction::Read);
        }
    }

    /// `next_decided` will say whether this client may go on.
    pub fn begin(&mut self, now: Moment, id: ConnectionId, guest: Guest) {
        self.waiting
            .insert(id, Waiting { guest, since: now, after: self.last_request, has_read_copies: false });
    }

    /// The client has gone.
    pub fn forget(&mut self, id: ConnectionId) {
        self.waiting.remove(&id);
    }

    pub fn next_decided(&mut self) -> Option<(ConnectionId, Guest, Result<(), Error>)> {
        self.decided.pop_front()
    }

    /// Asks on behalf of new guests. Of two gateways' claims only one makes the record, and later ones take no commit.
    pub fn poll(&mut self, cx: &mut Context, router: &mut Router) {
        if !self.is_asking && self.waiting.values().any(|waiting| waiting.guest == Guest::New) {
            let claim = RegistryAction::Claim(Fingerprint::of_secret(self.secrets[0]));
            let action = self.next.take().unwrap_or(claim);
            self.ask(cx, router, HOME, action);
        }
    }

    /// Reads are made only here, because each takes a commit, and anyone can send a credential that cannot be verified.
    pub fn upkeep(&mut self, cx: &mut Context, router: &mut Router) {
        let has_unverified = self.waiting.values().any(|waiting| waiting.guest == Guest::Unverified);
        if !self.is_asking
            && let Some(action) = self.next.take().or(has_unverified.then_some(RegistryAction::Read))
        {
            self.ask(cx, router, HOME, action);
        }
        let (now, may_sign, mut needs_copies) = (cx.now, self.may_sign(), false);
        self.decide(|waiting| match now - waiting.since {
            age if age > WELCOME_WAIT_MAX => {
                let why = "this gateway cannot learn from shard 0 which secret signs this world's guests";
                Some(Err(Error::new(ErrorCode::Unavailable, why)))
            }
            age if age < READ_COPIES_AFTER => None,
            _ if waiting.guest == Guest::New && may_sign => Some(Ok(())),
            _ => {
                needs_copies |= !std::mem::replace(&mut waiting.has_read_copies, true);
                None
            }
        });
        if needs_copies {
            self.ask_copies(cx, router, RegistryAction::Read);
        }
    }

    /// Whether the router has finished a request that was made here.
    pub fn owns(finished: &Finished) -> bool {
        finished.client.slot == SLOT
    }

    pub fn on_finished(&mut self, cx: &mut Context, router: &mut Router, finished: &Finished) {
        let Ask::Registry(RegistryRequest { shard, action, .. }) = finished.ask else { return };
        let (number, earlier) = (finished.client.serial, self.recorded);
        self.is_asking &= shard != HOME;
        match (shard, action, recorded(finished)) {
            (HOME, _, Some(found)) => {
                self.on_record(number, found.and_then(Fingerprint::secret));
                let may_be_news = self.recorded != earlier || !matches!(action, RegistryAction::Claim(_));
                if let Some(found) = found.filter(|_| may_be_news && self.may_sign()) {
                    self.ask_copies(cx, router, RegistryAction::Set(found.in_history(cx.history())));
                }
            }
            (_, RegistryAction::Read, Some(Some(copy))) => {
                copy.in_history(cx.history()).secret().into_iter().for_each(|id| self.on_copy(number, id))
            }
            // What could not be written may be out of date by now, so the record is read first.
            (_, _, None) => _ = self.next.get_or_insert(RegistryAction::Read),
            _ => {}
        }
    }

    /// Takes shard 0's answer to the request of this number.
    fn on_record(&mut self, number: u32, recorded: Option<u32>) {
        let earlier = std::mem::replace(&mut self.recorded, recorded);
        self.has_found_none |= recorded.is_none();
        let retired = self.predecessor.take_if(|id| !self.secrets.contains(id));
        let (lacks_secret, may_sign) = (self.lacks(recorded) && recorded != retired, self.may_sign());
        if may_sign && earlier != recorded {
            self.predecessor = earlier.filter(|id| self.secrets.contains(id));
        }
        match (recorded, self.secrets.first()) {
            (None, Some(&signer)) if self.has_guests => {
                self.next = Some(RegistryAction::Claim(Fingerprint::of_secret(signer)))
            }
            (Some(_), Some(&signer)) if !may_sign && !lacks_secret => {
                self.next = Some(RegistryAction::Set(Fingerprint::of_secret(signer)))
            }
            _ => {}
        }
        self.decide(|waiting| match waiting.guest {
            _ if !waiting.came_before(number) => None,
            _ if lacks_secret => {
                let why = "this gateway lacks the secret that signs this world's guests";
                Some(Err(Error::new(ErrorCode::Unavailable, why)))
            }
            Guest::New => may_sign.then_some(Ok(())),
            Guest::Unverified => Some(Err(of_another_world())),
        });
    }

    /// A copy may be behind, so it counts only where nothing that shard 0 has said speaks against it.
    fn on_copy(&mut self, number: u32, id: u32) {
        if !self.lacks(Some(id)) && !self.lacks(self.recorded) {
            self.recorded.get_or_insert(id);
            self.decide(|waiting| {
                (waiting.guest == Guest::Unverified && waiting.came_before(number))
                    .then(|| Err(of_another_world()))
            });
        }
    }

    fn may_sign(&self) -> bool {
        self.recorded.is_some() && self.recorded == self.secrets.first().copied()
    }

    fn lacks(&self, id: Option<u32>) -> bool {
        id.is_some_and(|id| !self.secrets.contains(&id))
    }

    fn decide(&mut self, mut judge: impl FnMut(&mut Waiting) -> Option<Result<(), Error>>) {
        self.waiting.retain(|&id, waiting| {
            let Some(verdict) = judge(waiting) else { return true };
            self.decided.push_back((id, waiting.guest, verdict));
            false
        });
    }

    fn ask_copies(&mut self, cx: &mut Context, router: &mut Router, action: RegistryAction) {
        copiers(cx.map().world.grid, HOME).for_each(|shard| self.ask(cx, router, shard, action));
    }

    fn ask(&mut self, cx: &mut Context, router: &mut Router, shard: ShardId, action: RegistryAction) {
        self.is_asking |= shard == HOME;
        self.last_request = self.last_request.wrapping_add(1);
        let client = ClientId { slot: SLOT, serial: self.last_request };
        router.start(
            cx,
            client,
            RowId::default(),
            Ask::Registry(RegistryRequest { shard, key: SIGNING_SECRET, action }),
        );
    }
}

impl Waiting {
    fn came_before(&self, request: u32) -> bool {
        request.wrapping_sub(self.after).cast_signed() > 0
    }
}

fn of_another_world() -> Error {
    let why = "this guest's credential is not from this cluster: leave it out to get another";
    Error::new(ErrorCode::Unauthorized, why)
}
