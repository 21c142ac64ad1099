//! The game's `onAdmit` hook, and kicks.
//!
//! Every admission of a connection and every kick is a transaction on the player's row, so they have one order.
//! A connection is either admitted before a kick, which then ends it, or after, when the hook sees whatever the
//! kicking transaction wrote.
//!
//! A kick is kept with the row's leases, and so moves with the row and survives a failover. The writer repeats it
//! every second until every gateway has acknowledged it. It goes to all gateways, and not only to those that hold
//! a lease, because a gateway may serve a player whose arrival has yet to be recorded.

use crate::draft::Scene;
use crate::leases::{Gateways, Review};
use crate::presence::OTHER_SESSIONS;
use crate::shard::Context;
use crate::state::SystemChange;
use crate::stopwatch::Stopwatch;
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use zonedb_format::map::GATEWAY_HOLD;
use zonedb_format::request::{Decline, Outcome, Presence};
use zonedb_model::access::{Kick, KickId};
use zonedb_model::logic::Entry;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, LEASE, RowId, SessionId, Timestamp, Value, rare};

/// A player's latest kick, for as long as it may still have to take effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingKick {
    pub kick: Kick,
    /// It is forgotten at the age of a `LEASE`.
    pub age: Stopwatch,
    /// The sessions that had a lease then. They are not admitted again, so one that was between two gateways
    /// does not miss the kick.
    sessions: Vec<SessionId>,
}

/// How older data has a [`PendingKick`].
#[derive(Serialize, Deserialize)]
pub struct OldKick {
    kick: Kick,
    since: Timestamp,
    sessions: Vec<SessionId>,
}

impl From<OldKick> for PendingKick {
    fn from(OldKick { kick, sessions, .. }: OldKick) -> Self {
        Self { kick, age: Stopwatch::default(), sessions }
    }
}

impl PendingKick {
    /// Whether a gateway has yet to acknowledge it.
    pub fn is_undelivered(&self, gateways: &dyn Gateways) -> bool {
        !gateways.have_all_acknowledged(self.kick.id) && !Bug::SendKickOnce.is_planted()
    }

    pub fn needs_review(&self, review: Review) -> bool {
        self.is_undelivered(review.gateways)
            || self.age.read(review.steady) >= LEASE
            || self.age != self.age.running(review.steady, LEASE)
    }

    /// `None` once it can be forgotten. It outlasts its last repeat by long enough for an edge to move a client whose
    /// gateway has acknowledged the kick and then died.
    pub fn reviewed(mut self: Box<Self>, Review { steady, gateways, .. }: Review) -> Option<Box<Self>> {
        let most = LEASE - GATEWAY_HOLD;
        self.age = match self.is_undelivered(gateways) && self.age.read(steady) >= most {
            true => self.age.at_most(most, steady).stopped(steady),
            false => self.age.running(steady, LEASE),
        };
        (self.age.read(steady) < LEASE).then_some(self)
    }

    /// What becomes of an arrival that it concerns.
    fn verdict_on(&self, news: &Presence) -> Option<Result<Outcome, Decline>> {
        let is_kicked = match news.admitted {
            Some(admitted) => admitted <= self.kick.id.stamp,
            None => news.needs_admission && self.sessions.contains(&news.session),
        };
        if is_kicked {
            rare!("shard: a kicked session tried to resume");
            return Some(Ok(Outcome::Rejected(self.kick.reason.clone())));
        }
        // Not all the sessions that it found have been recorded, so any newcomer may be one of them.
        let may_be_kicked =
            news.needs_admission && news.admitted.is_none() && self.sessions.contains(&OTHER_SESSIONS);
        may_be_kicked.then_some(Err(Decline::Early))
    }
}

impl Transaction<'_> {
    /// Decides whether a connection may go on, and changes nothing. The outcome is what its gateway is told.
    pub fn admit(&mut self, context: &mut Context, news: &Presence) -> Result<Outcome, Decline> {
        let pending = self.state.system_state.leases.get(&news.row).and_then(|leases| leases.kick.as_ref());
        if let Some(verdict) = pending.and_then(|pending| pending.verdict_on(news)) {
            return verdict;
        }
        if !news.needs_admission {
            return Ok(Outcome::Committed(Value::Null));
        }
        let scene = Scene { row: news.row, caller: Some(news.row.key()), ..Scene::default() };
        if context.schema.presence == Some(news.row.table())
            && let Err(reason) = self.run(context, Entry::Admit, &Cells::default(), scene)
        {
            return if self.is_unserved { Err(Decline::Early) } else { Ok(Outcome::Rejected(reason)) };
        }
        Ok(Outcome::Committed(Value::Int(self.txn.stamp.0 as i64)))
    }

    /// Ends the connections that the player of `row` has now, once this transaction has committed.
    pub fn kick(&mut self, row: RowId, reason: String) {
        rare!("shard: a player is kicked");
        let mut leases = self.state.system_state.leases.get(&row).cloned().unwrap_or_default();
        let kick = Kick { id: KickId { player: row.key(), stamp: self.txn.stamp }, reason };
        self.writer.tail.announce_kick(kick.clone());
        let sessions = leases.sessions().collect();
        leases.kick = Some(PendingKick { kick, age: Stopwatch::default(), sessions }.into());
        self.note(SystemChange::Leases(row, Some(leases)));
    }
}
