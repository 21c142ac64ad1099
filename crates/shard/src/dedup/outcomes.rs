//! What a shard keeps of a caller's calls, wherever that is: on many rows, in archives, and as the outcomes of exchanges.
//!
//! The quota in `screening` sees one row. So a writer also bills each caller for all of this, its node adds up the bills of its
//! shards, and a caller who owes too much is a `QuotaViolation::Outcomes`. Only the calls that would keep more are then declined.

use crate::dedup::screening;
use crate::limits::ABSENT_DIVISOR;
use crate::txn::plan::Plan;
use crate::txn::transaction::Transaction;
use zonedb_format::request::Call;
use zonedb_format::shard::payers::QuotaViolation;
use zonedb_format::shard::sessions::value_bytes;
use zonedb_model::{Key, Value};

pub fn bill_kept(tx: &mut Transaction, caller: Key, before: usize, after: usize) {
    if before != after {
        tx.writer.payers.bill.kept.push((caller, after as isize - before as isize));
    }
}

/// What the call's session holds on its row.
pub fn session_bytes(tx: &Transaction, call: &Call) -> usize {
    tx.state.system_state.calls.get(&call.row).map_or(0, |calls| calls.session_bytes(call.id))
}

/// Whether a call leaves nothing but its record on a key that is not its caller's own.
pub fn is_for_absent_row(tx: &Transaction, call: &Call, plan: Option<&Plan>) -> bool {
    call.row.key() != call.id.caller
        && !tx.state.rows.contains_key(&call.row)
        && !plan.is_some_and(|plan| plan.writes(call.row))
}

/// Bills for a call that has just been recorded. A small session is free while its row exists, since rows are few.
pub fn bill_record(tx: &mut Transaction, call: &Call, before: usize, is_absent: bool) {
    let small = tx.writer.limits.small_session_bytes();
    let billed = |bytes: usize| match is_absent {
        true => bytes.saturating_sub(small) + bytes.min(small) / ABSENT_DIVISOR,
        false => bytes.saturating_sub(small),
    };
    bill_kept(tx, call.id.caller, billed(before), billed(session_bytes(tx, call)));
}

/// Whether a call that has had this run must be declined, because of what its caller has left behind.
pub fn keeps_too_much(tx: &Transaction, call: &Call, run: &Result<(Value, Plan), String>) -> bool {
    if !tx.writer.payers.quota_violations.contains(&QuotaViolation::Outcomes(call.id.caller)) {
        return false;
    }
    let plan = run.as_ref().ok().map(|(_, plan)| plan);
    let bytes = run.as_ref().map_or_else(String::len, |(value, _)| value_bytes(value));
    let calls = tx.state.system_state.calls.get(&call.row);
    plan.is_some_and(Plan::has_asked)
        || is_for_absent_row(tx, call, plan)
        || calls.is_some_and(|calls| screening::would_pile_up(calls, call, bytes, &tx.writer.limits))
}
