//! The game's `onAdmit` hook, and kicks.
//!
//! Every admission of a connection and every kick is a transaction on the player's row, so they have one order.
//! A connection is either admitted before a kick, which then ends it, or after, when the hook sees whatever the
//! kicking transaction wrote.
//!
//! A kick is kept with the row's leases, and so moves with the row and survives a failover. The writer repeats it
//! every second until every gateway has acknowledged it. It goes to all gateways, and not only to those that hold
//! a lease, because a gateway may serve a player whose arrival has yet to be recorded.

use crate::txn::completing::{Failure, Obstacle};
use crate::txn::context::Context;
use crate::txn::effects::Scene;
use crate::txn::transaction::Transaction;
use zonedb_format::connection_numbers;
use zonedb_format::request::{Decline, Outcome, Presence};
use zonedb_format::shard::leases::{OTHER_SESSIONS, PendingKick};
use zonedb_model::logic::Entry;
use zonedb_model::{Cells, RowId, Value, rare};

/// What becomes of an arrival that it concerns.
fn verdict_on(pending: &PendingKick, news: &Presence) -> Option<Result<Outcome, Decline>> {
    let is_kicked = match news.admitted {
        Some(admitted) => admitted <= pending.kick.id.stamp,
        None => news.needs_admission && pending.sessions.contains(&news.session),
    };
    if is_kicked {
        rare!("shard: a kicked session tried to resume");
        return Some(Ok(Outcome::Rejected(pending.kick.reason.clone())));
    }
    // Not all the sessions that it found have been recorded, so any that has connected before may be one of them.
    let is_returning =
        news.needs_admission && news.admitted.is_none() && !connection_numbers::is_first(news.number);
    let may_be_kicked = is_returning && pending.sessions.contains(&OTHER_SESSIONS);
    may_be_kicked.then_some(Err(Decline::Early))
}

/// Decides whether a connection may go on, and changes nothing. The outcome is what its gateway is told.
pub fn admit(tx: &mut Transaction, context: &mut Context, news: &Presence) -> Result<Outcome, Decline> {
    let pending = tx.state.system_state.leases.get(&news.row).and_then(|leases| leases.kick.as_ref());
    if let Some(verdict) = pending.and_then(|pending| verdict_on(pending, news)) {
        return verdict;
    }
    if !news.needs_admission {
        return Ok(Outcome::Committed(Value::Null));
    }
    judge(tx, context, news.row)
}

/// Runs the hook. It accepts with the logical timestamp of the admission.
pub fn judge(tx: &mut Transaction, context: &mut Context, row: RowId) -> Result<Outcome, Decline> {
    let scene = Scene { row, caller: Some(row.key()), ..Scene::default() };
    if context.schema.presence == Some(row.table())
        && let Err(failure) = tx.run(context, Entry::Admit, &Cells::default(), scene)
    {
        return match failure {
            Failure::Rejected(error) => Ok(Outcome::Rejected(error.reason)),
            // This may last until the next publish, so the gateway is to ask less often, and to hold no calls for it.
            Failure::NotNow(it) if it.obstacle == Obstacle::FailedMigration => Err(Decline::NotRun),
            Failure::NotNow(it) if it.obstacle == Obstacle::RowNotReady => Err(Decline::Overloaded),
            Failure::NotNow(_) => Err(Decline::Early),
        };
    }
    Ok(Outcome::Committed(Value::Int(tx.txn.stamp.0 as i64)))
}
