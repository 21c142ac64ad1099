//! Short updates, which name their row by a handle and give a move as a difference.
//!
//! Each begins with one little-endian word of 3 to 6 bytes. From its lowest bit it has the tag of its form, the low 6 bits
//! of the transaction's position, the handle, and then the step in x and in y.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};
use zonedb_model::codec::Malformed;
use zonedb_model::{CellsBuf, CellsRef, Location, Point, Position, RowId, ShardId};

const POSITION_BITS: u32 = 6;
const HANDLE_BITS: u32 = 13;
/// A short update can be this many positions, less one, after the last change of its shard. Beyond that it needs a `Skip`.
pub(super) const POSITION_SPAN: u64 = 1 << POSITION_BITS;

/// A row's short name within one result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Handle(u16);

impl Handle {
    /// It depends on the row's id alone, so it is the same on every gateway and says nothing of any other row.
    #[inline]
    pub fn of(id: RowId) -> Self {
        let spread = (id.key().0 ^ u64::from(id.table().0) << 53).wrapping_mul(GOLDEN_RATIO);
        Self((spread >> (u64::BITS - HANDLE_BITS)) as u16)
    }

    #[inline]
    pub(super) fn from_low_bits(bits: u64) -> Self {
        Self((bits % (1 << HANDLE_BITS)) as u16)
    }

    /// A hash, of which a table may take any number of low bits.
    #[inline(always)]
    pub(super) fn spread(self) -> usize {
        (u64::from(self.0).wrapping_mul(GOLDEN_RATIO) >> 32) as usize
    }
}

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// There are so few handles that no choice of them can make this map slow, so its hash needs no secret.
pub type HandleMap<T> = HashMap<Handle, T, BuildHasherDefault<HandleHasher>>;

#[derive(Clone, Copy, Default)]
pub struct HandleHasher(u64);

impl Hasher for HandleHasher {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|byte| self.write_u16((*byte).into()));
    }

    #[inline]
    fn write_u16(&mut self, bits: u16) {
        self.0 = (self.0 ^ u64::from(bits)).wrapping_mul(GOLDEN_RATIO);
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}

/// What a row's steps count: 1 for millimetres, and so on to 4 for metres. With 0 the row may take no step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unit(pub(super) u8);

impl Unit {
    pub(super) const NONE: Self = Self(0);
    const MILLIMETRES: [i32; 4] = [1, 10, 100, 1000];

    /// The largest unit in which both points are whole, and the step between them in that unit.
    #[inline]
    pub(super) fn between(from: Point, to: Point) -> (Self, [i64; 2]) {
        let (mut unit, mut numbers) = (1, [from.x, from.y, to.x, to.y]);
        while unit < Self::MILLIMETRES.len() && numbers.iter().all(|number| number % 10 == 0) {
            (unit, numbers) = (unit + 1, numbers.map(|number| number / 10));
        }
        let [from_x, from_y, to_x, to_y] = numbers.map(i64::from);
        (Self(unit as u8), [to_x - from_x, to_y - from_y])
    }

    /// Where a step leads.
    #[inline]
    pub fn advance(self, from: Point, [x, y]: [i16; 2]) -> Option<Point> {
        let unit = Self::MILLIMETRES.get(usize::from(self.0).wrapping_sub(1))?;
        Some(Point {
            x: from.x.checked_add(unit * i32::from(x))?,
            y: from.y.checked_add(unit * i32::from(y))?,
        })
    }
}

/// What a `NamingUpdate` adds to an update. Until another does the same, the handle stands for that row in that shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    pub handle: Handle,
    pub shard: ShardId,
    pub unit: Unit,
}

impl Name {
    /// From the lowest bit: the handle, the unit and the shard.
    #[inline(always)]
    pub(super) fn to_word(self) -> u32 {
        u32::from(self.handle.0) | u32::from(self.unit.0) << HANDLE_BITS | u32::from(self.shard.0) << 16
    }

    /// Whether a row that has the first of these words as its name may take a short update that needs the second.
    #[inline(always)]
    pub(super) fn covers(given: u32, needed: u32) -> bool {
        given == needed || given & !(0b111 << HANDLE_BITS) == needed
    }

    pub(super) fn from_bytes(bytes: [u8; 2], shard: ShardId) -> Self {
        let word = u16::from_le_bytes(bytes);
        Self { handle: Handle::from_low_bits(word.into()), shard, unit: Unit((word >> HANDLE_BITS) as u8) }
    }
}

