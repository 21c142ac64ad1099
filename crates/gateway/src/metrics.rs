//! What a gateway counts.

use std::ops::AddAssign;
use std::time::Duration;
use zonedb_model::Spans;
use zonedb_protocol::{Answer, ErrorCode};

/// What a call is told if the gateway, and not the call's shard, is overloaded.
pub(crate) const GATEWAY_OVERLOADED: &str = "this gateway has too much to do";

/// The names of the counts in [`Metrics::refusals_by_reason`].
pub const REFUSAL_REASONS: [&str; 5] =
    ["gateway_overloaded", "shard_overloaded", "unavailable", "limit", "other"];

#[derive(Clone, Debug, Default)]
pub struct Metrics {
    // As they are now.
    pub connections: u64,
    pub mirrors: u64,
    /// By [`Distance`](crate::Distance).
    pub mirrors_at: [u64; 4],
    /// The feed snapshots that wait for their turn to be asked for.
    pub queued_snapshots: u64,
    pub history_bytes: u64,
    pub unanswered_calls: u64,
    pub stalled_connections: u64,
    /// Those that have no room for newcomers.
    pub full_threads: u64,
    pub tick: Duration,
    // Since the start.
    pub calls: u64,
    pub refusals: u64,
    pub refusals_by_reason: [u64; REFUSAL_REASONS.len()],
    /// From taking a call to answering it.
    pub answer_time: Spans,
    pub answers: u64,
    pub frames: u64,
    /// Those of them that were made together with their neighbours', and the turns of such groups.
    pub frames_in_groups: u64,
    pub groups: u64,
    pub frame_bytes: u64,
    /// How long the oldest transaction that each frame covers had been in its mirror.
    pub frame_wait: Spans,
    /// Frames that stopped short in one shard because another had not caught up.
    pub holds: u64,
    pub resumes: u64,
    pub resets: u64,
    /// Streams that were reset or shed because the gateway could not keep up with them.
    pub late_streams: u64,
    /// Streams that were ended because they broke an invariant, and how the latest did.
    pub broken_streams: u64,
    pub last_broken: Option<zonedb_views::Broken>,
    pub redirects: u64,
    /// Connections that the game's `onAdmit` hook refused.
    pub refused_connections: u64,
    /// Connections that a kick ended.
    pub kicks: u64,
    pub mirrored_txns: u64,
    pub feed_snapshots: u64,
    /// Those that nodes have been asked for, including the ones that were refused or given up.
    pub feed_snapshots_begun: u64,
    pub feeds_reopened: u64,
    /// How often a mirror has given up history within the retention, for the budget.
    pub history_cuts: u64,
    /// The estimated time of all the work that has been charged to identities.
    pub work_nanos: u64,
    /// The part of that which was done for heavy identities, in spare time.
    pub heavy_work_nanos: u64,
}

impl Metrics {
    /// Counts the answer if it is a refusal.
    #[inline]
    pub(crate) fn count_refusal(&mut self, answer: &Answer) {
        let Answer::Refused(error) = answer else { return };
        let reason = match error.code {
            ErrorCode::Overloaded if error.message == GATEWAY_OVERLOADED => 0,
            ErrorCode::Overloaded => 1,
            ErrorCode::Unavailable => 2,
            ErrorCode::Limit => 3,
            _ => 4,
        };
        self.refusals += 1;
        self.refusals_by_reason[reason] += 1;
    }
}

impl AddAssign<&Self> for Metrics {
    /// Adds another thread's figures. The tick becomes the longer of the two.
    fn add_assign(&mut self, other: &Self) {
        // The pattern has no `..`, so that a new field cannot be forgotten.
        macro_rules! add {
            ($($field:ident),*) => {
                let Self { tick, last_broken, mirrors_at, refusals_by_reason, $($field),* } = other;
                self.mirrors_at.iter_mut().zip(mirrors_at).for_each(|(sum, more)| *sum += more);
                self.refusals_by_reason.iter_mut().zip(refusals_by_reason).for_each(|(sum, more)| *sum += more);
                self.tick = self.tick.max(*tick);
                self.last_broken = last_broken.or(self.last_broken);
                $(self.$field += $field;)*
            };
        }
        add! {
            connections, mirrors, unanswered_calls, stalled_connections, full_threads, calls, refusals, answer_time, answers,
            frames, frame_bytes, frame_wait, holds, resumes, resets, redirects, mirrored_txns, feed_snapshots,
            feeds_reopened, refused_connections, kicks, work_nanos, heavy_work_nanos, late_streams,
            queued_snapshots, feed_snapshots_begun, history_bytes, history_cuts,
            frames_in_groups, groups, broken_streams
        }
    }
}
