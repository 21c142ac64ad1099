//! What a recording of one thread's inputs holds. `zonedb-replay` plays it back, for work on the gateway's speed.
//!
//! A tape has players' rows, their credentials and the keys of resume tokens. Its layout follows the messages between
//! servers and has no versions, so a tape is recorded again when those change.

use crate::Admitted;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use zonedb_format::Message;
use zonedb_format::edge::EdgeMessage;
use zonedb_format::map::GatewayEntry;
use zonedb_format::registry::{Account, Claimant, Fingerprint};
use zonedb_format::request::Request;
use zonedb_model::access::Claims;
use zonedb_model::{EdgeId, GatewayId, Key, Moment, NodeId, SessionId};

/// One item of a tape. The first is `Start`, and each later one happened at the time of the `Turn` before it.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly all records are messages")]
pub enum Record<'a> {
    Start {
        id: GatewayId,
        entry: GatewayEntry,
        seeds: u16,
        seal_key: [u8; 16],
        now: Moment,
    },
    Turn(Moment),
    Node(NodeId, Cow<'a, Message>),
    /// The hub has heard from this node.
    Heard(NodeId),
    Edge(Cow<'a, EdgeMessage>),
    /// The gateway has sent this. It tells what the reply with the same ticket answers.
    Asked(Cow<'a, Request>),
    SignedIn(SessionId, Identity),
    /// The keys of seals, and the ids of the secrets that sign guests' credentials.
    Secrets(Vec<[u8; 16]>, Vec<u32>),
}

/// An [`Admitted`] without its edge.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    caller: Key,
    claimant: Option<(Fingerprint, Option<Key>)>,
    account: Option<Account>,
    is_guest: bool,
    credential: Option<String>,
    claims: Claims,
}

impl Identity {
    pub fn of(admitted: &Admitted) -> Self {
        Self {
            caller: admitted.caller,
            claimant: admitted.claimant.map(|it| (it.fingerprint, it.second_key)),
            account: admitted.account,
            is_guest: admitted.is_guest,
            credential: admitted.credential.clone(),
            claims: Claims::clone(&admitted.claims),
        }
    }

    pub fn admitted_through(self, edge: EdgeId) -> Admitted {
        Admitted {
            caller: self.caller,
            claimant: self.claimant.map(|(fingerprint, second_key)| Claimant { fingerprint, second_key }),
            account: self.account,
            is_guest: self.is_guest,
            credential: self.credential,
            claims: self.claims.into(),
            edge,
        }
    }
}
