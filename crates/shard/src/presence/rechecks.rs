//! Runs `onAdmit` again for a player who is connected, and a connect hook that has thrown.
//!
//! Both need the player's claims, which a shard does not store because they would go stale. So the gateway asks, for as
//! long as the connection lasts, and each answer says when to ask next. A recheck that changes nothing takes no transaction.

use crate::limits::{
    LONG_REST_MAX, LONG_REST_MIN, RECHECK_PAUSE_FACTOR_MAX, RECHECK_PAUSE_FACTOR_PER_PLAYER,
};
use crate::outputs::Held;
use crate::presence::{admission, news};
use crate::txn::context::Context;
use crate::txn::transaction::Transaction;
use std::time::Duration;
use zonedb_format::log::Cause;
use zonedb_format::request::{Answer, Outcome, Presence, RECHECK_PAUSE_MIN};
use zonedb_model::logic::Entry;
use zonedb_model::{Value, rare};

/// The outcome that has a gateway recheck its connection after this long.
pub fn after(pause: Duration) -> Outcome {
    Outcome::Committed(Value::Float(pause.as_secs_f64()))
}

/// A slow hook is run seldom, so that a crowd's rechecks take little of their node's time.
fn pause_after(took: Duration, players: usize) -> Duration {
    let factor = players.saturating_mul(RECHECK_PAUSE_FACTOR_PER_PLAYER).min(RECHECK_PAUSE_FACTOR_MAX);
    (took * factor as u32).clamp(RECHECK_PAUSE_MIN, LONG_REST_MAX)
}

/// A hook that cannot run now leaves the player as it is until the next recheck.
pub fn serve_recheck(mut tx: Transaction, context: &mut Context, news: &Presence) -> Held {
    let (row, mut pause, mut is_admitted) = (news.row, None, true);
    if context.schema.access().has_admit_hook {
        if tx.must_wait(context, Entry::Admit, row.key()) {
            return unchanged(tx, after(RECHECK_PAUSE_MIN));
        }
        let lines = tx.writer.lines.len();
        match admission::judge(&mut tx, context, row) {
            Ok(refusal @ Outcome::Rejected(_)) => {
                rare!("shard: a recheck has refused a connection");
                return tx.answer(Cause::Upkeep, refusal);
            }
            verdict => is_admitted = verdict.is_ok(),
        }
        tx.writer.lines.truncate(lines);
        pause = Some(pause_after(context.logic.last_run_time(), tx.state.system_state.leases.len()));
    }
    let is_online = tx.state.system_state.leases.get(&row).is_some_and(|leases| leases.online);
    if is_online || !context.greets(row) {
        return unchanged(tx, pause.map_or(Outcome::Committed(Value::Null), after));
    }
    let outcome = after(pause.unwrap_or(LONG_REST_MIN));
    if !is_admitted || tx.writer.lease_watch.is_hook_resting(row, tx.wall, context.game_version) {
        return unchanged(tx, outcome);
    }
    let (shard, position) = (tx.state.id, tx.state.position);
    let held = news::open_lease(tx, context, news, outcome.clone());
    if held.result.is_ok() {
        held
    } else {
        Held::new(position, Ok(Answer::Done { shard, position, outcome }))
    }
}

pub fn unchanged(tx: Transaction, outcome: Outcome) -> Held {
    let (shard, position) = (tx.state.id, tx.state.position);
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
