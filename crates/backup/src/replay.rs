//! Rebuilding shards from a base and the segments after it, and bringing them to a consistent cut.
//!
//! Each shard's log is applied by itself, so the work is spread over threads. Only the few batches by which a shard is rolled
//! forward for another's sake are applied in turn.

use crate::reader::Found;
use crate::store::{in_parallel, on_cores};
use crate::{Backup, Error, Store};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use zonedb_format::backup::objects::{Base, Defect, GameRef, Landmark, Limit, Point, Segment, segment_name};
use zonedb_format::log::Batch;
use zonedb_format::shard::calls::Called;
use zonedb_format::shard::mail::Envelope;
use zonedb_format::shard::system_change::SystemChange;
use zonedb_model::planted::Bug;
use zonedb_model::schema::Game;
use zonedb_model::{Frontier, Grid, Key, Position, SessionId, ShardId, codec, rare};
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

/// What a cut must have beside the causes of its transactions.
#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    /// All that ran before them, and all that the next kind has.
    Time,
    /// The calls that the same client had made before, and that had been answered.
    Client,
    /// Nothing.
    Causes,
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
        self.snapshot_named(grid, &name, shard)?
            .map_err(|it| flaw(&name, it, Culprit::Base(base.first_segment)))
    }

    pub(crate) fn snapshot_named(
        &self,
        grid: Grid,
        name: &str,
        shard: ShardId,
    ) -> Result<Found<Shard>, Error> {
        let decode = |image: Bytes| Shard::restore(shard, grid, &image).map_err(|_| Defect::Damaged);
        Ok(self.read(name)?.and_then(decode))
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
        let tracks = shards.iter().map(|_| Track::default()).collect();
        let mut replay = Replay {
            grid,
            is_parallel: threads > 1,
            shards,
            tracks,
            bounds: Bounds::default(),
            damage: Vec::new(),
            warnings: Vec::new(),
        };
        let numbers: Vec<_> = (base.first_segment..=last).collect();
        let read = |number: &u64| {
            let mut segment = self.segment_with(sequel, *number)?;
            let logs = std::mem::take(&mut segment.logs).into_iter();
            let logs = Vec::from_iter(logs.map(|(shard, batches)| (shard, decode_batches(&batches))));
            Attempt::Ok((segment, logs))
        };
        for numbers in numbers.chunks(threads) {
            for (number, found) in numbers.iter().zip(in_parallel(threads, numbers, read)) {
                let (Segment { point, catalog, limits, .. }, logs) = found?;
                (replay.bounds.segment, replay.bounds.limits) = (*number, limits);
                logs.into_iter().try_for_each(|(shard, batches)| replay.queue(shard, batches))?;
                visit(&mut replay, point.zip(catalog.newest))?;
            }
        }
        Ok(replay)
    }
}

/// It is `None` if any is malformed.
fn decode_batches(encoded: &[u8]) -> Option<Vec<Batch>> {
    codec::each::<Batch>(encoded)
        .map(|it| it.ok().filter(|it| it.count > 0 && it.first.0 < u64::MAX / 2))
        .collect()
}

fn calls_in(batch: &Batch) -> impl Iterator<Item = Called> {
    codec::each(&batch.system_state).map_while(Result::ok).filter_map(|change| match change {
        SystemChange::Called(_, call) => Some(call),
        _ => None,
    })
}

/// A dependency, after the shard that has it and the shard that must meet it.
type Wanted = (ShardId, ShardId, Prerequisite);

/// Every shard of a world, each with the batches that have been read and not yet applied.
pub struct Replay {
    pub grid: Grid,
    is_parallel: bool,
    pub shards: Vec<Shard>,
    /// By shard.
    tracks: Vec<Track>,
    pub bounds: Bounds,
    /// Sentences on the snapshots that could not be used to cross a hole, and on the logs that were given up for lack of one.
    pub damage: Vec<String>,
    pub warnings: Vec<String>,
}

/// How far a replay may go, and what it must note on the way.
#[derive(Default)]
pub struct Bounds {
    /// The segment that was read last, and the limits of its point.
    segment: u64,
    pub limits: Vec<Limit>,
    /// What the batches of earlier segments read in other shards is taken to be in the cut already.
    pub recent_from: u64,
    /// The shards whose stored logs may end early.
    pub stopped: Vec<ShardId>,
    /// Whether the recent batches' calls are noted, as [`Replay::level`] needs.
    pub notes_calls: bool,
}

