//! Finds the values in a mirror that lack a migration.
//!
//! A gateway cannot tell that a migration has ended everywhere, so the readers of a migrated table ask this for every
//! frame, for good. The first question makes an index of such values, and later ones bring it up to date from the
//! history. A mirror that nobody asks pays nothing.

use super::{Clue, Event, Kind, Mirror, Room, Spot, TransitKey, key_of};
use crate::work::{Step, Work};
use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use zonedb_model::schema::MinRevision;
use zonedb_model::{Cells, Point, Position, Rect, RowId, TableId};

#[derive(Default)]
pub(super) struct Indexes(RefCell<Vec<Unmigrated>>);

/// The values of one table that are behind one revision.
pub struct Unmigrated {
    table: TableId,
    revision: MinRevision,
    /// The position up to which it has read the history.
    upto: Position,
    /// Those that rows have now, each with the position that wrote it.
    present: BTreeMap<Entry, Position>,
    /// Those that rows have lost, in that order, each with the positions at which it held.
    lost: VecDeque<(Entry, Range<Position>)>,
    /// Those that are in transit at some position of the history.
    transits: VecDeque<TransitKey>,
    /// The changes of the history that are [`Event::is_unreadable`], in order. Each has an entry for its old value and one for
    /// its new value, which is marked `true`.
    unreadable: VecDeque<(Position, Entry, bool)>,
}

/// A value's room, the `y` and `x` of its [`Spot::point`], and its row.
type Entry = (Option<Room>, i32, i32, RowId);

fn entry(id: RowId, cells: &Cells) -> Entry {
    let Point { x, y } = Spot::of(Some(cells)).point();
    (Room::of(Some(cells)), y, x, id)
}

impl Event {
    /// Whether it changes a row that is behind `revision` in another way than by migrating it. No log then has the value that
    /// a subscription is owed. Only a zone that lacks the game does that, or one that deletes a row whose migration fails.
    pub fn is_unreadable(&self, revision: MinRevision) -> bool {
        let mark = |cells: &Cells| cells.view().mark(revision.carrier());
        let is_behind = |cells: &Cells| !revision.admits(cells.view());
        match (self.kind, self.old(), &self.new) {
            (Kind::Emit | Kind::Arrive { .. }, ..) => false,
            (_, Some(old), Some(new)) => is_behind(old) && mark(old) == mark(new) && !self.changed.is_empty(),
            (_, old, new) => old.or(new.as_ref()).is_some_and(is_behind),
        }
    }
}

impl Mirror {
    /// Whether an unreadable change at these positions has a wanted value. `wanted` is given its row, its [`Spot::point`] and room, and
    /// whether it is the new one. This goes by what the last call of [`Mirror::unmigrated`] has found.
    #[inline]
    pub fn has_unreadable(
        &self,
        (table, revision): (TableId, MinRevision),
        positions: impl FnOnce() -> RangeInclusive<Position>,
        mut wanted: impl FnMut(RowId, (Point, Option<Room>), bool) -> bool,
    ) -> bool {
        let all = self.unmigrated.0.borrow();
        let index =
            all.iter().find(|it| !it.unreadable.is_empty() && (it.table, it.revision) == (table, revision));
        index.is_some_and(|index| {
            let positions = positions();
            let changes = index.unreadable.iter().rev().take_while(|(at, ..)| at >= positions.start());
            let mut changes = changes.filter(|(at, ..)| at <= positions.end());
            changes.any(|&(_, (room, y, x, id), is_new)| wanted(id, (Point { x, y }, room), is_new))
        })
    }

    /// `None` if no value of the table has been behind `revision` at `position` or since.
    pub fn unmigrated(
        &self,
        (table, revision): (TableId, MinRevision),
        position: Position,
        work: &Work,
    ) -> Option<RefMut<'_, Unmigrated>> {
        let mut all = self.unmigrated.0.borrow_mut();
        all.retain(|index| index.upto >= self.history.oldest());
        let known = all.iter().position(|index| (index.table, index.revision) == (table, revision));
        let place = known.unwrap_or_else(|| {
            all.push(Unmigrated::new(self, table, revision, work));
            all.len() - 1
        });
        let mut index = RefMut::map(all, |all| &mut all[place]);
        index.catch_up(self, work);
        let has_lost = index.lost.back().is_some_and(|(_, held)| held.end > position);
        (has_lost || !index.present.is_empty() || !index.transits.is_empty()).then_some(index)
    }
}

