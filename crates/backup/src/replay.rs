//! Rebuilding shards from a base and the segments after it, and bringing them to a consistent cut.

use crate::store::in_parallel;
use crate::{Backup, Error, Store};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use zonedb_format::backup::objects::{Base, Defect, GameRef, Landmark, Limit, Point, Segment, segment_name};
use zonedb_format::log::Batch;
use zonedb_format::shard::mail::Envelope;
use zonedb_model::planted::Bug;
use zonedb_model::schema::Game;
use zonedb_model::{Frontier, Grid, ShardId, codec, rare};
use zonedb_shard::{Prerequisite, Shard};

/// Why a point cannot be restored.
pub enum Failure {
    /// Nothing was learned about the backup.
    Error(Error),
    /// A sentence, and the part of the backup that is at fault.
    Flaw(String, Culprit),
}

/// The part of a backup that a flaw makes useless.
#[derive(Clone, Copy)]
pub enum Culprit {
    Segment(u64),
    /// By its first segment.
    Base(u64),
    /// By its version.
    Game(u64),
}

pub type Attempt<T> = Result<T, Failure>;

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

pub fn no_point(segment: u64) -> Failure {
    Failure::Flaw("a restore point is missing".into(), Culprit::Segment(segment))
}

pub fn flaw(name: &str, defect: Defect, culprit: Culprit) -> Failure {
    Failure::Flaw(format!("the backup's `{name}` {defect}"), culprit)
}

impl Backup<'_> {
    pub(crate) fn segment(&self, number: u64) -> Attempt<Segment> {
        let name = segment_name(number);
        self.read(&name)?.map_err(|defect| flaw(&name, defect, Culprit::Segment(number)))
    }

    /// How many numbers its segments have taken.
    pub(crate) fn segment_count(&self) -> u64 {
        self.last.map_or(0, |last| last + 1)
    }

    /// The segments of the timelines in `sequel` are numbered on from its own.
    fn segment_with(&self, sequel: &[&Self], number: u64) -> Attempt<Segment> {
        match sequel.split_first().zip(number.checked_sub(self.segment_count())) {
            Some(((next, rest), number)) => next.segment_with(rest, number),
            None => self.segment(number),
        }
    }

    /// The game that a point's cut is to be restored with.
    pub(crate) fn game_for(&self, point: &Point, shards: &[Shard]) -> Attempt<(u64, Game)> {
        let used = shards.iter().map(Shard::game_version).max().unwrap_or(0);
        let game: GameRef = point.games.into_iter().find(|game| game.version >= used).ok_or_else(|| {
            Failure::Flaw(
                format!("the backup lacks version {used} of the game"),
                Culprit::Game(point.games[1].version),
            )
        })?;
        let found = self.read(&game.name())?;
        Ok((game.version, found.map_err(|defect| flaw(&game.name(), defect, Culprit::Game(game.version)))?))
    }

    /// One shard of a base.
    pub(crate) fn snapshot(&self, grid: Grid, base: &Base, shard: ShardId) -> Attempt<Shard> {
        let name = base.snapshot_name(shard);
        let decode = |image: Bytes| Shard::restore(shard, grid, &image).map_err(|_| Defect::Damaged);
        self.read(&name)?.and_then(decode).map_err(|it| flaw(&name, it, Culprit::Base(base.first_segment)))
    }

    /// Loads a base, and gives `visit` each segment from the base's first through `last`, with its batches queued.
    /// `sequel` is the timelines that have taken up its logs, in order, if `last` is in one of those.
    pub(crate) fn replay(
        &self,
        grid: Grid,
        base: &Base,
        (sequel, last): (&[&Self], u64),
        mut visit: impl FnMut(&mut Replay, Option<(Point, Landmark)>) -> Attempt<()>,
    ) -> Attempt<Replay> {
        let threads = self.store.parallelism();
        let load = |shard: &ShardId| self.snapshot(grid, base, *shard);
        let ids: Vec<_> = (0..base.shard_count).map(ShardId).collect();
        let shards: Vec<Shard> = in_parallel(threads, &ids, load).into_iter().collect::<Attempt<_>>()?;
        let queues = shards.iter().map(|_| VecDeque::new()).collect();
        let (limits, reads, forgotten) = (Vec::new(), Frontier::default(), BTreeMap::new());
        let (stopped, taken_by_stopped) = Default::default();
        let mut replay = Replay {
            grid,
            shards,
            queues,
            segment: 0,
            limits,
            recent_from: 0,
            reads,
            forgotten,
            stopped,
            taken_by_stopped,
        };
        let numbers: Vec<_> = (base.first_segment..=last).collect();
        for numbers in numbers.chunks(threads) {
            for (number, segment) in
                numbers.iter().zip(in_parallel(threads, numbers, |it| self.segment_with(sequel, *it)))
            {
                let Segment { point, logs, catalog, limits, .. } = segment?;
                (replay.segment, replay.limits) = (*number, limits);
                logs.into_iter().try_for_each(|(shard, batches)| replay.queue(shard, &batches))?;
                visit(&mut replay, point.zip(catalog.newest))?;
            }
        }
        Ok(replay)
    }
}