/// What a replay keeps beside one shard's state.
#[derive(Default)]
struct Track {
    /// Each batch is with the number of its segment.
    queue: VecDeque<(u64, Batch)>,
    /// The positions of other shards that its transactions have read, and that the cut may still lack.
    reads: Frontier,
    /// By receiver: the last envelope that it has forgotten, if the cut may still lack its taking.
    forgotten: BTreeMap<ShardId, Prerequisite>,
    /// By session: the number below which its calls had been answered when it made a recent one here.
    answered: BTreeMap<(Key, SessionId), u64>,
    /// The envelopes to stopped shards that it has recently forgotten.
    taken_by_stopped: Vec<Envelope>,
}

impl Bounds {
    fn inconsistent(&self, segment: u64, why: String) -> Failure {
        Failure::Flaw(
            format!("{why}, as of the backup's `{}`", segment_name(segment)),
            Culprit::Segment(segment),
        )
    }

    /// Applies a shard's next batch.
    fn apply_next(&self, shard: &mut Shard, track: &mut Track) -> Attempt<()> {
        let (id, at) = (shard.id(), shard.position());
        let Some((segment, batch)) = track.queue.pop_front() else {
            let why = format!("the log of shard {id} ends at position {at}, and more of it is needed");
            return Err(self.inconsistent(self.segment, why));
        };
        if segment >= self.recent_from {
            for envelope in shard.forgotten_in(&batch) {
                track.forgotten.insert(envelope.to, Prerequisite::Taken(envelope.seq, envelope.stamp));
                if self.stopped.contains(&envelope.to) {
                    track.taken_by_stopped.push(envelope);
                }
            }
        }
        if segment >= self.recent_from && self.notes_calls {
            for call in calls_in(&batch) {
                let below = track.answered.entry((call.caller, call.session)).or_default();
                *below = call.keep_from.max(*below);
            }
        }
        if shard.apply(&batch).is_err() {
            return Err(
                self.inconsistent(segment, format!("shard {id}'s log does not fit its position {at}"))
            );
        }
        if segment >= self.recent_from {
            for story in batch.stories().flatten() {
                story.reads.iter().for_each(|(shard, position)| track.reads.raise(shard, position));
            }
        }
        Ok(())
    }

    /// Whether a batch of this shard may have been committed after the point's time.
    fn is_late(&self, index: usize, batch: &Batch) -> bool {
        self.limits.get(index).is_some_and(|limit| batch.last() > limit.position || batch.stamp > limit.stamp)
    }
}

impl Replay {
    /// A shard that was added to the world after the base began empty.
    fn index_of(&mut self, shard: ShardId) -> usize {
        while self.shards.len() <= usize::from(shard.0) {
            self.shards.push(Shard::new(ShardId(self.shards.len() as u16), self.grid));
            self.tracks.push(Track::default());
        }
        shard.0.into()
    }

    /// Adds the point's shards that are in neither the base nor any log so far.
    pub fn add_shards_of(&mut self, point: &Point) {
        self.index_of(ShardId(point.positions.len().saturating_sub(1) as u16));
    }

    fn queue(&mut self, shard: ShardId, batches: Option<Vec<Batch>>) -> Attempt<()> {
        let index = self.index_of(shard);
        let malformed =
            || self.bounds.inconsistent(self.bounds.segment, format!("shard {shard}'s log cannot be read"));
        for batch in batches.ok_or_else(malformed)? {
            // The log of a base's first segments begins before its snapshots. In a timeline without a base, each agent
            // takes it up anew.
            let queue = &mut self.tracks[index].queue;
            let end = queue.back().map_or(self.shards[index].position(), |(_, it)| it.last());
            if batch.last() > end {
                queue.push_back((self.bounds.segment, batch));
            }
        }
        Ok(())
    }

    fn step(&mut self, index: usize) -> Attempt<()> {
        self.bounds.apply_next(&mut self.shards[index], &mut self.tracks[index])
    }

