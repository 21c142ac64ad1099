//! The leases that keep a player online, and its latest kick, as they are stored with its row.

use crate::shard::stopwatch::{Reading, Stopwatch};
use serde::{Deserialize, Serialize};
use zonedb_model::access::Kick;
use zonedb_model::{GatewayId, SessionId, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredLeases", into = "StoredLeases")]
pub struct Leases {
    /// The last hook was the connect hook.
    pub online: bool,
    /// The latest news is last. It is empty only while there is a kick.
    pub held: Vec<Lease>,
    pub kick: Option<Box<PendingKick>>,
}

/// Older data has `(online, held)` here, which is encoded like the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredLeases {
    Offline(Vec<Lease>),
    Online(Vec<Lease>),
    /// No longer written.
    KickedAt {
        online: bool,
        held: Vec<Lease>,
        kick: Box<OldKick>,
    },
    Kicked {
        online: bool,
        held: Vec<Lease>,
        kick: Box<PendingKick>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    pub session: SessionId,
    /// The highest `Presence::connection` that it has heard of.
    pub connection: u64,
    pub gateway: GatewayId,
    pub status: Status,
}

/// Older data has an `Option<Timestamp>` here, which is encoded like the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Status {
    Open,
    /// Its gateway closed it at this time.
    Closed(Timestamp),
    /// Its gateway has counted as dead since this time. The lease opens again if that proves wrong.
    Orphaned(Timestamp),
    /// Older data has this in place of `Silent`.
    Unheard(Timestamp),
    /// No writer of its row has heard its gateway for this long. The silence is counted here and not in the node,
    /// because the row's last writer may have heard a gateway that this one never has.
    Silent(Stopwatch),
    /// It has no gateway. Its player was online in the world that the row was loaded from, and it lapses once the game is
    /// newer than this version and is not paused. It takes cluster version 2.
    Loaded(u64),
}

/// A player's latest kick, for as long as it may still have to take effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingKick {
    pub kick: Kick,
    /// It is forgotten at the age of a `LEASE`.
    pub age: Stopwatch,
    /// The sessions that had a lease then. They are not admitted again, so one that was between two gateways
    /// does not miss the kick.
    pub sessions: Vec<SessionId>,
}

/// How older data has a [`PendingKick`].
#[derive(Serialize, Deserialize)]
pub struct OldKick {
    kick: Kick,
    since: Timestamp,
    sessions: Vec<SessionId>,
}

/// In a game with `onAdmit`, the sessions that find a row full share one more lease at each gateway, under this name.
pub const OTHER_SESSIONS: SessionId = SessionId(u64::MAX);

impl From<StoredLeases> for Leases {
    fn from(stored: StoredLeases) -> Self {
        match stored {
            StoredLeases::Offline(held) => Self { online: false, held, kick: None },
            StoredLeases::Online(held) => Self { online: true, held, kick: None },
            StoredLeases::KickedAt { online, held, kick } => {
                Self { online, held, kick: Some(Box::new((*kick).into())) }
            }
            StoredLeases::Kicked { online, held, kick } => Self { online, held, kick: Some(kick) },
        }
    }
}

impl From<Leases> for StoredLeases {
    fn from(Leases { online, held, kick }: Leases) -> Self {
        match kick {
            Some(kick) => Self::Kicked { online, held, kick },
            None if online => Self::Online(held),
            None => Self::Offline(held),
        }
    }
}

impl Leases {
    /// Whether a call may run ahead of its caller's arrival: no hook is owed, and none is about to be.
    pub fn is_held(&self, has_hooks: bool) -> bool {
        (self.online || !has_hooks) && !self.held.iter().all(Lease::has_lapsed)
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.held.iter().map(|lease| lease.session)
    }

    /// The same, for a row that leaves this writer.
    pub fn packed(&self, steady: Reading) -> Self {
        let mut packed = self.clone();
        for lease in &mut packed.held {
            if let Status::Silent(silence) = &mut lease.status {
                *silence = silence.stopped(steady);
            }
        }
        packed.kick.iter_mut().for_each(|kick| kick.age = kick.age.stopped(steady));
        packed
    }
}

impl Lease {
    pub fn is_closed(&self) -> bool {
        matches!(self.status, Status::Closed(_))
    }

    pub fn has_lapsed(&self) -> bool {
        matches!(self.status, Status::Closed(_) | Status::Orphaned(_))
    }
}

impl From<OldKick> for PendingKick {
    fn from(OldKick { kick, sessions, .. }: OldKick) -> Self {
        Self { kick, age: Stopwatch::default(), sessions }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::codec;

    #[test]
    fn a_silent_gateway_s_lease_and_a_kick_still_read_as_release_0_2_stored_them() {
        let (lease, kick) = ([7, 1, 9, 3, 100], [5, 50, 1, b'x', 100, 1, 7]);
        let leases: Leases = codec::decode(&[&[2, 1, 1][..], &lease, &kick].concat()).unwrap();
        assert_eq!((leases.online, leases.held[0].status), (true, Status::Unheard(Timestamp(100))));
        assert_eq!(leases.kick.as_ref().unwrap().kick.reason, "x");
        assert_eq!(codec::decode(&codec::encode(&leases)), Ok(leases));
    }
}
