//! What a shard keeps of a caller's calls, wherever that is: on many rows, in archives, and as the outcomes of exchanges.
//!
//! The quota in `calls` sees one row. So a writer also bills each caller for all of this, its node adds up the bills of its
//! shards, and a caller who owes too much is a `QuotaViolation::Outcomes`. Only the calls that would keep more are then declined.

use crate::moves::Plan;
use crate::payers::QuotaViolation;
use crate::sessions::value_bytes;
use crate::transaction::Transaction;
use zonedb_format::request::Call;
use zonedb_model::{Key, RowId, Value};

/// Of what a session holds on a key that has no row, one part in so many is billed. One such call is then about 40 bytes.
const ABSENT_DIVISOR: usize = 4;

impl Transaction<'_> {
    pub fn bill_kept(&mut self, caller: Key, before: usize, after: usize) {
        if before != after {
            self.writer.payers.bill.kept.push((caller, after as isize - before as isize));
        }
    }

    /// What the call's session holds on its row.
    pub fn session_bytes(&self, call: &Call) -> usize {
        self.state.system_state.calls.get(&call.row).map_or(0, |calls| calls.session_bytes(call.id))
    }

    /// Whether a call leaves nothing but its record on a key that is not its caller's own.
    pub fn is_for_absent_row(&self, call: &Call, plan: Option<&Plan>) -> bool {
        call.row.key() != call.id.caller
            && !self.state.rows.contains_key(&call.row)
            && !plan.is_some_and(|plan| plan.writes(call.row))
    }

    /// Bills for a call that has just been recorded. A small session is free while its row exists, since rows are few.
    pub fn bill_record(&mut self, call: &Call, before: usize, is_absent: bool) {
        let small = self.writer.limits.small_session_bytes();
        let billed = |bytes: usize| match is_absent {
            true => bytes.saturating_sub(small) + bytes.min(small) / ABSENT_DIVISOR,
            false => bytes.saturating_sub(small),
        };
        self.bill_kept(call.id.caller, billed(before), billed(self.session_bytes(call)));
    }

    /// Bills for the part of each session that was free until its row's record became an archive.
    pub fn bill_archive(&mut self, row: RowId) {
        let (small, calls) = (self.writer.limits.small_session_bytes(), &self.state.system_state.calls[&row]);
        let sessions = calls.sessions().map(|session| (session.caller, session.bytes().min(small) as isize));
        self.writer.payers.bill.kept.extend(sessions);
    }

    /// Whether a call that has had this run must be declined, because of what its caller has left behind.
    pub fn keeps_too_much(&self, call: &Call, run: &Result<(Value, Plan), String>) -> bool {
        if !self.writer.payers.quota_violations.contains(&QuotaViolation::Outcomes(call.id.caller)) {
            return false;
        }
        let plan = run.as_ref().ok().map(|(_, plan)| plan);
        let bytes = run.as_ref().map_or_else(String::len, |(value, _)| value_bytes(value));
        let calls = self.state.system_state.calls.get(&call.row);
        plan.is_some_and(Plan::has_asked)
            || self.is_for_absent_row(call, plan)
            || calls.is_some_and(|calls| calls.would_pile_up(call, bytes, &self.writer.limits))
    }
}