    /// Applies each shard's batches while `is_due` holds for its index, its position and its next batch. Returns whether
    /// there were any.
    fn step_all(
        &mut self,
        is_due: impl Fn(&Bounds, usize, Position, Option<&(u64, Batch)>) -> bool + Sync,
    ) -> Attempt<bool> {
        let Self { shards, tracks, bounds, is_parallel, .. } = self;
        let is_due = |shard: &Shard, track: &Track| {
            is_due(bounds, shard.id().0.into(), shard.position(), track.queue.front())
        };
        let due = shards.iter_mut().zip(tracks).filter(|(shard, track)| is_due(shard, track));
        let applied = on_cores(*is_parallel, due.collect(), |(shard, track)| {
            while is_due(shard, track) {
                bounds.apply_next(shard, track)?;
            }
            Ok(())
        });
        applied.into_iter().try_fold(false, |_, it| it.map(|()| true))
    }

    /// The envelopes to stopped shards that their senders have recently forgotten.
    pub fn taken_by_stopped(&mut self) -> Vec<Envelope> {
        self.tracks.iter_mut().flat_map(|it| std::mem::take(&mut it.taken_by_stopped)).collect()
    }

    /// The last position of the first hole in a shard's queued log, which should reach `wanted`.
    pub fn hole(&self, index: usize, wanted: Position) -> Option<Position> {
        let mut end = self.shards[index].position();
        for (_, batch) in &self.tracks[index].queue {
            if batch.first.0 > end.0 + 1 {
                return Some(Position(batch.first.0 - 1));
            }
            end = batch.last();
        }
        (end < wanted).then_some(wanted)
    }

    /// Applies a shard's log up to its hole. It goes on from a snapshot that is beyond that, or else ends there.
    pub fn cross_hole(&mut self, index: usize, snapshot: Option<Shard>) -> Attempt<()> {
        let follows = |it: &Self| {
            it.tracks[index]
                .queue
                .front()
                .is_some_and(|next| next.1.first.0 == it.shards[index].position().0 + 1)
        };
        while follows(self) {
            self.step(index)?;
        }
        self.tracks[index]
            .queue
            .retain(|(_, batch)| snapshot.as_ref().is_some_and(|it| batch.last() > it.position()));
        snapshot.into_iter().for_each(|it| self.shards[index] = it);
        Ok(())
    }

    /// The dependencies of these shards that are not met, and those that are `lost`.
    fn unmet(&self, dependents: Vec<usize>, lost: &[Wanted]) -> Vec<Wanted> {
        let (shards, tracks) = (Vec::from_iter(self.shards.iter().map(Shard::cut_view)), &self.tracks);
        let is_open = |wanted: &Wanted| {
            let (of, on, what) = *wanted;
            lost.contains(wanted) || !shards.get(usize::from(on.0)).is_some_and(|it| it.meets(of, what))
        };
        let of_one = |index: usize| {
            let (shard, Track { reads, forgotten, .. }) = (&shards[index], &tracks[index]);
            let reads = reads.iter().map(|(on, position)| (on, Prerequisite::Reached(position)));
            let all = shard.dependencies().into_iter().chain(reads).chain(forgotten.clone());
            Vec::from_iter(all.map(|(on, what)| (ShardId(index as u16), on, what)).filter(is_open))
        };
        on_cores(self.is_parallel, dependents, of_one).concat()
    }

    /// Applies the queued batches that were copied before the point's survey began.
    pub fn advance(&mut self, point: &Point) -> Attempt<()> {
        let is_early = |_: &Bounds, index: usize, _, next: Option<&(u64, Batch)>| {
            let both = next.zip(point.positions.get(index));
            both.is_some_and(|((segment, batch), end)| *segment < point.surveyed_in && batch.last() <= *end)
        };
        self.step_all(is_early).map(drop)
    }

