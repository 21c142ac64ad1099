//! Which zones a stream must hear from before its frames can go further.
//!
//! A mirror cannot tell a quiet zone from a late one. Only a committed transaction shows that a zone has nothing more up
//! to some time. So a stream names the zones that hold it back, and its gateway asks them to *close* their time.
//!
//! Each closing costs its zone a commit, so a stream asks only for one of these reasons. See `journal/needless-closings.md`.
//!
//! - It is held back from a change that its client may see, or from the answer to its client's call.
//! - It has been held back from any other *real* transaction, which is one outside a lull, for about a second. Its client's
//!   token would otherwise leave the retention too soon.
//! - It is hundreds of transactions behind, or its mirror no longer has its position.
//!
//! So closings cause no closings. A stream may stay before them for any time, since a lull keeps its token good.

use super::Stream;
use crate::Mirrors;
use crate::mirror::{Event, History, Mark, Mirror, Spot, UNPASSED_CLOSINGS_MAX};
use crate::work::Step;
use smallvec::SmallVec;
use std::ops::Range;
use zonedb_model::planted::Bug;
use zonedb_model::{Cells, Frontier, Moment, Position, ShardId, Stamp, rare};

/// More changes than this are passed without a look. A closing costs less than judging them at every turn.
const UNSEEN_MAX: usize = 256;
/// The same for a zone's changes times a stream's selections.
const JUDGED_MAX: usize = 1024;

/// Zones whose logs a stream needs to reach a stamp.
#[derive(Clone, Debug)]
pub struct Closing {
    /// That of a committed transaction, and never one that a client has named.
    pub stamp: Stamp,
    /// At least one.
    pub zones: SmallVec<[ShardId; 4]>,
    /// If they hold a live stream back: when the oldest real transaction that it has yet to pass was mirrored, and its stamp.
    pub oldest: Option<(Moment, Stamp)>,
}

impl Closing {
    /// What a cut of these shards lacks to reach `time`, or their latest transaction if that is earlier.
    pub(super) fn of(mirrors: &dyn Mirrors, shards: &Frontier, time: Stamp) -> Option<Self> {
        mirrors.work().add(Step::Change, shards.len());
        let heads = || zones_of(mirrors, shards).map(|(mirror, _)| (mirror.shard, mirror.head_stamp()));
        let stamp = heads().map(|(_, head)| head).max()?;
        let zones: SmallVec<_> =
            heads().filter(|(_, head)| *head < time.min(stamp)).map(|(zone, _)| zone).collect();
        (!zones.is_empty()).then_some(Self { stamp, zones, oldest: None })
    }

    /// What a frontier lacks to pass all that it must. This is the one rule for single streams and groups.
    ///
    /// The client has been `answered` so far, and real transactions that were mirrored before `overdue` must be passed.
    /// `last_seen` returns the stamp of the last of some changes, given by their numbers, that may mean anything to it.
    #[inline]
    pub(super) fn to_pass(
        mirrors: &dyn Mirrors,
        (frontier, answered): (&Frontier, &Frontier),
        overdue: Moment,
        last_seen: impl Fn(&History, Range<usize>) -> Option<Stamp>,
    ) -> Option<Self> {
        let closed = closed_until(mirrors, frontier).filter(|_| frontier.len() > 1)?;
        // No frame can end within a lull that is beyond a mirror's history.
        let (mut least, mut oldest) = (Stamp(0), None);
        let times = zones_of(mirrors, frontier).filter_map(|(mirror, position)| {
            let (history, head) = (&mirror.history, mirror.head());
            let start = mirror.lull_since(position).map_or(position, |_| history.oldest());
            if start > position {
                least = least.max(history.stamp_at(start));
            }
            if !(history.oldest()..head).contains(&start) || history.stamp_at(head) <= closed {
                return None;
            }
            let Some((first, mirrored)) = history.first_real_after(start) else {
                let is_owed = !history.is_at_rest(start) || Bug::ClosingsCauseClosings.is_planted();
                return is_owed.then(|| history.stamp_at(head));
            };
            if first > closed && oldest.is_none_or(|other| (mirrored, first) < other) {
                oldest = Some((mirrored, first));
            }
            let held_back = history.numbers(history.position_by_stamp_from(start, closed), head);
            if mirrored < overdue && !Bug::UnseenChangesStayUnpassed.is_planted()
                || held_back.len() > UNSEEN_MAX
                || answered.get(mirror.shard).is_some_and(|it| position < it && it <= head)
            {
                return Some(history.stamp_at(history.last_real(head)));
            }
            last_seen(history, held_back)
        });
        let time = times.max().unwrap_or_default().max(least);
        if time > closed { Some(Self { oldest, ..Self::of(mirrors, frontier, time)? }) } else { None }
    }

