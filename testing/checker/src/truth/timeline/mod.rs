//! One shard's log as versions of rows, each with the span of positions in which it stood.

mod replay;

use super::plots::Plots;
use crate::ShardLog;
use std::hash::{DefaultHasher, Hash, Hasher};
use zonedb_format::log::{Receipt, RowMessageId, Story, Txn};
use zonedb_model::{
    CallId, Cells, ColumnSet, FastMap, Location, Place, Point, Position, RowId, Seq, ShardId, Stamp,
    Timestamp, codec,
};
use zonedb_protocol::At;

/// There is a `Version` and an `Edit` for each change of a run, so they are packed: these stand for `None`.
const NO_INDEX: u32 = u32::MAX;
const NO_POINT: Point = Point { x: i32::MIN, y: i32::MIN };

fn unless<T: PartialEq>(none: T, value: T) -> Option<T> {
    (value != none).then_some(value)
}

pub struct Version {
    pub id: RowId,
    pub cells: Cells,
    pub from: Position,
    /// The first position without it. For a row in transit, that is its release.
    pub until: Position,
    made_by: u32,
    ended_by: u32,
    bound: Option<Box<(ShardId, Seq)>>,
}

impl Version {
    /// Its index among the edits. Rows of the starting feed snapshot have none.
    pub fn made_by(&self) -> Option<u32> {
        unless(NO_INDEX, self.made_by)
    }

    pub fn ended_by(&self) -> Option<u32> {
        unless(NO_INDEX, self.ended_by)
    }

    /// For a row in transit: where to, and in which envelope.
    pub fn bound(&self) -> Option<(ShardId, Seq)> {
        self.bound.as_deref().copied()
    }

    pub fn place(&self) -> Place {
        self.cells.place()
    }

    /// Its point, in the open world or in its room.
    pub fn point(&self) -> Option<Point> {
        self.location().map(|location| location.point)
    }

    pub fn location(&self) -> Option<Location> {
        self.place().location()
    }

    pub fn is_resident_at(&self, position: Position) -> bool {
        self.bound.is_none() && (self.from..self.until).contains(&position)
    }
}

/// A step from one version to the next. It repeats their points, so that most can be passed over quickly.
pub struct Edit {
    pub position: Position,
    pub id: RowId,
    pub kind: Kind,
    pub altered: ColumnSet,
    versions: [u32; 2],
    points: [Point; 2],
}

impl Edit {
    pub fn before(&self) -> Option<u32> {
        unless(NO_INDEX, self.versions[0])
    }

    pub fn after(&self) -> Option<u32> {
        unless(NO_INDEX, self.versions[1])
    }

    pub fn points(&self) -> [Option<Point>; 2] {
        self.points.map(|point| unless(NO_POINT, point))
    }