    /// Brings the shards to the point's positions. What they depended on before its survey began had been committed by then,
    /// so the positions have it. It returns the dependencies for which they do not: those are on lost transactions.
    fn reach(&mut self, point: &Point) -> Attempt<Vec<Wanted>> {
        self.advance(point)?;
        // By the same reasoning, the positions have the takings of all that has been forgotten so far, unless they are lost.
        self.tracks.iter_mut().for_each(|it| it.forgotten.clear());
        let mut lost = self.unmet(Vec::from_iter(0..self.shards.len()), &[]);
        self.add_shards_of(point);
        self.step_all(|bounds, index, at, next| {
            point.positions.get(index).is_some_and(|end| at < *end)
                && match next {
                    Some((_, batch)) => !bounds.is_late(index, batch),
                    None => !bounds.stopped.contains(&ShardId(index as u16)),
                }
        })?;
        let shards = &self.shards;
        lost.retain(|&(of, on, what)| {
            shards.get(usize::from(on.0)).is_some_and(|it| !it.cut_view().meets(of, what))
        });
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

    /// Adds batches to a consistent cut, so that it has no call without those that had been answered by then. The shards were
    /// surveyed at different times, and such calls need not depend on each other.
    ///
    /// Returns whether the cut is still consistent. It may not be if a node's logical clock was behind by more than a survey takes.
    pub fn level(&mut self, order: Order) -> Attempt<bool> {
        // It would hide that bug in the cut on which a restore falls back.
        if order == Order::Causes || Bug::CutIgnoresAcks.is_planted() {
            return Ok(true);
        }
        let Some(late) = self.add_answered_calls()? else { return Ok(false) };
        if order == Order::Client {
            return Ok(true);
        }
        loop {
            let last = self.shards.iter().map(Shard::stamp).max();
            let has_moved = self.step_all(|bounds, index, _, next| {
                // Format 1 has no limits.
                index < bounds.limits.len()
                    && next.is_some_and(|(_, it)| Some(it.stamp) < last && !bounds.is_late(index, it))
            })?;
            if !has_moved || !self.meet_dependencies(&[])? || self.add_answered_calls()? != Some(late) {
                return Ok(!has_moved);
            }
        }
    }

    /// Adds to a consistent cut each call whose client had its answer when it made one that is in the cut. That needs no clock.
    ///
    /// Returns how many such calls are beyond the limits, unless the cut is no longer consistent. A call that had been answered
    /// before the point's positions is within them, with all its causes. One that its client had given up need not be.
    fn add_answered_calls(&mut self) -> Attempt<Option<usize>> {
        loop {
            let mut answered = BTreeMap::new();
            for (session, below) in self.tracks.iter().flat_map(|it| &it.answered) {
                answered.entry(*session).and_modify(|it| *it = *below.max(it)).or_insert(*below);
            }
            let is_answered = |it: &Called| {
                answered.get(&(it.caller, it.session)).is_some_and(|below| it.ran.number < *below)
            };
            let find = |index: usize| {
                let (mut end, mut late) = (Position(0), 0);
                for (_, batch) in &self.tracks[index].queue {
                    match calls_in(batch).filter(is_answered).count() {
                        count if self.bounds.is_late(index, batch) => late += count,
                        0 => {}
                        _ => end = batch.last(),
                    }
                }
                (end, late)
            };
            let found = on_cores(self.is_parallel, Vec::from_iter(0..self.tracks.len()), find);
            if !self.step_all(|_, index, at, _| at < found[index].0)? {
                return Ok(Some(found.iter().map(|(_, late)| late).sum()));
            }
            if !self.meet_dependencies(&[])? {
                return Ok(None);
            }
        }
    }

    /// Rolls shards forward until none lacks what another depends on, except what is `lost`. Returns whether all was met.
    fn meet_dependencies(&mut self, lost: &[Wanted]) -> Attempt<bool> {
        let mut is_consistent = true;
        // Each pass looks again at the shards that the one before has moved.
        let mut moved = vec![true; self.shards.len()];
        while moved.contains(&true) {
            let dependents = Vec::from_iter((0..moved.len()).filter(|index| moved[*index]));
            let wanted = self.unmet(dependents, lost);
            for track in &mut self.tracks {
                (track.reads, track.forgotten) = Default::default();
            }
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
        let mut timely =
            self.tracks[index].queue.iter().take_while(|(_, batch)| !self.bounds.is_late(index, batch));
        self.shards[index].cut_view().meets(dependent, dependency)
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
        while !self.shards[index].cut_view().meets(dependent, dependency) {
            self.step(index)?;
        }
        Ok(self.shards[index].position() > before)
    }
}
