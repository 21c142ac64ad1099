//! What a writer knows of its rooms: the rows in each, and those that are stranded and have yet to be evicted or deleted.
//!
//! None of it is replicated. Whether a row is stranded follows from the rows alone, so a new writer, a restored world and a
//! new game all take up the work from one survey.

use crate::state::State;
use crate::writer::index::{Index, square};
use crate::writer::slices::Sorter;
use crate::writer::waits::{Step, Waits};
use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use zonedb_model::planted::Bug;
use zonedb_model::rooms::Contents;
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, Place, Rect, RowId, TableId, Timestamp, rare};

/// A room and a table, and the row and then the column of a square in that room.
pub type RoomSquare = ((RowId, TableId), (i32, i32));

/// Only the writers of a game that has rooms have this.
pub struct Rooms {
    /// By room and then table.
    pub contents: Index<(RowId, TableId)>,
    pub squares: Index<RoomSquare>,
    found: Found,
    declared: Vec<Contents>,
    /// The work for each `Fate`. Its items take turns, so a large room holds up no other.
    queues: [VecDeque<Work>; 2],
    /// The stranded rows that are put off until a time.
    resting: BTreeSet<(Timestamp, RowId)>,
    /// Those that were put off before the clock was set back.
    outdated: Vec<BTreeSet<(Timestamp, RowId)>>,
    /// When the last of them was put off.
    rested_at: Timestamp,
    /// Whether a run has met a deleted room that still had contents, since one was last emptied.
    pub is_awaited: bool,
}

/// What the survey has met, and `Rooms::sort` has yet to take up.
#[derive(Default)]
struct Found {
    contents: Sorter<((RowId, TableId), RowId)>,
    squares: Sorter<(RoomSquare, RowId)>,
    missing_rooms: BTreeSet<RowId>,
}

/// What becomes of a stranded row.
#[derive(Clone, Copy)]
pub enum Fate {
    Evicted,
    Deleted,
}

/// Rows that may be stranded. Each is looked at when its turn comes, since it may have left by then.
enum Work {
    Row(RowId),
    /// The rows of one table in one room, from this one on.
    Contents((RowId, TableId), RowId),
}

pub fn room_and_table(id: RowId, cells: &Cells) -> Option<(RowId, TableId)> {
    Some((cells.place().room()?, id.table()))
}

pub fn room_square_of(state: &State, id: RowId, cells: &Cells) -> Option<RoomSquare> {
    let Place::In(room, point) = cells.place() else { return None };
    Some(((room, id.table()), square(state, point)))
}

/// The room that this row is in, if that does not exist. A room's contents are always in the room's own shard.
pub fn missing_room(state: &State, row: RowId) -> Option<RowId> {
    let room = state.rows.get(&row)?.place().room()?;
    (!state.rows.contains_key(&room) || Bug::EmptyLivingRooms.is_planted()).then_some(room)
}

impl Rooms {
    /// It knows no row until it has been shown them all by `survey`, and `sort` has returned true.
    pub fn for_game(schema: &Schema) -> Option<Box<Self>> {
        let declared = schema.rooms()?;
        let rooms = Self {
            contents: Index::default(),
            squares: Index::default(),
            found: Found::default(),
            declared: declared.contents.clone(),
            queues: Default::default(),
            resting: BTreeSet::new(),
            outdated: Vec::new(),
            rested_at: Timestamp(0),
            is_awaited: false,
        };
        Some(rooms.into())
    }

    pub fn survey(&mut self, state: &State, rows: &[(RowId, &Cells)]) {
        let squares = Vec::from_iter(
            rows.iter().filter_map(|(id, cells)| Some((room_square_of(state, *id, cells)?, *id))),
        );
        let rooms = squares.iter().map(|(((room, _), _), _)| *room);
        self.found.missing_rooms.extend(rooms.filter(|room| !state.rows.contains_key(room)));
        self.found.contents.add(squares.iter().map(|((key, _), id)| (*key, *id)).collect());
        self.found.squares.add(squares);
    }

    /// Takes up about `count` more of the rows that `survey` has found. Returns whether that was all.
    pub fn sort(&mut self, count: usize) -> bool {
        if !(self.contents.fill(&mut self.found.contents, count)
            & self.squares.fill(&mut self.found.squares, count))
        {
            return false;
        }
        for _ in 0..count {
            let Some(room) = self.found.missing_rooms.pop_first() else { break };
            rare!("shard: a writer takes up the emptying of a room");
            self.close(room);
        }
        self.found.missing_rooms.is_empty()
    }

