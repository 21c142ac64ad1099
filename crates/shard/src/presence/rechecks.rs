//! Runs `onAdmit` again for a player who is connected.
//!
//! The hook needs the player's claims, which a shard does not store because they would go stale. So the gateway asks, for as
//! long as the connection lasts, and each answer says when to ask next. Only a refusal takes a transaction.

use crate::limits::{LONG_REST_MAX, RECHECK_PAUSE_FACTOR_MAX, RECHECK_PAUSE_FACTOR_PER_PLAYER};
use crate::outputs::Held;
use crate::presence::admission;
use crate::txn::context::Context;
use crate::txn::transaction::Transaction;
use std::time::Duration;
use zonedb_format::log::Cause;
use zonedb_format::request::{Answer, Outcome, RECHECK_PAUSE_MIN};
use zonedb_model::logic::Entry;
use zonedb_model::{RowId, Value, rare};

/// A slow hook is run seldom, so that a crowd's rechecks take little of their node's time.
fn pause_after(took: Duration, players: usize) -> Duration {
    let factor = players.saturating_mul(RECHECK_PAUSE_FACTOR_PER_PLAYER).min(RECHECK_PAUSE_FACTOR_MAX);
    (took * factor as u32).clamp(RECHECK_PAUSE_MIN, LONG_REST_MAX)
}

/// A hook that cannot run now leaves the player as it is until the next recheck.
pub fn serve_recheck(mut tx: Transaction, context: &mut Context, row: RowId) -> Held {
    let mut pause = RECHECK_PAUSE_MIN;
    if context.schema.access().has_admit_hook && !tx.must_wait(context, Entry::Admit, row.key()) {
        let lines = tx.writer.lines.len();
        if let Ok(refusal @ Outcome::Rejected(_)) = admission::judge(&mut tx, context, row) {
            rare!("shard: a recheck has refused a connection");
            return tx.answer(Cause::Upkeep, refusal);
        }
        tx.writer.lines.truncate(lines);
        pause = pause_after(context.logic.last_run_time(), tx.state.system_state.leases.len());
    }
    let (shard, position) = (tx.state.id, tx.state.position);
    let outcome = Outcome::Committed(Value::Float(pause.as_secs_f64()));
    tx.reply(Ok(Answer::Done { shard, position, outcome }))
}

#[test]
fn a_crowds_slow_hook_is_run_seldom() {
    let pause = |micros, players| pause_after(Duration::from_micros(micros), players).as_secs_f64();
    assert_eq!(
        [pause(40, 5000), pause(2000, 1), pause(1000, 50), pause(9000, 5000)],
        [2.5, 2.5, 50.0, 240.0]
    );
}
