//! How a draft reads the mirrors between its start and its end, and notes the shards and rows that it lacks.

use super::cut::Cut;
use super::follow::Trace;
use super::{Request, Stream, Wait};
use crate::Want;
use crate::mirror::{Event, Mirror};
use std::cmp::Ordering;
use zonedb_format::FeedFilter;
use zonedb_format::feed::Since;
use zonedb_model::{Frontier, Position, RowId, ShardId, Stamp, rare};

/// A place in the order of a frame's transactions: by logical timestamp, and then by shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    pub stamp: Stamp,
    /// Twice the shard's number for its transaction, and one more for the moment just after that.
    slot: u32,
}

/// Comparing one wide number takes no branch.
impl Ord for Time {
    #[inline(always)]
    fn cmp(&self, other: &Self) -> Ordering {
        let wide = |time: &Self| u128::from(time.stamp.0) << 64 | u128::from(time.slot);
        wide(self).cmp(&wide(other))
    }
}

impl PartialOrd for Time {
    #[inline(always)]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Time {
    pub const START: Self = Self { stamp: Stamp(0), slot: 0 };
    /// After every transaction. Snapshots are bound at this time.
    pub const END: Self = Self { stamp: Stamp(u64::MAX), slot: u32::MAX };

    #[inline]
    pub fn new(stamp: Stamp, shard: ShardId) -> Self {
        Self { stamp, slot: 2 * u32::from(shard.0) }
    }

    #[inline]
    pub fn of(event: &Event) -> Self {
        Self::new(event.stamp, event.at.shard)
    }

    #[inline]
    pub fn at(mirror: &Mirror, position: Position) -> Self {
        Self::new(mirror.history.stamp_at(position), mirror.shard)
    }

    /// The shard whose transaction has this time, unless the time is between transactions.
    pub fn shard(self) -> Option<ShardId> {
        self.slot.is_multiple_of(2).then_some(ShardId((self.slot / 2) as u16))
    }

    pub fn just_before(self) -> Self {
        match self.slot.checked_sub(1) {
            Some(slot) => Self { slot, ..self },
            None => Self { stamp: Stamp(self.stamp.0.saturating_sub(1)), slot: u32::MAX },
        }
    }

    /// The past that a mirror needs for the transactions after this time.
    pub fn since(self) -> Since {
        Since::Stamp(Stamp(self.stamp.0.saturating_sub(1)))
    }

    /// A mirror's last position from `low` to `high` that is no later than this time, or else `low`.
    #[inline]
    pub fn position_in(self, mirror: &Mirror, mut low: Position, mut high: Position) -> Position {
        if self == Self::START {
            return low;
        }
        while low < high && Self::at(mirror, high) > self {
            let middle = Position(low.0.midpoint(high.0));
            if Self::at(mirror, middle.next()) <= self { low = middle.next() } else { high = middle }
        }
        high
    }
}

/// What the selections of one draft have found out together.
#[derive(Default)]
pub struct Findings {
    /// Why it is not known what a row has named, which aimed a query while it lacked a migration.
    pub unknown_aim: Option<Wait>,
    /// The mirrors that the frame must read, and that its end lacks or has too narrow a feed filter for.
    pub mirrors: Vec<Want>,
    /// The rows that columns name, and that no search has found yet.
    pub rows: Vec<RowId>,
    /// How many rows the selections follow, as far as each has been evaluated.
    pub anchor_count: usize,
    /// How many rows columns have come to name.
    pub newly_named: usize,
    /// The earliest time from which a shard outside the frame's start is read.
    pub first_join: Option<Time>,
    /// Whether some zone of the frame's end is mirrored only in part.
    pub is_sifted: bool,
    /// Whether no anchor, and no row that an anchor owns, changes in the frame.
    pub anchors_rest: bool,
    /// The time of the last step, and the position of its transaction. Finding that again would take a search.
    pub last_step: (Time, Position),
}

/// One turn's access to the mirrors.
pub struct Reader<'r, 'a> {
    pub stream: &'r Stream,
    pub request: &'r Request<'a>,
    pub start: &'r Frontier,
    pub end: &'r Cut<'a>,
    /// The timestamp at which the draft has chosen to end, if it is cut short.
    pub cap: Option<Stamp>,
    pub findings: &'r mut Findings,
}

impl<'a> Reader<'_, 'a> {
    /// Whether the draft lacks something and must begin again. Until then its selections only look for what else it
    /// lacks, so that all of that can be fetched at once.
    #[inline]
    pub fn is_probing(&self) -> bool {
        !(self.findings.mirrors.is_empty() && self.findings.rows.is_empty())
    }

    /// The position that a shard of the end has reached at `time`.
    #[inline]
    pub fn position(&self, shard: ShardId, time: Time) -> Position {
        let (step, position) = self.findings.last_step;
        if (time == step || time == step.just_before()) && step != Time::START && step.shard() == Some(shard)
        {
            return Position(position.0 - u64::from(time != step));
        }
        let (mirror, end) = self.end.at(shard);
        time.position_in(mirror, self.start.get(shard).unwrap_or(mirror.history.oldest()), end)
    }

    /// Some shards of the end, as they were at `time`.
    pub fn cut_at(&self, time: Time, shards: impl Iterator<Item = ShardId>) -> Cut<'a> {
        self.end.back_to(&shards.map(|shard| (shard, self.position(shard, time))).collect())
    }

    /// Whether the frame can read a shard through this feed filter, from `time` on. If not, that is noted as missing.
    #[inline]
    pub fn require(&mut self, shard: ShardId, feed_filter: FeedFilter, time: Time) -> bool {
        self.require_since(shard, feed_filter, (time != Time::END).then(|| time.since()))
    }

    /// The same, given how much of the past a shard outside the frame's start needs.
    #[inline]
    pub fn require_since(&mut self, shard: ShardId, feed_filter: FeedFilter, since: Option<Since>) -> bool {
        let is_there =
            self.end.get(shard).is_some_and(|(mirror, _)| mirror.feed_filter.includes(feed_filter));
        if !is_there {
            let since = self.start.get(shard).map(Since::Position).or(since);
            self.findings.mirrors.push(Want { shard, since, feed_filter });
        }
        is_there
    }

    /// Makes sure that a selection can read a shard of the end from `time` on, at which it reaches that shard.
    pub fn join(&mut self, shard: ShardId, time: Time) -> Result<(), Wait> {
        if self.start.contains(shard) || time == Time::END {
            return Ok(());
        }
        self.note_join(time);
        let (mirror, _) = self.end.at(shard);
        if Time::at(mirror, mirror.history.oldest()) >= time {
            return Err(Wait::Past(shard, time.since()));
        }
        Ok(())
    }

    /// Makes sure that the frame can read a followed row's next change after `time`. Returns the shard of that change,
    /// unless it is missing.
    pub fn follow(&mut self, trace: Trace, time: Time) -> Result<Option<ShardId>, Wait> {
        let shard = trace.whereabouts.next_in(trace.row, self.request.mirrors.grid());
        if !self.require(shard, FeedFilter::of_row(trace.row), time) {
            return Ok(None);
        }
        if !self.start.contains(shard) {
            self.note_join(time);
            if trace.start_in(self.end.at(shard).0).is_none() {
                rare!("gateway: a followed row went where history is short");
                return Err(Wait::Past(shard, time.since()));
            }
        }
        Ok(Some(shard))
    }

    fn note_join(&mut self, time: Time) {
        self.findings.first_join = Some(self.findings.first_join.map_or(time, |first| first.min(time)));
    }
}