impl Unmigrated {
    /// It has the values that are older than the history, and has yet to read that.
    fn new(mirror: &Mirror, table: TableId, revision: MinRevision, work: &Work) -> Self {
        work.add(Step::Change, mirror.rows.len() + mirror.departed.len() + mirror.released.len());
        let upto = mirror.history.oldest();
        let is_behind = |id: RowId, cells: &Cells| id.table() == table && !revision.admits(cells.view());
        let rows = mirror.rows.iter().filter(|(id, row)| row.since <= upto && is_behind(**id, &row.cells));
        let transits = mirror.transits_at(upto, work).filter(|it| is_behind(it.row.id, &it.row.cells));
        Self {
            table,
            revision,
            upto,
            present: rows.map(|(id, row)| (entry(*id, &row.cells), row.since)).collect(),
            lost: VecDeque::new(),
            unreadable: VecDeque::new(),
            transits: transits.map(key_of).collect(),
        }
    }

    fn catch_up(&mut self, mirror: &Mirror, work: &Work) {
        let (mut hits, revision) = (mirror.history.hits(self.upto, mirror.head()), self.revision);
        while let Some(mark) = hits.next(&Clue::Table(self.table), work) {
            if mark.id.table() != self.table {
                continue;
            }
            let (id, event) = (mark.id, hits.event());
            if event.is_unreadable(revision) {
                let values = [event.old(), event.new.as_ref()].into_iter().zip([false, true]);
                let entries =
                    values.filter_map(|(it, is_new)| Some((event.at.position, entry(id, it?), is_new)));
                self.unreadable.extend(entries);
            }
            if let Some(old) = event.old.as_ref().filter(|old| !revision.admits(old.cells.view())) {
                self.present.remove(&entry(id, &old.cells));
                self.lost.push_back((entry(id, &old.cells), old.since..event.at.position));
            }
            match (event.new.as_ref().filter(|new| !revision.admits(new.view())), event.kind) {
                (None, _) | (_, Kind::Emit) => {}
                (_, Kind::Depart { to, seq }) => self.transits.push_back((id, to, seq)),
                (Some(new), _) => _ = self.present.insert(entry(id, new), event.at.position),
            }
        }
        self.upto = mirror.head();
        let is_kept =
            |key: &TransitKey| mirror.departed.contains_key(key) || mirror.release_numbers.contains_key(key);
        while self.transits.pop_front_if(|key| !is_kept(key)).is_some() {}
        while self.lost.pop_front_if(|(_, held)| held.end <= mirror.history.oldest()).is_some() {}
        while self.unreadable.pop_front_if(|(at, ..)| *at <= mirror.history.oldest()).is_some() {}
    }

    /// Whether a row that the shard held at `position` had such a value, at a wanted [`Spot::point`]. No point outside
    /// `bounds` of this room may be wanted, though one on their far edges may.
    pub fn has_at(
        &self,
        position: Position,
        (bounds, room): (Rect, Option<Room>),
        wanted: impl Fn(RowId, (Point, Option<Room>)) -> bool,
        work: &Work,
    ) -> bool {
        let Rect { min, max } = bounds;
        let band = self.present.range((room, min.y, min.x, RowId::default())..);
        let present = band.take_while(|((other, y, x, _), _)| (*other, *y, *x) <= (room, max.y, max.x));
        let lost = self.lost.iter().rev().take_while(|(_, held)| held.end > position);
        present.chain(lost.map(|(entry, held)| (entry, &held.start))).any(|(&(room, y, x, id), since)| {
            work.add(Step::Point, 2);
            *since <= position && wanted(id, (Point { x, y }, room))
        })
    }
}
