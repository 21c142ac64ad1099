//! The queue of logins.

use crate::stream::{Presented, Stream};
use crate::{Promise, Verdict};
use std::time::Duration;
use zonedb_model::Moment;

/// A token whose last transaction is younger than this skips the queue.
const RESUME_WITHIN: Duration = Duration::from_secs(300);

/// L5. A client that resumes with a good and recent token is never made to wait.
pub fn l5_resumes_go_first(stream: &Stream, now: Moment, verdict: &mut Verdict) {
    let (history, setting) = (stream.history, &stream.history.setting);
    let latest = history.edges_of(&stream.frontier).0.and_then(|at| history.time(at));
    let is_recent = latest.is_some_and(|time| setting.wall(now) + setting.clock_error - time < RESUME_WITHIN);
    if matches!(stream.presented, Presented::Good { .. }) && is_recent {
        verdict.add(
            Promise::L5.broken("it was queued, though it resumed".to_owned()).frontier(&stream.frontier),
        );
    }
}

/// L5. A client that stays in the queue is let in once the overload is over.
pub fn l5_admitted_in_the_end(stream: &Stream, verdict: &mut Verdict) {
    if let Some(since) =
        stream.queued_since.filter(|since| !stream.away && Some(*since) < stream.history.setting.due)
    {
        verdict.add(Promise::L5.broken(format!("it was queued at {} ms, and never let in", since.0 / 1000)));
    }
}