    pub fn is_arrival(&self) -> bool {
        matches!(self.kind, Kind::Arrive(_))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// An insert, an update or a delete.
    Local,
    Depart(ShardId),
    Arrive(ShardId),
    /// An event. Its version stands at no position, and is in no index.
    Emit,
}

/// A call that is in a log.
pub struct Run {
    pub call: CallId,
    pub at: At,
    pub stamp: Stamp,
    pub row: RowId,
    /// A digest of its name and arguments.
    pub asked: u64,
    /// And one of its outcome.
    pub outcome: u64,
    /// It sent a request, so its answer is that of a [`Conclusion`].
    pub has_asked: bool,
}

/// The last transaction of a call's exchange.
#[derive(Clone, Copy)]
pub struct Conclusion {
    pub call: CallId,
    pub at: At,
    /// A digest of the call's outcome.
    pub outcome: u64,
}

/// A run of `onConnect` or `onDisconnect` that is in a log.
pub struct Hook {
    pub row: RowId,
    pub position: Position,
    pub connects: bool,
}

#[derive(Default)]
pub struct Timeline {
    pub shard: ShardId,
    /// The position of the starting feed snapshot.
    pub base: Position,
    pub log: ShardLog,
    /// In the order made.
    pub versions: Vec<Version>,
    pub edits: Vec<Edit>,
    pub plots: Plots,
    pub hooks: Vec<Hook>,
    pub conclusions: Vec<Conclusion>,
    /// For each call that has asked, the messages of its exchange that this shard sent: the next shard, and the addressee.
    /// A shard to which a step sent rows counts as a next shard of that step's message, which waits for them (S5).
    /// In the same way, the owner to which a step gave rows counts as an addressee.
    pub exchange_hops: FastMap<CallId, Vec<(ShardId, RowId)>>,
    /// The ordered messages that ran or were sent back: the sender, the receiver, and where that happened.
    pub ordered_taken: Vec<(RowId, RowId, RowMessageId, Position)>,
    /// Each transaction that logged a version of the shared tables, and that version.
    pub shared_versions: Vec<(Position, Position)>,
    /// The transactions that wrote rows for an operator.
    pub loads: Vec<Position>,
    /// Those that are part of a lull.
    closings: Vec<Position>,
    /// Those that made row transfers.
    pub row_transfers: Vec<Position>,
    /// Those that logged a row transfer twice, or the landing of one that was not on its way.
    pub unpaired_row_transfers: Vec<Position>,
    /// For each that took a message which had waited for rows: the dependencies that the log had stated by then.
    pub dependencies_after_rows: FastMap<Position, zonedb_model::Frontier>,
    /// For each other shard: the positions at which the log raised its need of that shard, and to what.
    stated_dependencies: FastMap<ShardId, Vec<(Position, Position)>>,
    /// For each transaction. Times are raised so that they never go back.
    stamps_and_times: Vec<(Stamp, Timestamp)>,
    by_row: Vec<(RowId, u32)>,
    by_owner: Vec<(RowId, u32)>,
    /// The versions in transit to each shard, in order.
    departures: FastMap<ShardId, Vec<u32>>,
    /// The edit by which each row of an envelope arrived.
    arrivals: FastMap<(Receipt, RowId), u32>,
    /// From each shard: where each envelope was taken.
    receipts: FastMap<ShardId, Vec<(Position, Seq)>>,
    /// Where each row message was sent to each other shard, and where row messages from other shards were taken.
    pub row_messages_sent: FastMap<(RowMessageId, ShardId), Vec<Position>>,
    pub row_messages_taken: Vec<(RowMessageId, ShardId, Position)>,
}

/// A log's transactions after its starting feed snapshot, each once, up to the first that is missing or malformed.
pub fn transactions(log: &ShardLog) -> impl Iterator<Item = (Position, Txn, Story)> + '_ {
    let mut last = log.start.outline.position;
    let all = log.batches.iter().flat_map(|batch| {
        let told = batch.txns().flatten().zip(batch.stories().flatten());
        (batch.first.0..).zip(told).map(|(position, (txn, story))| (Position(position), txn, story))
    });
    all.filter(move |(position, ..)| {
        let is_next = *position == last.next();
        last = if is_next { *position } else { last };
        is_next
    })
}

/// The same on every machine that runs the same build.
pub fn digest(value: &impl serde::Serialize) -> u64 {
    let mut hasher = DefaultHasher::new();
    codec::encode(value).hash(&mut hasher);
    hasher.finish()
}

impl Timeline {
    pub fn last(&self) -> Position {
        Position(self.base.0 + self.stamps_and_times.len() as u64)
    }

    /// The last position up to which only closings follow `position`. A client that is anywhere in between lacks nothing.
    pub fn past_closings(&self, position: Position) -> Position {
        let later = &self.closings[self.closings.partition_point(|it| *it <= position)..];
        let run = later.iter().zip(position.0 + 1..).take_while(|(it, next)| it.0 == *next);
        Position(position.0 + run.count() as u64)
    }

    pub fn at(&self, position: Position) -> At {
        At { shard: self.shard, position }
    }

    /// Zero for the starting feed snapshot, whose rows may be of any age.
    pub fn stamp(&self, position: Position) -> Stamp {
        self.stamp_and_time(position).map_or(Stamp(0), |(stamp, _)| stamp)
    }

    pub fn time(&self, position: Position) -> Option<Timestamp> {
        self.stamp_and_time(position).map(|(_, time)| time)
    }

    fn stamp_and_time(&self, position: Position) -> Option<(Stamp, Timestamp)> {
        self.stamps_and_times.get(position.0.checked_sub(self.base.0 + 1)? as usize).copied()
    }

    pub fn position_at(&self, time: Timestamp) -> Position {
        Position(self.base.0 + self.stamps_and_times.partition_point(|(_, other)| *other <= time) as u64)
    }