/// A dependency, after the shard that has it and the shard that must meet it.
type Wanted = (ShardId, ShardId, Prerequisite);

fn wanted_by(dependent: &Shard) -> impl Iterator<Item = Wanted> {
    dependent.dependencies().into_iter().map(|(shard, dependency)| (dependent.id(), shard, dependency))
}

/// Every shard of a world, each with the batches that have been read and not yet applied.
pub struct Replay {
    grid: Grid,
    pub shards: Vec<Shard>,
    /// By shard. Each batch is with the number of its segment.
    queues: Vec<VecDeque<(u64, Batch)>>,
    /// The segment that was read last, and the limits of its point.
    segment: u64,
    pub limits: Vec<Limit>,
    /// What the batches of earlier segments read in other shards is taken to be in the cut already.
    pub recent_from: u64,
    /// The positions of other shards that transactions have read, and that the cut may still lack.
    reads: Frontier,
    /// By sender and receiver: the last envelope that has been forgotten, if the cut may still lack its taking.
    forgotten: BTreeMap<(ShardId, ShardId), Prerequisite>,
    /// The shards whose stored logs may end early, and the envelopes to them that their senders have recently forgotten.
    pub stopped: Vec<ShardId>,
    pub taken_by_stopped: Vec<Envelope>,
}

impl Replay {
    fn inconsistent(&self, segment: u64, why: String) -> Failure {
        Failure::Flaw(
            format!("{why}, as of the backup's `{}`", segment_name(segment)),
            Culprit::Segment(segment),
        )
    }

    /// A shard that was added to the world after the base began empty.
    fn index_of(&mut self, shard: ShardId) -> usize {
        while self.shards.len() <= usize::from(shard.0) {
            self.shards.push(Shard::new(ShardId(self.shards.len() as u16), self.grid));
            self.queues.push(VecDeque::new());
        }
        shard.0.into()
    }

    fn queue(&mut self, shard: ShardId, batches: &[u8]) -> Attempt<()> {
        let index = self.index_of(shard);
        for batch in codec::each::<Batch>(batches) {
            let batch = batch.ok().filter(|it| it.count > 0 && it.first.0 < u64::MAX / 2);
            let malformed = || self.inconsistent(self.segment, format!("shard {shard}'s log cannot be read"));
            let batch = batch.ok_or_else(malformed)?;
            // The log of a base's first segments begins before its snapshots. In a timeline without a base, each agent
            // takes it up anew.
            let end = self.queues[index].back().map_or(self.shards[index].position(), |(_, it)| it.last());
            if batch.last() > end {
                self.queues[index].push_back((self.segment, batch));
            }
        }
        Ok(())
    }

    /// Applies a shard's next batch.
    fn step(&mut self, index: usize) -> Attempt<()> {
        let at = self.shards[index].position();
        let Some((segment, batch)) = self.queues[index].pop_front() else {
            let why = format!("the log of shard {index} ends at position {at}, and more of it is needed");
            return Err(self.inconsistent(self.segment, why));
        };
        if segment >= self.recent_from {
            let sender = &self.shards[index];
            for envelope in sender.forgotten_in(&batch) {
                let taken = Prerequisite::Taken(envelope.seq, envelope.stamp);
                self.forgotten.insert((sender.id(), envelope.to), taken);
                if self.stopped.contains(&envelope.to) {
                    self.taken_by_stopped.push(envelope);
                }
            }
        }
        if self.shards[index].apply(&batch).is_err() {
            return Err(
                self.inconsistent(segment, format!("shard {index}'s log does not fit its position {at}"))
            );
        }
        if segment >= self.recent_from {
            for story in batch.stories().flatten() {
                story.reads.iter().for_each(|(shard, position)| self.reads.raise(shard, position));
            }
        }
        Ok(())
    }

    /// Whether a batch of this shard may have been committed after the point's time.
    fn is_late(&self, index: usize, batch: &Batch) -> bool {
        self.limits.get(index).is_some_and(|limit| batch.last() > limit.position || batch.stamp > limit.stamp)
    }

    /// Applies the queued batches that were copied before the point's survey began.
    pub fn advance(&mut self, point: &Point) -> Attempt<()> {
        for (index, position) in point.positions.iter().enumerate().take(self.shards.len()) {
            let is_early =
                |(segment, batch): &(u64, Batch)| *segment < point.surveyed_in && batch.last() <= *position;
            while self.queues[index].front().is_some_and(is_early) {
                self.step(index)?;
            }
        }
        Ok(())
    }

