//! An index over a history: for each 64 marks, a word for each table, stripe of the zone, and share of the keys
//! and of the owners.
//!
//! A few ANDs then say which of the 64 may concern a stream. Hits come in log order and only once, which
//! lists for each cell would not give, and trimming is dropping whole blocks. A block also has its marks' points side by
//! side, so that a view can test them eight at a time.

use super::verdicts::Verdicts;
use super::{Mark, Room, Spot};
use crate::ring::{Points, Sieve, Sifted, bits};
use fearless_simd::Simd;
use zonedb_model::{Point, Rect, RowId, Stamp, TableId, prefetch};

pub const BLOCK: usize = 64;
const STRIPES: usize = 32;
/// Tables share words beyond this many.
const TABLES: usize = 8;
const OWNER_SHARES: usize = 16;

/// What the marks that a stream wants have in common.
#[derive(Clone, Copy)]
pub enum Clue<'a> {
    Row(RowId),
    Rows(&'a [RowId]),
    /// They are of this row, or come from it or go to it as their owner.
    Anchor(RowId),
    Table(TableId),
    Tables(&'a [TableId]),
    /// They come from this area or go to it.
    Area(&'a [TableId], Rect),
    /// They come from within the outer circle of one of these rings, or go there. The first is *the clue's ring*.
    Near(&'a [TableId], &'a [Sieve]),
    /// The same in one room.
    InRoom(&'a [TableId], &'a [Sieve], Room),
    /// They come from one of these rooms or from this area of the open world, or go there.
    Across(&'a [TableId], [Option<Room>; 2], Rect),
    /// They come from this owner or go to it.
    Owned(&'a [TableId], RowId),
}

impl Clue<'_> {
    #[inline(always)]
    pub fn has_ring(&self) -> bool {
        matches!(self, Self::Near(..) | Self::InRoom(..))
    }
}

/// The changes that a group wants: those of some owners' rows, all that begin or end in `area`, and some tables' in `far_area`.
#[derive(Clone, Copy, Default)]
pub struct Watch {
    pub area: Rect,
    /// The room that `area` is in.
    pub room: Option<Room>,
    pub far_area: Rect,
    /// A bit for each word of tables.
    pub far_tables: u8,
    /// By an owner's first share, a bit for its second. Each crossing has two changes for each row that the player owns.
    pub owners: [u16; OWNER_SHARES],
    /// A bit for each first share that has any.
    pub first_shares: u16,
}

impl Watch {
    #[inline]
    pub fn add_owner(&mut self, owner: RowId) {
        let [first, second] = shares_of_owner(Spot::with(owner));
        self.owners[first] |= 1 << second;
        self.first_shares |= 1 << first;
    }

    /// Whether a place may be with one of its owners.
    #[inline(always)]
    pub fn has_owner(&self, spot: Spot) -> bool {
        spot.is_owner() && {
            let [first, second] = shares_of_owner(spot);
            self.owners[first] >> second & 1 == 1
        }
    }

    /// Whether either of its areas overlaps a zone.
    #[inline(always)]
    pub fn reaches(&self, zone: Rect) -> bool {
        let overlaps = |Rect { min, max }: Rect| {
            (min.x < zone.max.x) & (zone.min.x < max.x) & (min.y < zone.max.y) & (zone.min.y < max.y)
        };
        overlaps(self.area) || self.far_tables != 0 && overlaps(self.far_area)
    }

    pub fn add_far(&mut self, area: Rect, tables: &[TableId]) {
        let bits = tables.iter().fold(0, |all, table| all | 1 << (usize::from(table.0) % TABLES));
        self.join_far(&Self { far_area: area, far_tables: bits, ..*self });
    }

    /// Takes in all that the other watches beside its `area`.
    pub fn join_far(&mut self, other: &Self) {
        self.owners.iter_mut().zip(other.owners).for_each(|(own, other)| *own |= other);
        self.first_shares |= other.first_shares;
        if other.far_tables != 0 {
            self.far_area =
                if self.far_tables == 0 { other.far_area } else { self.far_area.joined(other.far_area) };
            self.far_tables |= other.far_tables;
        }
    }
}

#[repr(C)]
pub struct Block {
    tables: [u64; TABLES],
    /// The marks that both come from a position of the open world and go to one.
    pub placed: u64,
    /// The others that come from a position and go to one, which begin or end in a room.
    pub walled: u64,
    /// Those that come from an owner or go to one.
    pub owned: u64,
    /// Those that come from a position in another zone, or go to one.
    pub abroad: u64,
    /// Those that are the only change of their transaction.
    pub lone: u64,
    /// The updates that leave their rows where they are.
    pub in_place: u64,
    /// Which marks may concern a projection.
    pub verdicts: Verdicts,
    columns: [u64; STRIPES],
    rows: [u64; STRIPES],
    /// By each of a key's two hashes, so that a mark of another row is a candidate once in 1,024 times.
    keys: [[u64; STRIPES]; 2],
    /// Likewise by each of two hashes of an owner or a room.
    owners: [[u64; OWNER_SHARES]; 2],
    /// Where the marks' rows came from, and where they went.
    points: [[Points; 2]; BLOCK / Points::COUNT],
    pub stamps: [Stamp; BLOCK],
    pub marks: [Mark; BLOCK],
}

/// The column and the row of a rectangle's first corner, and those of its last.
pub type Corners = [(usize, usize); 2];

/// Cuts a zone into stripes. A point outside it counts as being on its edge.
#[derive(Clone, Copy)]
pub struct Stripes {
    zone: Rect,
    /// Stripes to the millimetre, in 32.32 fixed point.
    scale: u64,
    count: usize,
}

impl Stripes {
    pub fn new(zone: Rect, count: usize) -> Self {
        Self { zone, scale: ((count as u64) << 32) / (zone.max.x - zone.min.x) as u64, count }
    }

    pub fn for_blocks(zone: Rect) -> Self {
        Self::new(zone, STRIPES)
    }

    pub fn area(&self) -> Rect {
        self.zone
    }

    pub fn with_count(self, count: usize) -> Self {
        Self::new(self.zone, count)
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.count
    }

    /// How many stripes make up this length.
    pub fn across(&self, millimetres: i32) -> f64 {
        f64::from(millimetres) * self.count as f64 / f64::from(self.zone.max.x - self.zone.min.x)
    }

    /// A point's column and row.
    #[inline]
    pub fn of(&self, point: Point) -> (usize, usize) {
        let Rect { min, max } = self.zone;
        let along = |at: i32, min: i32, max: i32| {
            (((at.min(max - 1).max(min) - min) as u64 * self.scale) >> 32) as usize
        };
        (along(point.x, min.x, max.x), along(point.y, min.y, max.y))
    }
}

impl Block {
    #[inline]
    pub fn new() -> Self {
        let (tables, placed, lone, verdicts, columns, rows, keys, owners, points) = Default::default();
        let (stamps, marks) = ([Stamp(0); BLOCK], [Mark::BLANK; BLOCK]);
        Self {
            tables,
            placed,
            walled: 0,
            owned: 0,
            abroad: 0,
            lone,
            in_place: 0,
            verdicts,
            columns,
            rows,
            keys,
            owners,
            points,
            stamps,
            marks,
        }
    }

    #[inline]
    pub fn add(&mut self, index: usize, mark: &Mark, stripes: &Stripes) {
        (self.marks[index], self.stamps[index]) = (*mark, mark.stamp);
        let [from, to] = &mut self.points[index / Points::COUNT];
        from.set(index % Points::COUNT, mark.from.point());
        to.set(index % Points::COUNT, mark.to.point());
        self.placed |= u64::from(mark.from.is_outdoors() & mark.to.is_outdoors()) << index;
        self.tables[usize::from(mark.id.table().0) % TABLES] |= 1 << index;
        let [first, second] = shares(mark.id);
        self.keys[0][first] |= 1 << index;
        self.keys[1][second] |= 1 << index;
        for spot in [mark.from, mark.to] {
            if spot.is_outdoors() {
                let (column, row) = stripes.of(spot.point());
                self.columns[column] |= 1 << index;
                self.rows[row] |= 1 << index;
                self.abroad |= u64::from(!spot.is_in(stripes.zone)) << index;
            } else if !spot.is_in_room() {
                self.add_owner(index, spot);
                self.owned |= u64::from(spot.is_owner()) << index;
            }
        }
    }

    /// Call it after `add` for a mark that begins or ends in a room.
    #[inline(never)]
    pub fn add_rooms(&mut self, index: usize, rooms: [Option<Room>; 2]) {
        let Mark { from, to, .. } = self.marks[index];
        self.walled |= u64::from((from.point().y | to.point().y) >= 0) << index;
        rooms.into_iter().flatten().for_each(|room| self.add_owner(index, room.in_indexes()));
    }

    #[inline(always)]
    fn add_owner(&mut self, index: usize, owner: Spot) {
        let [first, second] = shares_of_owner(owner);
        self.owners[0][first] |= 1 << index;
        self.owners[1][second] |= 1 << index;
    }

    /// A bit for each mark that may begin or end in a room.
    #[inline(always)]
    pub fn of_room(&self, room: Room) -> u64 {
        let [first, second] = shares_of_owner(room.in_indexes());
        self.owners[0][first] & self.owners[1][second]
    }

    /// A bit for each mark that may come from one of a watch's owners, or go to one.
    #[inline(never)]
    pub fn of_owners(&self, watch: &Watch) -> u64 {
        let [firsts, seconds] = &self.owners;
        let shares = bits(watch.first_shares.into()).map(|it| (&firsts[it], watch.owners[it]));
        let shares = shares.filter(|(marks, _)| **marks & self.owned != 0);
        let of_share =
            |(marks, share): (&u64, u16)| bits(share.into()).fold(0, |all, it| all | marks & seconds[it]);
        shares.map(of_share).fold(0, |all, marks| all | marks) & self.owned
    }

    /// A bit for each mark that may fit the clue.
    #[inline(always)]
    pub fn candidates(&self, clue: &Clue, stripes: &Stripes) -> u64 {
        let of = |tables: &[TableId]| self.of_tables(tables);
        let of_row = |row| {
            let [first, second] = shares(row);
            self.keys[0][first] & self.keys[1][second]
        };
        let of_owner = |owner| {
            let [first, second] = shares_of_owner(Spot::with(owner));
            self.owners[0][first] & self.owners[1][second]
        };
        match *clue {
            Clue::Row(row) => of_row(row),
            Clue::Rows(rows) => rows.iter().fold(0, |all, row| all | of_row(*row)),
            Clue::Owned(tables, owner) => of(tables) & of_owner(owner),
            Clue::Anchor(row) => of_row(row) | of_owner(row),
            Clue::Table(table) => of(&[table]),
            Clue::Tables(tables) | Clue::Near(tables, _) => of(tables),
            Clue::InRoom(tables, _, room) => of(tables) & self.of_room(room),
            Clue::Across(tables, rooms, area) => {
                let outside = self.between([stripes.of(area.min), stripes.of(area.max)]);
                of(tables) & rooms.into_iter().flatten().fold(outside, |all, room| all | self.of_room(room))
            }
            Clue::Area(tables, area) => {
                of(tables) & self.between([stripes.of(area.min), stripes.of(area.max)])
            }
        }
    }

    /// A bit for each mark that may begin or end in the stripes from one corner to another.
    #[inline(always)]
    pub fn between(&self, [(left, top), (right, bottom)]: Corners) -> u64 {
        let any = |words: &[u64]| words.iter().fold(0, |all, word| all | word);
        any(&self.columns[left..=right]) & any(&self.rows[top..=bottom])
    }

    #[inline(always)]
    pub fn prefetch_stripes(&self, corners: Corners) {
        prefetch(&self.tables[0]);
        prefetch(&self.lone);
        for (column, row) in corners {
            prefetch(&self.columns[column]);
            prefetch(&self.rows[row]);
        }
    }

    /// Announces a look at all the stripes from one corner to another, and at its owners.
    #[inline(always)]
    pub fn prefetch_index(&self, [(left, top), (right, bottom)]: Corners) {
        prefetch(&self.owned);
        prefetch(&self.columns[left..=right]);
        prefetch(&self.rows[top..=bottom]);
        prefetch(&self.owners);
    }

    #[inline(always)]
    pub fn prefetch_points(&self, corners: Corners) {
        bits(self.between(corners))
            .take(Points::COUNT)
            .for_each(|index| prefetch(&self.points[index / Points::COUNT]));
    }

    /// A bit for each mark that may be of a watch's far tables.
    #[inline(always)]
    pub fn of_table_bits(&self, tables: u8) -> u64 {
        bits(tables.into()).fold(0, |all, word| all | self.tables[word])
    }

    #[inline(always)]
    fn of_tables(&self, tables: &[TableId]) -> u64 {
        // The compiler would vectorise a plain fold, which takes longer for the few tables that a query has.
        tables
            .iter()
            .try_fold(0, |all, table| {
                Some(all | self.tables[usize::from(table.0) % TABLES]).filter(|all| *all != u64::MAX)
            })
            .unwrap_or(u64::MAX)
    }

    /// Which of the `wanted` marks of some tables are near any of the rings, and which are inside the first.
    #[inline(always)]
    pub fn sift(&self, simd: impl Simd, tables: &[TableId], wanted: u64, sieves: &[Sieve]) -> Sifted {
        let Sifted { inside, near } = self.sift_points(simd, tables, wanted, sieves);
        // A place that is no position reads as a point, which may seem to be inside a ring.
        Sifted { inside: inside & self.placed, near }
    }

    /// The same, whatever places the points stand for.
    #[inline(always)]
    pub fn sift_points(&self, simd: impl Simd, tables: &[TableId], wanted: u64, sieves: &[Sieve]) -> Sifted {
        let wanted = wanted & self.of_tables(tables);
        let (mut inside, mut near) = (0, 0);
        for sieve in sieves.iter().rev() {
            let sifted = sieve.sift_moves(simd, &self.points, wanted);
            (inside, near) = (sifted.inside, near | sifted.near);
        }
        Sifted { inside, near: near & wanted }
    }
}

#[inline]
fn shares(row: RowId) -> [usize; 2] {
    let hash = (row.key().0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54) as usize;
    [hash / STRIPES, hash % STRIPES]
}

#[inline]
fn shares_of_owner(owner: Spot) -> [usize; 2] {
    let hash = (owner.hash() >> 56) as usize;
    [hash / OWNER_SHARES, hash % OWNER_SHARES]
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::Key;

    #[test]
    fn following_one_row_of_a_busy_zone_looks_at_few_changes_of_other_rows() {
        let zone = Rect { min: Point { x: 0, y: 0 }, max: Point { x: 1000, y: 1000 } };
        let (stripes, row) =
            (Stripes::for_blocks(zone), |key: usize| RowId::new(TableId(0), Key(key as u64)));
        let mut blocks: Vec<_> = (0..64).map(|_| Block::new()).collect();
        for key in 0..64 * BLOCK {
            let mark = Mark { id: row(key), from: Spot::of(None), to: Spot::of(None), ..Mark::BLANK };
            blocks[key / BLOCK].add(key % BLOCK, &mark, &stripes);
        }
        for key in 0..64 * BLOCK {
            let hits = |block: &Block| block.candidates(&Clue::Row(row(key)), &stripes);
            assert_eq!(hits(&blocks[key / BLOCK]) >> (key % BLOCK) & 1, 1);
            assert!(blocks.iter().map(|block| hits(block).count_ones()).sum::<u32>() <= 8);
        }
    }
}
