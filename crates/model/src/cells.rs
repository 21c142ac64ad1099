//! Some columns with their values: a whole row, the part that an update changed, or a call's arguments.
//!
//! The packed form is a varint with a bit for each column present, and then those values in order.
//! Rows are kept, logged and sent in this one form, so passing a row on is a copy and no more.

use crate::codec::{Malformed, put_varint, read_wide_varint, take_varint};
use crate::value::{IN_ROOM, MARKED, POINT, take_packed};
use crate::{ColumnId, Location, Place, Point, RowId, Value};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;
use std::ops::{BitAnd, BitOr, Not};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ColumnSet(pub u64);

impl ColumnSet {
    pub const ALL: Self = Self(u64::MAX);
    pub const NONE: Self = Self(0);

    #[inline]
    pub fn of(column: ColumnId) -> Self {
        Self(1 << column.0)
    }

    #[inline]
    pub fn contains(self, column: ColumnId) -> bool {
        !(self & Self::of(column)).is_empty()
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[inline]
    pub fn iter(mut self) -> impl Iterator<Item = ColumnId> {
        std::iter::from_fn(move || {
            let column = (!self.is_empty()).then(|| ColumnId(self.0.trailing_zeros() as u8))?;
            self.0 &= self.0 - 1;
            Some(column)
        })
    }
}

impl FromIterator<ColumnId> for ColumnSet {
    fn from_iter<I: IntoIterator<Item = ColumnId>>(columns: I) -> Self {
        columns.into_iter().fold(Self::NONE, |set, column| set | Self::of(column))
    }
}

impl BitAnd for ColumnSet {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for ColumnSet {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Not for ColumnSet {
    type Output = Self;

    #[inline]
    fn not(self) -> Self {
        Self(!self.0)
    }
}

/// Packed cells that are known to be well formed, borrowed.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CellsRef<'a>(&'a [u8]);

const CHECKED: &str = "cells are checked when they are made";

impl<'a> CellsRef<'a> {
    /// Checks and takes cells off the front of `bytes`.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let start = *bytes;
        for _ in ColumnSet(take_varint(bytes)?).iter() {
            take_packed(bytes)?;
        }
        Ok(Self(&start[..start.len() - bytes.len()]))
    }

    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn columns(self) -> ColumnSet {
        ColumnSet(take_varint(&mut { self.0 }).expect(CHECKED))
    }

    /// Each column with its value, still packed.
    #[inline]
    pub fn packed(self) -> impl Iterator<Item = (ColumnId, &'a [u8])> {
        let mut rest = self.0;
        let columns = ColumnSet(take_varint(&mut rest).expect(CHECKED));
        columns.iter().map(move |column| (column, take_packed(&mut rest).expect(CHECKED)))
    }

    pub fn iter(self) -> impl Iterator<Item = (ColumnId, Value)> {
        self.packed().map(|(column, mut packed)| (column, Value::unpack(&mut packed).expect(CHECKED)))
    }

    /// `None` if the column is absent. In a row, that stands for the column's default.
    #[inline]
    pub fn get(self, column: ColumnId) -> Option<Value> {
        let (_, mut packed) = self.packed().find(|(other, _)| *other == column)?;
        Some(Value::unpack(&mut packed).expect(CHECKED))
    }

    /// Each column whose value has a mark before it, with that mark. See [`crate::schema::Evolution`].
    pub fn marks(self) -> impl Iterator<Item = (ColumnId, usize)> {
        self.packed().filter_map(|(column, packed)| {
            Some((column, take_varint(&mut packed.strip_prefix(&[MARKED])?).expect(CHECKED) as usize))
        })
    }

    /// The mark in this column, or 0 if there is none.
    pub fn mark(self, carrier: ColumnId) -> usize {
        self.marks().find(|(column, _)| *column == carrier).map_or(0, |(_, mark)| mark)
    }

    /// Where a row with these cells is.
    #[inline]
    pub fn place(self) -> Place {
        self.point().map_or_else(|| self.place_without_point(), Place::At)
    }