    pub fn position_by_stamp(&self, stamp: Stamp) -> Position {
        Position(self.base.0 + self.stamps_and_times.partition_point(|(other, _)| *other <= stamp) as u64)
    }

    pub fn version(&self, index: u32) -> &Version {
        &self.versions[index as usize]
    }

    pub fn edit(&self, index: u32) -> &Edit {
        &self.edits[index as usize]
    }

    /// The indexes of the edits after one position, up to and including another.
    pub fn edits_between(&self, after: Position, last: Position) -> std::ops::Range<u32> {
        let beyond = |position| self.edits.partition_point(|edit| edit.position <= position) as u32;
        beyond(after)..beyond(last.max(after))
    }

    /// The indexes of all the edits of one edit's transaction.
    pub fn edits_beside(&self, index: u32) -> std::ops::Range<u32> {
        let (earlier, later) = self.edits.split_at(index as usize);
        let is_beside = |edit: &&Edit| edit.position == later[0].position;
        index - earlier.iter().rev().take_while(is_beside).count() as u32
            ..index + later.iter().take_while(is_beside).count() as u32
    }

    /// What the log says that it needs of another shard.
    pub fn stated_dependency(&self, of: ShardId, position: Position) -> Position {
        let all = self.stated_dependencies.get(&of).map_or(&[][..], Vec::as_slice);
        let raised = all[..all.partition_point(|(since, _)| *since <= position)].last();
        raised
            .map(|(_, dependency)| *dependency)
            .or(self.log.start.outline.dependencies.get(of))
            .unwrap_or_default()
    }

    pub fn versions_of(&self, id: RowId) -> impl Iterator<Item = &Version> {
        entries_of(&self.by_row, id).iter().map(|(_, index)| self.version(*index))
    }

    /// A row's versions that were made after one position, up to and including another.
    pub fn versions_between(
        &self,
        id: RowId,
        after: Position,
        last: Position,
    ) -> impl Iterator<Item = &Version> {
        let all = entries_of(&self.by_row, id);
        let first = all.partition_point(|(_, index)| self.version(*index).from <= after);
        let later = all[first..].iter().map(|(_, index)| self.version(*index));
        later.take_while(move |version| version.from <= last)
    }

    pub fn resident(&self, id: RowId, position: Position) -> Option<&Version> {
        let all = entries_of(&self.by_row, id);
        let made = all.partition_point(|(_, index)| self.version(*index).from <= position);
        Some(self.version(all[..made].last()?.1)).filter(|version| version.is_resident_at(position))
    }

    /// Every version that ever had this owner here.
    pub fn owned_by(&self, owner: RowId) -> impl Iterator<Item = &Version> {
        entries_of(&self.by_owner, owner).iter().map(|(_, index)| self.version(*index))
    }

    /// The rows that had left for `to` by a position, in envelopes later than `after`.
    pub fn departed(&self, to: ShardId, after: Seq, position: Position) -> impl Iterator<Item = &Version> {
        let all = self.departures.get(&to).map_or(&[][..], Vec::as_slice);
        let landed = all.partition_point(|index| self.version(*index).bound() <= Some((to, after)));
        let rest = all[landed..].iter().map(|index| self.version(*index));
        rest.take_while(move |version| version.from <= position)
    }

    /// The rows that had departed by a position, and had not been released.
    pub fn in_transit(&self, position: Position) -> impl Iterator<Item = &Version> {
        self.departures.values().flat_map(move |all| {
            let released = all.partition_point(|index| self.version(*index).until <= position);
            let rest = all[released..].iter().map(|index| self.version(*index));
            rest.take_while(move |version| version.from <= position)
        })
    }

    /// The last envelope that had been taken from a shard by a position.
    pub fn reached(&self, from: ShardId, position: Position) -> Seq {
        let all = self.receipts.get(&from).map_or(&[][..], Vec::as_slice);
        all[..all.partition_point(|(taken, _)| *taken <= position)].last().map_or(Seq(0), |(_, seq)| *seq)
    }

    pub fn arrival(&self, receipt: Receipt, id: RowId) -> Option<u32> {
        self.arrivals.get(&(receipt, id)).copied()
    }
}

fn entries_of(sorted: &[(RowId, u32)], id: RowId) -> &[(RowId, u32)] {
    let rest = &sorted[sorted.partition_point(|(other, _)| *other < id)..];
    &rest[..rest.partition_point(|(other, _)| *other == id)]
}
