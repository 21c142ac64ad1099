//! Builds a timeline by going through a log once.

use super::{
    Conclusion, Edit, Hook, Kind, NO_INDEX, NO_POINT, Plots, Run, Timeline, Version, digest, transactions,
};
use crate::ShardLog;
use std::collections::BTreeSet;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Cause, Change, Fate, Receipt, RowTransfer, Sent, Story, Transit, Txn};
use zonedb_format::request::Outcome;
use zonedb_model::{Cells, ColumnSet, FastMap, Frontier, Grid, Place, Position, Row, RowId, Seq, ShardId};

const NEVER: Position = Position(u64::MAX);

impl Timeline {
    pub fn replay(log: &ShardLog, grid: &Grid) -> (Self, Vec<Run>) {
        let outline = &log.start.outline;
        let timeline = Self { shard: log.shard, base: outline.position, log: log.clone(), ..Self::default() };
        let (dependencies, open_row_transfers) =
            (outline.dependencies.clone(), outline.row_transfers.iter().copied().collect());
        let mut replay = Replay {
            timeline,
            resident: FastMap::default(),
            runs: Vec::new(),
            dependencies,
            open_row_transfers,
        };
        replay.begin(log);
        for (position, txn, story) in transactions(log) {
            let version = story.reads.get(grid.shared_shard());
            replay.timeline.shared_versions.extend(version.map(|version| (position, version)));
            replay.take(position, txn, story);
        }
        let Replay { mut timeline, runs, .. } = replay;
        timeline.by_row.sort_unstable();
        timeline.by_owner.sort_unstable();
        timeline.plots = Plots::new(&timeline.versions, timeline.base, grid);
        (timeline, runs)
    }

    fn note_exchanges(&mut self, position: Position, txn: &Txn, story: &Story) {
        for Sent { row_message, via } in &story.sent {
            if let (Leg::Request(_) | Leg::Reply(..) | Leg::Conclusion(..), Some(call)) =
                (&row_message.leg, row_message.origin)
            {
                self.exchange_hops.entry(call).or_default().push((*via, row_message.addressee()));
                for change in txn.changes.iter().filter(|_| row_message.leg.waiting().is_some()) {
                    self.exchange_hops.entry(call).or_default().push(match change {
                        Change::Depart { transit, .. } => (transit.to, row_message.addressee()),
                        Change::Give(row_transfer) => (row_transfer.via, row_transfer.owner),
                        _ => continue,
                    });
                }
            }
            if let (Leg::Conclusion(_, outcome), Some(call)) = (&row_message.leg, row_message.origin) {
                self.conclusions.push(Conclusion { call, at: self.at(position), outcome: digest(outcome) });
            }
        }
        if let Cause::Message { row_message, fate } = &story.cause
            && matches!(row_message.leg, Leg::Ordered { .. })
            && *fate != Fate::Forwarded
        {
            self.ordered_taken.push((row_message.from, row_message.to, row_message.id, position));
        }
    }
}

struct Replay {
    timeline: Timeline,
    resident: FastMap<RowId, u32>,
    runs: Vec<Run>,
    /// As the log has stated them so far.
    dependencies: Frontier,
    open_row_transfers: BTreeSet<RowTransfer>,
}

impl Replay {
    fn begin(&mut self, log: &ShardLog) {
        let outline = &log.start.outline;
        let mut transits = outline.transits.clone();
        transits.sort_by_key(|transit| transit.seq);
        for Transit { row, to, seq } in transits {
            self.make(outline.position, row, NO_INDEX, Some((to, seq)));
        }
        for row in &log.start.rows {
            self.make(outline.position, row.clone(), NO_INDEX, None);
        }
        for &(from, seq) in &outline.received {
            self.timeline.receipts.insert(from, vec![(outline.position, seq)]);
        }
    }

    fn take(&mut self, position: Position, txn: Txn, story: Story) {
        let timeline = &mut self.timeline;
        let time = timeline.stamps_and_times.last().map_or(story.time, |(_, time)| story.time.max(*time));
        timeline.stamps_and_times.push((txn.stamp, time));
        timeline.closings.extend((story.cause == Cause::Upkeep && txn.is_empty()).then_some(position));
        if let Some(Receipt { from, seq }) = txn.received {
            timeline.receipts.entry(from).or_default().push((position, seq));
        }
        for sent in story.sent.iter().filter(|sent| sent.via != timeline.shard) {
            timeline.row_messages_sent.entry((sent.row_message.id, sent.via)).or_default().push(position);
        }
        timeline.note_exchanges(position, &txn, &story);
        for dependency in &txn.dependencies {
            self.dependencies.raise(dependency.shard, dependency.now);
            timeline
                .stated_dependencies
                .entry(dependency.shard)
                .or_default()
                .push((position, dependency.now));
        }
        if let Cause::Message { row_message, .. } = &story.cause
            && row_message.leg.waiting().is_some_and(|waiting| !waiting.rows_to.is_empty())
        {
            timeline.dependencies_after_rows.insert(position, self.dependencies.clone());
        }
        match (story.cause, txn.received) {
            (Cause::Call { id: call, row, name, args, outcome }, _) => {
                let (at, asked) = (timeline.at(position), digest(&(name, args)));
                let (has_asked, outcome) = (outcome == Outcome::Pending, digest(&outcome));
                self.runs.push(Run { call, at, stamp: txn.stamp, row, asked, outcome, has_asked });
            }
            (Cause::Message { row_message, .. }, Some(receipt)) => {
                timeline.row_messages_taken.push((row_message.id, receipt.from, position));
            }
            (Cause::Load, _) if !txn.changes.is_empty() => timeline.loads.push(position),
            (Cause::Connect(row), _) => timeline.hooks.push(Hook { row, position, connects: true }),
            (Cause::Disconnect(row), _) => timeline.hooks.push(Hook { row, position, connects: false }),
            _ => {}
        }
        txn.changes.into_iter().for_each(|change| self.apply(position, change, txn.received));
    }