/// The layout of a short update's word.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Form {
    tag: u8,
    tag_bits: u8,
    /// For each of x and y.
    step_bits: u8,
    pub word_bytes: u8,
    /// Whether cells follow the word.
    pub has_cells: bool,
}

impl Form {
    pub const PATCH: Self = Self::new(0b00100, 5, 0, true);
    /// The shortest first.
    const STEPS: [Self; 4] = [
        Self::new(0b1, 1, 6, false),
        Self::new(0b010, 3, 9, false),
        Self::new(0b110, 3, 13, false),
        Self::new(0b01100, 5, 12, true),
    ];
    /// By the low five bits of an op's first byte. Forms come in random order, so a look-up is faster than branches.
    const BY_TAG: [Option<Self>; 32] = {
        let (mut table, mut tag) = ([None; 32], 0);
        table[Self::PATCH.tag as usize] = Some(Self::PATCH);
        while tag < 32 * Self::STEPS.len() {
            let form = Self::STEPS[tag / 32];
            if tag % (1 << form.tag_bits) == form.tag as usize {
                table[tag % 32] = Some(form);
            }
            tag += 1;
        }
        table
    };

    const fn new(tag: u8, tag_bits: u8, step_bits: u8, has_cells: bool) -> Self {
        let word_bytes = (tag_bits + (POSITION_BITS + HANDLE_BITS) as u8 + 2 * step_bits) / 8;
        Self { tag, tag_bits, step_bits, word_bytes, has_cells }
    }

    #[inline(always)]
    pub fn of_first_byte(byte: u8) -> Option<Self> {
        Self::BY_TAG[usize::from(byte % 32)]
    }

    /// The shortest form that has room for a step.
    #[inline]
    pub fn for_step([x, y]: [i64; 2], has_cells: bool) -> Option<Self> {
        let bits = i64::BITS + 1 - ((x ^ x >> 63) | (y ^ y >> 63)).leading_zeros();
        Self::STEPS.into_iter().find(|form| form.has_cells == has_cells && bits <= form.step_bits.into())
    }

    #[inline]
    pub fn word(self, position: Position, handle: Handle, step: [i64; 2]) -> u64 {
        let [x, y] = step.map(|length| length as u64 % (1 << self.step_bits));
        let fields = ((y << self.step_bits | x) << HANDLE_BITS | u64::from(handle.0)) << POSITION_BITS;
        (fields | (position.0 % POSITION_SPAN)) << self.tag_bits | u64::from(self.tag)
    }

    #[inline(always)]
    pub fn handle(self, word: u64) -> Handle {
        Handle::from_low_bits(word >> self.tag_bits >> POSITION_BITS)
    }
}

/// An update of the row that `handle` stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShortUpdate<'a> {
    pub handle: Handle,
    /// How far the row has moved, in the unit of its name.
    pub step: Option<[i16; 2]>,
    /// The other columns that have changed.
    pub cells: Option<CellsRef<'a>>,
    low_position: u8,
    /// The count of a `Skip` that came just before it, or 0.
    skipped: u64,
}

impl<'a> ShortUpdate<'a> {
    #[inline(always)]
    pub(super) fn take(form: Form, skipped: u64, bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let word = match bytes.first_chunk() {
            Some(word) => u64::from_le_bytes(*word),
            None => bytes.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
        };
        *bytes = bytes.get(form.word_bytes.into()..).ok_or(Malformed)?;
        let fields = word >> form.tag_bits;
        let step = (form.step_bits > 0).then(|| {
            let (steps, unused) = (fields >> (POSITION_BITS + HANDLE_BITS), 16 - form.step_bits);
            [steps, steps >> form.step_bits].map(|bits| (bits as i16) << unused >> unused)
        });
        let cells = if form.has_cells { Some(CellsRef::take(bytes)?) } else { None };
        Ok(Self { handle: form.handle(word), step, cells, low_position: fields as u8, skipped })
    }

    /// Its transaction's position, given the `least` that the section's next change in its shard may have.
    #[inline(always)]
    pub fn position(&self, least: Position) -> Position {
        let ahead = u64::from(self.low_position).wrapping_sub(least.0) % POSITION_SPAN;
        Position(least.0.saturating_add(ahead).saturating_add(self.skipped.saturating_mul(POSITION_SPAN)))
    }

    /// All the columns that have changed, given where its step has led.
    #[inline(always)]
    pub fn patch(&self, location: Option<Location>) -> CellsBuf {
        let Some(location) = location else { return self.cells.expect("a form has a step or cells").into() };
        let mut patch = CellsBuf::of_location(location);
        self.cells.inspect(|cells| patch.patch(*cells));
        patch
    }
}