    /// Whether a stream's next frame could pass nothing but closings, and has no other purpose. It may still need a closing.
    #[inline]
    pub fn holds_back(stream: &Stream, mirrors: &dyn Mirrors) -> bool {
        let is_near_head = |(shard, position): (_, Position)| {
            mirrors.mirror(shard).is_some_and(|it| {
                (it.history.oldest()..=it.head()).contains(&position)
                    && it.head().0 - position.0 < UNPASSED_CLOSINGS_MAX
            })
        };
        !has_other_business(stream)
            && stream.awaited.is_none()
            && stream.frontier.iter().all(is_near_head)
            && stream.oldest_unsent(mirrors).is_none()
    }
}

/// Whether a change may alter a result or a binding, if nothing else alters them first.
fn may_see(stream: &Stream, mark: &Mark, event: &Event) -> bool {
    let reads_columns = || stream.live.iter().any(|query| query.plan.has_references);
    if stream.anchor(mark.id).is_some() && (!event.is_in_place() || reads_columns()) {
        return true;
    }
    let values = [(mark.from, event.old()), (mark.to, event.new.as_ref())];
    stream.live.bindings().any(|(selection, binding)| {
        let shows = |&(spot, cells): &(Spot, Option<&Cells>)| {
            binding.target.covers(selection, mark.id, spot)
                && cells.is_some_and(|cells| binding.shows(selection, mark.id, cells))
        };
        let values = &values[usize::from(Bug::LeavingRowsGoUnseen.is_planted())..];
        selection.reads(mark.id) && values.iter().any(shows) && !selection.is_silent(event)
    })
}

/// Whether a stream needs a turn even if its mirrors have nothing new.
#[inline]
pub(super) fn has_other_business(stream: &Stream) -> bool {
    stream.owes_frame || !stream.starting.queries.is_empty() || stream.underway.is_some()
}

/// The time up to which all the mirrored zones of a frontier are known.
fn closed_until(mirrors: &dyn Mirrors, frontier: &Frontier) -> Option<Stamp> {
    zones_of(mirrors, frontier).map(|(mirror, _)| mirror.head_stamp()).min()
}

/// The mirrored zones of a frontier, each with its position there.
fn zones_of<'a>(
    mirrors: &'a dyn Mirrors,
    frontier: &Frontier,
) -> impl Iterator<Item = (&'a Mirror, Position)> {
    let shared = mirrors.grid().shared_shard();
    let zones = frontier.iter().filter(move |(shard, _)| *shard != shared);
    zones.filter_map(|(zone, position)| Some((mirrors.mirror(zone)?, position)))
}

impl Stream {
    /// What it lacks to pass the changes that its client can see, and any real transaction that was mirrored before `overdue`.
    pub fn closing(&self, mirrors: &dyn Mirrors, overdue: Moment) -> Option<Closing> {
        Closing::to_pass(mirrors, (&self.frontier, &self.answered), overdue, |history, numbers| {
            if self.may_shrink || !self.starting.queries.is_empty() {
                // It may be waiting for a release, or for anything else that no query shows.
                return Some(history.stamp_at(history.last_real(history.head())));
            }
            let selections = self.live.bindings().count();
            let may_judge = numbers.len() * selections <= JUDGED_MAX;
            let seen = history.backwards(numbers).find(|(mark, event)| {
                mirrors.work().add(Step::Change, selections);
                !may_judge || may_see(self, mark, event)
            });
            seen.map(|(mark, _)| mark.stamp)
        })
    }

    /// Passes the closings that others have asked for, if they are all that it has missed of what is beyond the retention.
    pub(super) fn pass_lulls(&mut self, mirrors: &dyn Mirrors) {
        let is_read =
            |shard| shard != mirrors.grid().shared_shard() || self.shared(mirrors).wait_to_go_on().is_none();
        let mirrored = self.frontier.iter().filter_map(|(shard, at)| Some((mirrors.mirror(shard)?, at)));
        let lulled = mirrored.filter(|(it, at)| it.lull_since(*at).is_some() && is_read(it.shard));
        for (Mirror { shard, history, .. }, position) in lulled.collect::<SmallVec<[_; 4]>>() {
            rare!("gateway: a stream passes closings that are beyond the retention");
            self.frontier.set(*shard, history.oldest());
            self.lulled.set(*shard, self.lulled.get(*shard).unwrap_or(position));
        }
    }

    /// Undoes that, since no frame has taken the other zones to the time of those closings.
    pub(super) fn return_before_lulls(&mut self) {
        std::mem::take(&mut self.lulled)
            .iter()
            .for_each(|(zone, position)| self.frontier.set(zone, position));
    }

    /// When the oldest real transaction was mirrored that it could have passed by now, and has not.
    pub fn oldest_unsent(&self, mirrors: &dyn Mirrors) -> Option<Moment> {
        let closed = closed_until(mirrors, &self.frontier);
        let moments = self.frontier.iter().filter_map(|(shard, position)| {
            let mirror = mirrors.mirror(shard)?;
            let is_mirrored = position >= mirror.history.oldest() || mirror.lull_since(position).is_some();
            let (stamp, mirrored) = mirror.history.first_real_after(position).filter(|_| is_mirrored)?;
            (Some(stamp) <= closed || shard == mirrors.grid().shared_shard()).then_some(mirrored)
        });
        moments.min()
    }
}