    /// Brings the shards to the point's positions. What they depended on before its survey began had been committed by then,
    /// so the positions have it. It returns the dependencies for which they do not: those are on lost transactions.
    fn reach(&mut self, point: &Point) -> Attempt<Vec<Wanted>> {
        self.advance(point)?;
        let mut lost = Vec::from_iter(self.shards.iter().flat_map(wanted_by));
        // By the same reasoning, the positions have the takings of all that has been forgotten so far, unless they are lost.
        self.forgotten.clear();
        for (shard, position) in (0..).map(ShardId).zip(&point.positions) {
            let index = self.index_of(shard);
            while self.shards[index].position() < *position
                && !self.queues[index].front().is_some_and(|(_, batch)| self.is_late(index, batch))
            {
                self.step(index)?;
            }
        }
        let shards = &self.shards;
        lost.retain(|&(of, on, what)| shards.get(usize::from(on.0)).is_some_and(|it| !it.meets(of, what)));
        Ok(lost)
    }

    /// Brings the shards to the earliest consistent cut that is at the point's positions or beyond.
    ///
    /// The logs up to the point's limits reach past a state that the world really had. So a dependency which they do not meet
    /// was not met in the world either, because a shard had lost transactions. It is passed over, and false is returned.
    /// So is one on a lost transaction whose position or number a later one has taken.
    pub fn settle(&mut self, point: &Point) -> Attempt<bool> {
        let lost = self.reach(point)?;
        self.meet_dependencies(&lost)
    }

    /// Adds to a consistent cut every batch that ended before its last transaction ran, so that it has no call without those
    /// that had been answered by then. The shards were surveyed at different times, and such calls need not depend on each other.
    ///
    /// Returns whether the cut is still consistent. It may not be if a node's logical clock was behind by more than a survey takes.
    pub fn level(&mut self) -> Attempt<bool> {
        // It would hide that bug in the cut on which a restore falls back.
        if Bug::CutIgnoresAcks.is_planted() {
            return Ok(true);
        }
        loop {
            let (last, mut has_moved) = (self.shards.iter().map(Shard::stamp).max(), false);
            // Format 1 has no limits.
            for index in 0..self.shards.len().min(self.limits.len()) {
                while self.queues[index]
                    .front()
                    .is_some_and(|(_, it)| Some(it.stamp) < last && !self.is_late(index, it))
                {
                    self.step(index)?;
                    has_moved = true;
                }
            }
            if !has_moved || !self.meet_dependencies(&[])? {
                return Ok(!has_moved);
            }
        }
    }

    /// Rolls shards forward until none lacks what another depends on, except what is `lost`. Returns whether all was met.
    fn meet_dependencies(&mut self, lost: &[Wanted]) -> Attempt<bool> {
        let mut is_consistent = true;
        // Each pass looks again at the shards that the one before has moved.
        let mut moved = vec![true; self.shards.len()];
        while moved.contains(&true) {
            let dependents = self.shards.iter().zip(&moved).filter(|(_, moved)| **moved).map(|(it, _)| it);
            let mut wanted = Vec::from_iter(dependents.flat_map(wanted_by));
            let reads = std::mem::take(&mut self.reads);
            wanted.extend(
                reads.iter().map(|(shard, position)| (shard, shard, Prerequisite::Reached(position))),
            );
            wanted.extend(
                std::mem::take(&mut self.forgotten).into_iter().map(|((from, to), it)| (from, to, it)),
            );
            moved.fill(false);
            for (dependent, shard, dependency) in wanted {
                let is_skipped = matches!(dependency, Prerequisite::Received(_) | Prerequisite::Taken(..))
                    && Bug::CutIgnoresAcks.is_planted();
                if lost.contains(&(dependent, shard, dependency))
                    || !self.can_meet(dependent, shard, dependency)
                {
                    is_consistent = false;
                } else if !is_skipped && self.roll_forward(dependent, shard, dependency)? {
                    rare!("backup: a shard was rolled forward to make a cut consistent");
                    moved.resize(self.shards.len(), false);
                    moved[usize::from(shard.0)] = true;
                }
            }
        }
        Ok(is_consistent)
    }

    fn can_meet(&mut self, dependent: ShardId, shard: ShardId, dependency: Prerequisite) -> bool {
        let index = self.index_of(shard);
        let mut timely = self.queues[index].iter().take_while(|(_, batch)| !self.is_late(index, batch));
        self.shards[index].meets(dependent, dependency)
            || timely.any(|(_, batch)| dependency.is_met_by(dependent, batch))
    }

    /// Applies batches to `shard` until it meets a dependency. Returns whether that took any.
    fn roll_forward(
        &mut self,
        dependent: ShardId,
        shard: ShardId,
        dependency: Prerequisite,
    ) -> Attempt<bool> {
        let index = self.index_of(shard);
        let before = self.shards[index].position();
        while !self.shards[index].meets(dependent, dependency) {
            self.step(index)?;
        }
        Ok(self.shards[index].position() > before)
    }
}