    /// Follows a row's change, which `state` has had.
    pub fn observe(&mut self, state: &State, waits: &mut Waits, id: RowId, [old, new]: [Option<&Cells>; 2]) {
        let [from, to] = [old, new].map(|cells| room_square_of(state, id, cells?));
        if from != to {
            self.squares.update(id, from, to);
        }
        let [from, to] = [from, to].map(|square| square.map(|(room_and_table, _)| room_and_table));
        if from != to {
            self.contents.update(id, from, to);
            waits.end(&Step::Evict(id));
            if to.is_some_and(|(room, _)| !state.rows.contains_key(&room))
                && !Bug::IgnoreLateArrivalsInRooms.is_planted()
            {
                self.try_again(id);
            }
        }
        if new.is_none() && old.is_some_and(|cells| cells.place() == Place::Home) {
            self.close(id);
        }
    }

    /// Queues whatever is in a room that does not exist.
    fn close(&mut self, room: RowId) {
        let mut tables = TableId(0)..=TableId(u16::MAX);
        while let Some((table, first)) = self.first_in(room, tables, RowId::default()) {
            self.queue_for(table).push_back(Work::Contents((room, table), first));
            tables = TableId(table.0 + 1)..=TableId(u16::MAX);
        }
    }

    fn first_in(
        &self,
        room: RowId,
        tables: RangeInclusive<TableId>,
        from: RowId,
    ) -> Option<(TableId, RowId)> {
        let &((found, table), row) = self.contents.from((room, *tables.start()), from).next()?;
        (found == room && tables.contains(&table)).then_some((table, row))
    }

    pub fn has_contents(&self, room: RowId) -> bool {
        self.first_in(room, TableId(0)..=TableId(u16::MAX), RowId::default()).is_some()
    }

    fn queue_for(&mut self, table: TableId) -> &mut VecDeque<Work> {
        let has_hook = self.declared.iter().any(|it| it.table == table && it.has_evict_hook);
        &mut self.queues[if has_hook { Fate::Evicted } else { Fate::Deleted } as usize]
    }

    /// Gives a row a turn, in case it is stranded.
    pub fn try_again(&mut self, row: RowId) {
        self.queue_for(row.table()).push_back(Work::Row(row));
    }

    /// Takes the next row that may be stranded, and that would then have this fate.
    pub fn next(&mut self, fate: Fate) -> Option<RowId> {
        let row = match self.queues[fate as usize].pop_front()? {
            Work::Row(row) => row,
            Work::Contents(key, from) => {
                let mut rows = self.contents.from(key, from).take_while(|(found, _)| *found == key);
                let (row, next) = (rows.next().map_or(from, |it| it.1), rows.next());
                self.queues[fate as usize].extend(next.map(|(_, next)| Work::Contents(key, *next)));
                row
            }
        };
        if self.queues[fate as usize].is_empty() {
            self.queues[fate as usize] = VecDeque::new();
        }
        Some(row)
    }

    pub fn put_off(&mut self, row: RowId, until: Timestamp, wall: Timestamp) {
        self.resting.insert((until, row));
        self.rested_at = wall;
    }

    /// Queues up to `most` of the rows whose rests are over. A clock that has been set back ends them all.
    pub fn wake(&mut self, wall: Timestamp, most: usize) {
        if wall < self.rested_at && !self.resting.is_empty() {
            self.outdated.push(std::mem::take(&mut self.resting));
        }
        for _ in 0..most {
            if let Some((_, row)) = self.outdated.last_mut().and_then(BTreeSet::pop_first) {
                self.outdated.pop_if(|rows| rows.is_empty());
                self.try_again(row);
            } else if let Some(&(until, row)) = self.resting.first().filter(|(until, _)| *until <= wall) {
                self.end_rest(row, until);
            } else {
                break;
            }
        }
    }

    /// Undoes a `put_off`.
    pub fn end_rest(&mut self, row: RowId, until: Timestamp) {
        if self.resting.remove(&(until, row)) {
            self.try_again(row);
        }
    }

    pub fn next_deadline(&self, wall: Timestamp) -> Option<Timestamp> {
        if self.queues.iter().any(|queue| !queue.is_empty()) || !self.outdated.is_empty() {
            return Some(Timestamp(0));
        }
        self.resting.first().map(|(until, _)| if wall < self.rested_at { wall } else { *until })
    }
}

impl Index<RoomSquare> {
    /// The rows of one room and table in `area`, and some near it, in no order. It passes over the lines that have none.
    pub fn around(&self, state: &State, key: (RowId, TableId), area: Rect) -> Vec<RowId> {
        let ((mut top, left), (bottom, right)) = (square(state, area.min), square(state, area.max));
        let mut rows = Vec::new();
        while let Some(&((found, (line, _)), _)) = self.from((key, (top, left)), RowId::default()).next()
            && found == key
            && line <= bottom
        {
            rows.extend(self.range((key, (line, left)), (key, (line, right))));
            top = line + 1;
        }
        rows
    }
}