    fn apply(&mut self, position: Position, change: Change, received: Option<Receipt>) {
        match change {
            Change::Insert(row) => self.step(position, row.id, Kind::Local, Some(row.cells), None),
            Change::Delete(row) => self.step(position, row.id, Kind::Local, None, None),
            Change::Condemn(id) => self.step(position, id, Kind::Local, None, None),
            Change::Purge(_) | Change::Expect(_) | Change::Complete(_) => {}
            Change::Update { id, old, new } => {
                let before =
                    self.resident.get(&id).map_or(&old, |index| &self.timeline.version(*index).cells);
                let cells = before.view().replace(old.view().columns(), new.view());
                self.step(position, id, Kind::Local, Some(cells), None);
            }
            Change::Depart { transit: Transit { row, to, seq }, .. } => {
                self.step(position, row.id, Kind::Depart(to), Some(row.cells), Some((to, seq)));
            }
            Change::Arrive(row) => {
                let receipt = received.unwrap_or(Receipt { from: self.timeline.shard, seq: Seq(0) });
                self.timeline.arrivals.insert((receipt, row.id), self.timeline.edits.len() as u32);
                self.step(position, row.id, Kind::Arrive(receipt.from), Some(row.cells), None);
            }
            Change::Release(transit) => self.release(position, &transit),
            Change::Emit(event) => self.emit(position, event),
            Change::Give(row_transfer) => {
                self.timeline.row_transfers.push(position);
                self.timeline
                    .unpaired_row_transfers
                    .extend((!self.open_row_transfers.insert(row_transfer)).then_some(position));
            }
            Change::Land(row_transfer) => {
                self.timeline
                    .unpaired_row_transfers
                    .extend((!self.open_row_transfers.remove(&row_transfer)).then_some(position));
            }
            Change::Tombstone(_) => {}
        }
    }

    fn emit(&mut self, position: Position, Row { id, cells }: Row) {
        let Timeline { edits, versions, .. } = &mut self.timeline;
        let (made_by, index) = (edits.len() as u32, versions.len() as u32);
        let version =
            Version { id, cells, from: position, until: position, made_by, ended_by: NO_INDEX, bound: None };
        let points = [NO_POINT, version.point().unwrap_or(NO_POINT)];
        versions.push(version);
        edits.push(Edit {
            position,
            id,
            kind: Kind::Emit,
            altered: ColumnSet::ALL,
            versions: [NO_INDEX, index],
            points,
        });
    }

    fn step(
        &mut self,
        position: Position,
        id: RowId,
        kind: Kind,
        cells: Option<Cells>,
        bound: Option<(ShardId, Seq)>,
    ) {
        let edit = self.timeline.edits.len() as u32;
        let old = self.resident.remove(&id);
        if let Some(old) = old {
            let version = &mut self.timeline.versions[old as usize];
            (version.until, version.ended_by) = (position, edit);
        }
        let new = cells.map(|cells| self.make(position, Row { id, cells }, edit, bound));
        let [before, after] = [old, new].map(|index| index.map(|index| self.timeline.version(index)));
        let both = before.zip(after);
        let altered =
            both.map_or(ColumnSet::ALL, |(old, new)| old.cells.view().differences(new.cells.view()));
        let points = [before, after].map(|version| version.and_then(Version::point).unwrap_or(NO_POINT));
        let versions = [old, new].map(|index| index.unwrap_or(NO_INDEX));
        self.timeline.edits.push(Edit { position, id, kind, altered, versions, points });
    }

    fn make(&mut self, from: Position, row: Row, made_by: u32, bound: Option<(ShardId, Seq)>) -> u32 {
        let timeline = &mut self.timeline;
        let (index, id, place) = (timeline.versions.len() as u32, row.id, row.cells.place());
        timeline.versions.push(Version {
            id,
            cells: row.cells,
            from,
            until: NEVER,
            made_by,
            ended_by: NO_INDEX,
            bound: bound.map(Box::new),
        });
        timeline.by_row.push((id, index));
        if let Place::With(owner) = place {
            timeline.by_owner.push((owner, index));
        }
        match bound {
            Some((to, _)) => timeline.departures.entry(to).or_default().push(index),
            None => _ = self.resident.insert(id, index),
        }
        index
    }

    fn release(&mut self, position: Position, transit: &Transit) {
        let Timeline { departures, versions, .. } = &mut self.timeline;
        let all = departures.get(&transit.to).map_or(&[][..], Vec::as_slice);
        let first =
            all.partition_point(|index| versions[*index as usize].bound() < Some((transit.to, transit.seq)));
        if let Some(index) = all[first..].iter().find(|index| versions[**index as usize].id == transit.row.id)
        {
            versions[*index as usize].until = position;
        }
    }
}
