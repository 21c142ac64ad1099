//! The game's `onAdmit` hook, and kicks.
//!
//! Every admission of a connection and every kick is a transaction on the player's row, so they have one order.
//! A connection is either admitted before a kick, which then ends it, or after, when the hook sees whatever the
//! kicking transaction wrote.
//!
//! A kick is kept with the row's leases, and so moves with the row and survives a failover. The writer repeats it
//! every second until every gateway has acknowledged it. It goes to all gateways, and not only to those that hold
//! a lease, because a client chooses the session and connection numbers by which leases replace each other.

use crate::draft::Scene;
use crate::leases::Gateways;
use crate::shard::Context;
use crate::state::Note;
use crate::transaction::Transaction;
use serde::{Deserialize, Serialize};
use zonedb_model::access::{Kick, KickId};
use zonedb_model::logic::Entry;
use zonedb_model::map::LEASE;
use zonedb_model::planted::Bug;
use zonedb_model::request::Presence;
use zonedb_model::{Cells, RowId, SessionId, Timestamp, rare};

/// A player's latest kick, for as long as it may still have to take effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingKick {
    pub kick: Kick,
    /// When it was made, by the writer's clock.
    since: Timestamp,
    /// The sessions that had a lease then. They are not admitted again, so one that was between two gateways
    /// does not miss the kick.
    sessions: Vec<SessionId>,
}

impl PendingKick {
    /// Whether a gateway has yet to acknowledge it.
    pub fn is_undelivered(&self, gateways: &dyn Gateways) -> bool {
        !gateways.have_all_acknowledged(self.kick.id) && !Bug::SendKickOnce.is_planted()
    }

    /// Whether it can be forgotten. The clock that dated it may have been far ahead.
    pub fn is_over(&self, wall: Timestamp, gateways: &dyn Gateways) -> bool {
        (wall - self.since).max(self.since - wall) >= LEASE && !self.is_undelivered(gateways)
    }
}

impl Transaction<'_> {
    /// Decides whether a connection may go on, and changes nothing. The error is what its client is told.
    pub fn admit(&mut self, context: &mut Context, news: &Presence) -> Result<(), String> {
        let pending = self.state.books.leases.get(&news.row).and_then(|leases| leases.kick.as_ref());
        if let Some(pending) = pending.filter(|pending| pending.sessions.contains(&news.session)) {
            rare!("shard: a kicked session tried to resume");
            return Err(pending.kick.reason.clone());
        }
        if context.schema.presence != Some(news.row.table()) {
            return Ok(());
        }
        let scene = Scene { row: news.row, caller: Some(news.row.key()), ..Scene::default() };
        self.run(context, Entry::Admit, &Cells::default(), scene).map(drop)
    }

    /// Ends the connections that the player of `row` has now, once this transaction has committed.
    pub fn kick(&mut self, row: RowId, reason: String) {
        rare!("shard: a player is kicked");
        let mut leases = self.state.books.leases.get(&row).cloned().unwrap_or_default();
        let kick = Kick { id: KickId { player: row.key(), stamp: self.txn.stamp }, reason };
        self.writer.tail.announce_kick(kick.clone());
        let sessions = leases.sessions().collect();
        leases.kick = Some(PendingKick { kick, since: self.wall, sessions }.into());
        self.note(Note::Leases(row, Some(leases)));
    }
}