    fn place_without_point(self) -> Place {
        if let Some((room, point, _)) = self.in_room() {
            return Place::In(room, point);
        }
        match self.get(ColumnId::PLACE) {
            Some(Value::Row(owner)) => Place::With(owner),
            Some(Value::InRoom(room, point)) => Place::In(room, point),
            _ => Place::Home,
        }
    }

    /// The place, if that is a point of the open world or of a room.
    #[inline(always)]
    pub fn location(self) -> Option<Location> {
        let in_room = || self.in_room().map(|(room, point, _)| Location { room: Some(room), point });
        self.point().map(Location::from).or_else(in_room)
    }

    /// A place in a room, and where its coordinates begin.
    fn in_room(self) -> Option<(RowId, Point, usize)> {
        let mut rest = self.0;
        let has_place = ColumnSet(take_varint(&mut rest).ok()?).contains(ColumnId::PLACE);
        rest = rest.strip_prefix(&[IN_ROOM]).filter(|_| has_place)?;
        let (room, length) = read_wide_varint(rest.first_chunk()?)?;
        let xy = u64::from_le_bytes(*rest.get(length..)?.first_chunk()?);
        Some((room.into(), Point { x: xy as i32, y: (xy >> 32) as i32 }, self.0.len() - rest.len() + length))
    }

    /// The place, if that is a point of the open world.
    #[inline(always)]
    pub fn point(self) -> Option<Point> {
        let xy = u64::from_le_bytes(*self.0.get(self.point_offset()?..)?.first_chunk()?);
        Some(Point { x: xy as i32, y: (xy >> 32) as i32 })
    }

    /// Where the coordinates of such a point begin.
    #[inline(always)]
    fn point_offset(self) -> Option<usize> {
        let mut rest = self.0;
        let has_place = ColumnSet(take_varint(&mut rest).ok()?).contains(ColumnId::PLACE);
        (has_place && rest.first() == Some(&POINT)).then(|| self.0.len() - rest.len() + 1)
    }

    /// Appends the packed form of just these columns.
    #[inline]
    pub fn pack_only(self, wanted: ColumnSet, out: &mut Vec<u8>) {
        let columns = self.columns();
        if columns & wanted == columns {
            return out.extend_from_slice(self.0);
        }
        put_varint((columns & wanted).0, out);
        let kept = self.packed().filter(|(column, _)| wanted.contains(*column));
        kept.take((columns & wanted).0.count_ones() as usize)
            .for_each(|(_, value)| out.extend_from_slice(value));
    }

    pub fn only(self, wanted: ColumnSet) -> Cells {
        Cells::build(|out| self.pack_only(wanted, out))
    }

    /// These cells without the columns `removed`, and with `patch` laid over them.
    pub fn replace(self, removed: ColumnSet, patch: CellsRef) -> Cells {
        Cells::build(|out| self.pack_replaced(removed, patch, out))
    }

    fn pack_replaced(self, removed: ColumnSet, patch: CellsRef, out: &mut Vec<u8>) {
        let patched = patch.columns();
        let kept = self.columns() & !removed & !patched;
        let mut old = self.packed().filter(|(column, _)| kept.contains(*column));
        let mut new = patch.packed();
        put_varint((kept | patched).0, out);
        for column in (kept | patched).iter() {
            let next = if patched.contains(column) { new.next() } else { old.next() };
            out.extend_from_slice(next.expect(CHECKED).1);
        }
    }

    pub fn patch(self, patch: CellsRef) -> Cells {
        self.replace(ColumnSet::NONE, patch)
    }

    /// The columns that only one of the two has, or that they have with different values.
    pub fn differences(self, other: CellsRef) -> ColumnSet {
        let both = self.columns() & other.columns();
        let mine = self.packed().filter(|(column, _)| both.contains(*column));
        let theirs = other.packed().filter(|(column, _)| both.contains(*column));
        let unequal = mine.zip(theirs).filter(|(mine, theirs)| mine != theirs);
        unequal.fold((self.columns() | other.columns()) & !both, |set, ((column, _), _)| {
            set | ColumnSet::of(column)
        })
    }

