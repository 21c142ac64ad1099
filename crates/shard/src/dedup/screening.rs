//! Decides from a row's record whether a call runs, is answered as before, or is declined.

use crate::limits::{Limits, TINY_OUTCOME_BYTES};
use zonedb_format::request::{Answer, Call, Decline, Limit};
use zonedb_format::shard::archives::Found;
use zonedb_format::shard::calls::{Calls, fit};
use zonedb_model::{ShardId, Timestamp, rare};

/// The reply to a call that must not run now, or `None` if it must. `search_here` searches the archives
/// that the shard `here` keeps for the call's row.
pub fn screen(
    calls: &Calls,
    call: &Call,
    limits: &Limits,
    here: ShardId,
    search_here: impl Fn() -> Found,
) -> Option<Result<Answer, Decline>> {
    let mut highest = match calls.search(call.id) {
        Ok(answer) => return Some(Ok(answer)),
        Err(highest) => highest.max(call.searched.as_ref().map_or(0, |searched| searched.highest)),
    };
    let mut unsearched = Vec::new();
    for archive in calls.archives.iter().filter(|archive| archive.must_be_searched_for(call)) {
        if archive.shard != here {
            unsearched.push((archive.shard, archive.position));
            continue;
        }
        match search_here() {
            Ok(answer) => return Some(Ok(answer)),
            Err(archived) => highest = highest.max(archived),
        }
    }
    if !unsearched.is_empty() {
        rare!("shard: call may be in another shard's archive");
        return Some(Err(Decline::SearchFirst(unsearched)));
    }
    if call.id.number <= highest {
        rare!("shard: call below the high-water mark");
        return Some(Ok(Answer::Unknown));
    }
    if call.born <= calls.forgotten && calls.forgotten != Timestamp::default() {
        rare!("shard: call born before a forgotten session");
        return Some(Ok(Answer::Unknown));
    }
    if is_over_quota(calls, call, limits) {
        rare!("shard: call declined for its caller's unsettled outcomes");
        return Some(Err(Decline::Limit(Limit::UnsettledOutcomes)));
    }
    if call.after.is_some_and(|after| after > highest) {
        rare!("shard: call overtook the one before it");
        return Some(Err(Decline::Early));
    }
    None
}

/// A session that holds little, or that settles all that it holds, is never declined. So the quota never leaves
/// a player unable to act.
fn is_over_quota(calls: &Calls, call: &Call, limits: &Limits) -> bool {
    has_unsettled_beyond(calls, call, limits.small_session_bytes())
        && !fit(calls.sessions.of_caller(call.id.caller), limits.call_bytes_per_caller)
}

/// Whether the call's session holds more than `bytes`, and has left an outcome unsettled.
fn has_unsettled_beyond(calls: &Calls, call: &Call, bytes: usize) -> bool {
    calls.session(call.id).is_some_and(|it| it.bytes() > bytes && it.has_unsettled(call.settled_below))
}

/// Whether a call with an outcome of so many bytes would add to a record that is large already. Archiving makes
/// every session small again. So on a row that has archives, this asks whether the caller would cause another.
pub fn would_pile_up(calls: &Calls, call: &Call, bytes: usize, limits: &Limits) -> bool {
    let room = limits.carried_call_bytes.saturating_sub(bytes + 2 * TINY_OUTCOME_BYTES);
    let grows = bytes > TINY_OUTCOME_BYTES || has_unsettled_beyond(calls, call, 0);
    has_unsettled_beyond(calls, call, limits.small_session_bytes())
        || !calls.archives.is_empty() && grows && !fit(calls.sessions.of_caller(call.id.caller), room)
}
