//! Which zones a stream must hear from before its frames can go further.
//!
//! A mirror cannot tell a quiet zone from a late one. Only a committed transaction shows that a zone has nothing more up
//! to some time. So a stream names the zones that hold it back, and its gateway asks them to *close* their time.

use super::Stream;
use crate::Mirrors;
use crate::mirror::{Mirror, Watch};
use crate::work::Step;
use smallvec::SmallVec;
use zonedb_model::{Frontier, Moment, Position, ShardId, Stamp, rare};

/// Zones whose logs a stream needs to reach a stamp.
#[derive(Clone, Debug)]
pub struct Closing {
    /// That of a committed transaction, and never one that a client has named.
    pub stamp: Stamp,
    /// At least one.
    pub zones: SmallVec<[ShardId; 4]>,
}

impl Closing {
    /// What a cut of these shards lacks to reach `time`, or their latest transaction if that is earlier.
    pub(super) fn of(mirrors: &dyn Mirrors, shards: &Frontier, time: Stamp) -> Option<Self> {
        mirrors.work().add(Step::Change, shards.len());
        let heads = || zones_of(mirrors, shards).map(|(mirror, _)| (mirror.shard, mirror.head_stamp()));
        let stamp = heads().map(|(_, head)| head).max()?;
        let zones: SmallVec<_> =
            heads().filter(|(_, head)| *head < time.min(stamp)).map(|(zone, _)| zone).collect();
        (!zones.is_empty()).then_some(Self { stamp, zones })
    }

    /// See [`Stream::closing`]. The client has been `answered` so far. If it has a `watch`, only the changes in
    /// that can mean anything to it.
    pub(super) fn to_pass(
        mirrors: &dyn Mirrors,
        frontier: &Frontier,
        answered: &Frontier,
        watch: Option<&Watch>,
        overdue: Moment,
    ) -> Option<Self> {
        if frontier.len() < 2 {
            return None;
        }
        let times = zones_of(mirrors, frontier).filter_map(|(mirror, position)| {
            let (history, head) = (&mirror.history, mirror.head());
            if mirror.lull_since(position).is_some()
                || history.mirrored_after(position)? < overdue
                || mirror.has_raised_dependencies_after(position)
                || answered.get(mirror.shard).is_some_and(|it| position < it && it <= head)
            {
                return Some(mirror.head_stamp());
            }
            let Some(watch) = watch else {
                return history.stamp_beyond(position, head, history.count(position, head).checked_sub(1)?);
            };
            let (numbers, mut last) = (history.numbers(position, head), None);
            mirrors.work().add(Step::Point, 2 * numbers.len());
            history.visit_watched(numbers, watch, |_, mark, _| last = Some(mark.stamp));
            last
        });
        Self::of(mirrors, frontier, times.max()?)
    }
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
    /// What it lacks to pass all that its mirrors have. A transaction that means nothing to the client is worth no
    /// closing unless it was mirrored before `overdue`, since the client's token must then be kept within the retention.
    pub fn closing(&self, mirrors: &dyn Mirrors, overdue: Moment) -> Option<Closing> {
        Closing::to_pass(mirrors, &self.frontier, &self.answered, None, overdue)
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

    /// When the oldest transaction was mirrored that it could have passed by now, and has not.
    pub fn oldest_unsent(&self, mirrors: &dyn Mirrors) -> Option<Moment> {
        let closed = zones_of(mirrors, &self.frontier).map(|(mirror, _)| mirror.head_stamp()).min();
        let moments = self.frontier.iter().filter_map(|(shard, position)| {
            let history = &mirrors.mirror(shard)?.history;
            history.mirrored_after(position).filter(|_| {
                Some(history.stamp_at(position.next())) <= closed || shard == mirrors.grid().shared_shard()
            })
        });
        moments.min()
    }
}