    pub fn to_cells(self) -> Cells {
        Cells::of(self.0)
    }
}

impl fmt::Debug for CellsRef<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter().map(|(column, value)| (column.0, value))).finish()
    }
}

thread_local!(static SCRATCH: std::cell::RefCell<Vec<u8>> = const { std::cell::RefCell::new(Vec::new()) });

/// Packed cells up to this size take no allocation. Most calls' arguments and most updates are this small.
const INLINE_BYTES: usize = 22;

/// Packed cells that are known to be well formed. A clone shares the bytes, unless they are few.
#[derive(Clone)]
pub struct Cells(Storage);

#[derive(Clone)]
enum Storage {
    Inline { length: u8, bytes: [u8; INLINE_BYTES] },
    Shared(Arc<[u8]>),
}

impl Cells {
    #[inline]
    fn of(packed: &[u8]) -> Self {
        let mut bytes = [0; INLINE_BYTES];
        let Some(used) = bytes.get_mut(..packed.len()) else { return Self(Storage::Shared(packed.into())) };
        used.copy_from_slice(packed);
        Self(Storage::Inline { length: packed.len() as u8, bytes })
    }

    /// The columns may come in any order, but each only once.
    pub fn new(values: impl IntoIterator<Item = (ColumnId, Value)>) -> Self {
        Self::from_slice(&mut smallvec::SmallVec::<[_; 8]>::from_iter(values))
    }

    /// The same, for values that are gathered already. It sorts them.
    pub fn from_slice(values: &mut [(ColumnId, Value)]) -> Self {
        values.sort_unstable_by_key(|(column, _)| *column);
        let columns = values.iter().fold(ColumnSet::NONE, |set, (column, _)| set | ColumnSet::of(*column));
        assert_eq!(columns.0.count_ones() as usize, values.len(), "a column was given twice");
        Self::build(|out| {
            put_varint(columns.0, out);
            values.iter().for_each(|(_, value)| value.pack(out));
        })
    }

    /// One column, with a mark before its value.
    pub(crate) fn of_marked(column: ColumnId, mark: usize, value: &Value) -> Self {
        Self::build(|out| {
            put_varint(ColumnSet::of(column).0, out);
            out.push(MARKED);
            put_varint(mark as u64, out);
            value.pack(out);
        })
    }

    /// Arguments: the first value is column 0, and so on.
    pub fn numbered(values: impl IntoIterator<Item = Value>) -> Self {
        Self::new((0..).map(ColumnId).zip(values))
    }

    #[inline]
    pub fn view(&self) -> CellsRef<'_> {
        CellsRef(match &self.0 {
            Storage::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Storage::Shared(bytes) => bytes,
        })
    }

    #[inline]
    pub fn get(&self, column: ColumnId) -> Option<Value> {
        self.view().get(column)
    }

    #[inline]
    pub fn place(&self) -> Place {
        self.view().place()
    }

    /// The same as `CellsRef::replace`, in the same memory if nobody shares it and the size is unchanged.
    pub fn replace(&mut self, removed: ColumnSet, patch: CellsRef) {
        SCRATCH.with_borrow_mut(|bytes| {
            bytes.clear();
            self.view().pack_replaced(removed, patch, bytes);
            let own = if let Storage::Shared(shared) = &mut self.0 { Arc::get_mut(shared) } else { None };
            match own {
                Some(own) if own.len() == bytes.len() => own.copy_from_slice(bytes),
                _ => *self = Self::of(bytes),
            }
        });
    }

    /// Replaces a place that is a point, in the same memory if nobody shares it.
    pub fn set_point(&mut self, point: Point) {
        let offset = self.view().point_offset().expect("the place is a point");
        match &mut self.0 {
            Storage::Inline { bytes, .. } => put_point(point, &mut bytes[offset..]),
            Storage::Shared(bytes) => put_point(point, &mut Arc::make_mut(bytes)[offset..]),
        }
    }

    fn build(write: impl FnOnce(&mut Vec<u8>)) -> Self {
        SCRATCH.with_borrow_mut(|bytes| {
            bytes.clear();
            write(bytes);
            Self::of(bytes)
        })
    }
}

impl PartialEq for Cells {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.view() == other.view()
    }
}

