//! Runs a newcomer's `onConnect` again if it has thrown, once a publish may have mended it.
//!
//! A bad publish cannot be told from a correct game whose hook throws for newcomers, and there a late run could undo their
//! play. So the hook is owed only while its player has no row, and has changed nothing in this zone since. To run it then is
//! the same as if the player had only now connected. The player counts as online throughout, so `onDisconnect` is never lost.
//!
//! It runs with the claims of the player's next arrival, or of the next call to its row. Only the writer's `LeaseWatch` knows of the debt.

use crate::presence::news;
use crate::txn::context::Context;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use zonedb_format::request::Decline;
use zonedb_model::{RowId, rare};

/// Whether this game has yet to try a hook that the row's player is owed.
pub fn is_due(tx: &Transaction, context: &Context, row: RowId) -> bool {
    tx.writer.lease_watch.owed.get(&row).is_some_and(|version| *version < context.game_version)
        && !tx.state.rows.contains_key(&row)
        && tx.state.system_state.leases.get(&row).is_some_and(|leases| leases.online)
        && context.greets(row)
        && !context.logic.is_exported()
}

/// Runs a hook that [is due](is_due), and returns its plan if that makes the player's row. Otherwise the game may keep
/// its players in other tables, where they may have played. A player who is in is never turned away.
pub fn plan(tx: &mut Transaction, context: &mut Context, row: RowId) -> Result<Option<Plan>, Decline> {
    rare!("shard: a connect hook that has thrown is run again");
    match news::plan_connect_hook(tx, context, row) {
        Ok(plan) => Ok(Some(plan).filter(|plan| plan.writes(row))),
        Err(Decline::Limit(_)) => {
            tx.writer.lease_watch.owed.insert(row, context.game_version);
            Ok(None)
        }
        Err(decline) => Err(decline),
    }
}
