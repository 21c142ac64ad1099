//! The world's record of which secret signs its guests' credentials.
//!
//! A gateway has no disk, so only this record can tell it that it has been started without that secret, and would turn
//! every guest away. The record is made when the first guest comes, and follows each rotation.

use crate::client_id::ClientId;
use crate::context::Context;
use crate::key_claims::recorded;
use crate::router::{Finished, Router};
use zonedb_format::registry::{Fingerprint, RegistryAction, RegistryRequest};
use zonedb_format::request::Ask;
use zonedb_model::{Key, RowId, ShardId};

/// No connection has this slot.
const CLIENT: ClientId = ClientId { slot: u32::MAX - 2, serial: 0 };
/// Where the registry has the record. Nobody claims this key, since it is no hash.
const PLACE: (ShardId, Key) = (ShardId(0), Key(0));

/// Whether a gateway has the secret that has signed the guests' credentials.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum SigningVerdict {
    /// The record has yet to be read.
    #[default]
    Pending,
    /// It has, or there are no guests. This is final: a running gateway has its own rule for changes of secrets.
    Accepted,
    /// It lacks the secret of this id.
    Lacks(u32),
}

#[derive(Default)]
pub struct SigningRecord {
    /// The ids of the secrets that the record may name. The first signs. With none, nothing is checked.
    secrets: Vec<u32>,
    has_guests: bool,
    pub verdict: SigningVerdict,
    /// The id that the record had when it was last heard of.
    pub recorded: Option<u32>,
    next: Option<RegistryAction>,
    is_asking: bool,
}

impl SigningRecord {
    pub fn set_secrets(&mut self, secrets: &[u32]) {
        // A gateway that was a step behind may have put the record back, so it is checked at every step of a rotation.
        if self.secrets != secrets {
            self.next = Some(RegistryAction::Read);
        }
        self.secrets = secrets.into();
    }

    pub fn on_guest(&mut self) {
        if !std::mem::replace(&mut self.has_guests, true) && !self.secrets.is_empty() {
            self.next = Some(RegistryAction::Read);
        }
    }

    pub fn upkeep(&mut self, cx: &mut Context, router: &mut Router) {
        if let Some(action) = self.next.take_if(|_| !self.is_asking) {
            self.is_asking = true;
            let (shard, key) = PLACE;
            router.start(cx, CLIENT, RowId::default(), Ask::Registry(RegistryRequest { shard, key, action }));
        }
    }

    /// Whether the router has finished the request that was made here.
    pub fn owns(finished: &Finished) -> bool {
        finished.client == CLIENT
    }

    pub fn on_finished(&mut self, finished: &Finished) {
        self.is_asking = false;
        let Some(recorded) = recorded(finished) else { return self.next = Some(RegistryAction::Read) };
        let recorded = recorded.map(|it| u128::from_le_bytes(it.0) as u32);
        self.recorded = recorded;
        if self.verdict == SigningVerdict::Pending {
            let lacking = recorded.filter(|id| !self.secrets.contains(id));
            self.verdict = lacking.map_or(SigningVerdict::Accepted, SigningVerdict::Lacks);
        }
        let is_due = |signer: &&u32| recorded.map_or(self.has_guests, |recorded| recorded != **signer);
        if let (Some(signer), SigningVerdict::Accepted) = (self.secrets.first().filter(is_due), self.verdict)
        {
            self.next = Some(RegistryAction::Set(Fingerprint(u128::from(*signer).to_le_bytes())));
        }
    }
}
