//! The overwritten values that had lasted long, by where they were and for how long.
//!
//! A read at an old position wants the values that were written by then and overwritten afterwards. Where rows change at
//! different paces, those are spread over all the history up to the head. A pass over that would cost a client more the
//! further behind it is, so a crowd that had once fallen behind would never catch up (edges-483).
//!
//! So each list has the values of one table and one part of the zone that lasted about equally long, in the order in
//! which they were lost. Those that a read wants are next to each other, with a few of each row's later values among them.

use super::Room;
use super::history::Spot;
use super::index::Stripes;
use super::reel::Reel;
use std::ops::Range;
use zonedb_model::{FastMap, Position, Rect, RowId, TableId};

/// A zone has this many parts along each side. Owners and rooms are spread over as many further parts as that makes.
const SIDE: usize = 8;
/// Each list of a part takes lifetimes up to `1 << CLASS_BITS` times as long as the one before.
const CLASS_BITS: u32 = 2;
/// A run has a value for each bit of a word at most.
const RUN_MAX: usize = u64::BITS as usize;

/// A value that has been overwritten.
#[derive(Clone, Copy)]
pub struct Loss {
    pub id: RowId,
    pub spot: Spot,
    /// The position that wrote it.
    pub since: Position,
    /// The number of the event that overwrote it, counted from the history's beginning.
    pub event: usize,
}

/// Which values a read wants.
#[derive(Clone, Copy)]
pub enum Whose {
    In(Rect),
    OwnedBy(RowId),
    Room(Room),
}

struct List {
    /// None of its values lasted for more positions than this.
    longest: u64,
    losses: Reel<Loss, RUN_MAX>,
}

pub struct Lifetimes {
    stripes: Stripes,
    parts: FastMap<(TableId, usize), Vec<List>>,
    /// The first event that was not trimmed when the lists last were.
    trimmed: usize,
}

impl Lifetimes {
    pub fn new(zone: Rect) -> Self {
        Self { stripes: Stripes::new(zone, SIDE), parts: FastMap::default(), trimmed: 0 }
    }

    /// Notes a value that has lasted for `lifetime` positions, and the room that it was in.
    pub fn add(&mut self, loss: Loss, room: Option<Room>, lifetime: u64) {
        let spot = room.map_or(loss.spot, Room::in_indexes);
        let part = match spot.point() {
            point if point.y < 0 => part_of_owner(spot),
            point => self.stripes.of(point).1 * SIDE + self.stripes.of(point).0,
        };
        let longest = 1 << lifetime.next_power_of_two().ilog2().next_multiple_of(CLASS_BITS);
        let lists = self.parts.entry((loss.id.table(), part)).or_default();
        let index = lists.iter().position(|list| list.longest == longest).unwrap_or_else(|| {
            lists.push(List { longest, losses: Reel::new() });
            lists.len() - 1
        });
        lists[index].losses.push_back(loss);
    }

    /// No read will want the events before `first`. They are dropped once there are enough to be worth a look at each list.
    pub fn trim(&mut self, first: usize) {
        if first - self.trimmed < SIDE * self.parts.len() {
            return;
        }
        self.trimmed = first;
        self.parts.retain(|_, lists| {
            lists.retain_mut(|List { losses, .. }| {
                losses.drop_front(losses.partition_point(|loss| loss.event < first));
                losses.len() > 0
            });
            !lists.is_empty()
        });
    }

    /// Runs of values, among which are all that a read wants. `events` gives the numbers of the events that may have
    /// overwritten such a value, if it lasted for no more than so many positions.
    #[inline]
    pub fn candidates(
        &self,
        table: TableId,
        whose: Whose,
        events: impl Fn(u64) -> Range<usize>,
    ) -> impl Iterator<Item = &[Loss]> {
        let only = |part: usize| (0..=0, part..=part);
        let (rows, columns) = match whose {
            Whose::In(area) => {
                let ((left, top), (right, bottom)) = (self.stripes.of(area.min), self.stripes.of(area.max));
                (top..=bottom, left..=right)
            }
            Whose::OwnedBy(owner) => only(part_of_owner(Spot::with(owner))),
            Whose::Room(room) => only(part_of_owner(room.in_indexes())),
        };
        let parts = rows.flat_map(move |row| columns.clone().map(move |column| row * SIDE + column));
        let lists = parts.filter_map(move |part| self.parts.get(&(table, part))).flatten();
        lists.flat_map(move |List { longest, losses }| {
            let Range { start, end } = events(*longest);
            let first =
                if start < end { losses.partition_point(|loss| loss.event < start) } else { losses.len() };
            let runs = losses.runs(first..losses.len()).take_while(move |run| run[0].event < end);
            runs.map(move |run| &run[..run.partition_point(|loss| loss.event < end)])
        })
    }
}

fn part_of_owner(owner: Spot) -> usize {
    SIDE * SIDE + (owner.hash() >> 32) as usize % (SIDE * SIDE)
}