impl Eq for Cells {}

impl std::hash::Hash for Cells {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.view().hash(state);
    }
}

impl Default for Cells {
    fn default() -> Self {
        // No column is present.
        Self::of(&[0])
    }
}

impl fmt::Debug for Cells {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.view().fmt(f)
    }
}

/// Packed cells that can be changed in place. Those of a small row need no allocation.
#[derive(Clone, PartialEq, Eq)]
pub struct CellsBuf(smallvec::SmallVec<[u8; 48]>);

impl CellsBuf {
    #[inline]
    pub fn view(&self) -> CellsRef<'_> {
        CellsRef(&self.0)
    }

    /// Cells that have only a place.
    #[inline(always)]
    pub fn of_location(Location { room, point }: Location) -> Self {
        if let Some(room) = room {
            return Cells::new([(ColumnId::PLACE, Value::InRoom(room, point))]).view().into();
        }
        let mut bytes = [0; 48];
        bytes[..2].copy_from_slice(&[ColumnSet::of(ColumnId::PLACE).0 as u8, POINT]);
        put_point(point, &mut bytes[2..]);
        Self(smallvec::SmallVec::from_buf_and_len(bytes, 10))
    }

    /// Replaces the point of a place, in its room if it has one, and returns the new place. Returns `None` if it has no
    /// point, or if `change` does.
    #[inline(always)]
    pub fn move_point(&mut self, change: impl FnOnce(Point) -> Option<Point>) -> Option<Location> {
        let (room, from, offset) = match self.view().point_offset() {
            Some(offset) => (None, self.view().point()?, offset),
            None => self.view().in_room().map(|(room, point, offset)| (Some(room), point, offset))?,
        };
        let point = change(from)?;
        put_point(point, &mut self.0[offset..]);
        Some(Location { room, point })
    }

    /// Lays `patch` over these cells.
    #[inline(always)]
    pub fn patch(&mut self, patch: CellsRef) {
        if self.overwrite(patch).is_none() {
            self.rebuild(patch);
        }
    }

    #[inline(never)]
    fn rebuild(&mut self, patch: CellsRef) {
        *self = self.view().patch(patch).view().into();
    }

    /// Gives up at the first value that is new or of another size. Those before it stay written.
    #[inline(always)]
    fn overwrite(&mut self, patch: CellsRef) -> Option<()> {
        let (bytes, mut new) = (&mut self.0[..], patch.0);
        let mut wanted = take_varint(&mut new).ok()?;
        let mut old = &*bytes;
        let mut held = take_varint(&mut old).ok().filter(|held| wanted & !held == 0)?;
        let mut start = bytes.len() - old.len();
        while wanted != 0 {
            let size = take_packed(&mut &bytes[start..]).ok()?.len();
            let column = held & held.wrapping_neg();
            held ^= column;
            if wanted & column != 0 {
                wanted ^= column;
                let value = if wanted == 0 { new } else { take_packed(&mut new).ok()? };
                match (&mut bytes[start..start + size], value) {
                    ([old], [new]) => *old = *new,
                    (old, new) if old.len() == new.len() => old.copy_from_slice(new),
                    _ => return None,
                }
            }
            start += size;
        }
        Some(())
    }
}

#[inline(always)]
fn put_point(point: Point, bytes: &mut [u8]) {
    bytes[..8].copy_from_slice([point.x.to_le_bytes(), point.y.to_le_bytes()].as_flattened());
}

impl From<CellsRef<'_>> for CellsBuf {
    #[inline]
    fn from(cells: CellsRef) -> Self {
        Self(smallvec::SmallVec::from_slice(cells.0))
    }
}

impl fmt::Debug for CellsBuf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.view().fmt(f)
    }
}

impl Serialize for Cells {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.view().0)
    }
}

impl<'de> Deserialize<'de> for Cells {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut bytes = <&[u8]>::deserialize(deserializer)?;
        let cells = CellsRef::take(&mut bytes).ok().filter(|_| bytes.is_empty());
        cells.map(CellsRef::to_cells).ok_or_else(|| serde::de::Error::custom(Malformed))
    }
}
