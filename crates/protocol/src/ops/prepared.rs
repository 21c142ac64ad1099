//! An update that has been encoded once for all clients. It never leaves a gateway.
//!
//! It holds both the short update and all that the full one needs, and [`Handles`](super::Handles) picks one for each client.
//!
//! | Bytes | |
//! |---|---|
//! | 1 | The tag in five bits, and then the length of the word if the short update has no cells |
//! | 4, 8, 8 | The name, the row's id, and the position |
//! | 3 to 6 | The short update's word |
//! | The rest | The cells, and then zeros up to [`PREPARED_BYTES`] |

use super::short::{Form, Handle, Name, Unit};
use super::{At, Op};
use zonedb_model::codec::Malformed;
use zonedb_model::{CellsRef, ColumnId, ColumnSet, Point, Position, RowId, ShardId};

/// The least length of a prepared update, and that of nearly all. A step in a room takes up to 46 bytes.
pub const PREPARED_BYTES: usize = 48;
const HEADER_BYTES: usize = 21;
const TAG: u8 = 0b11100;

/// Appends an update of a row that was `old`, in the form in which sections should hold it.
///
/// `patch` must have only columns that the query shows. The bytes then depend on nothing that it hides.
/// Returns whether it is a prepared update. A move that has no short form is written as a full op instead.
#[inline]
pub fn prepare_update(at: At, id: RowId, old: CellsRef, patch: CellsRef, out: &mut Vec<u8>) -> bool {
    let Some((form, unit, step)) = choose_form(old, patch) else {
        Op::Update { at, id, cells: patch }.pack(ColumnSet::ALL, out);
        return false;
    };
    let mut record = [0; PREPARED_BYTES];
    let name = Name { handle: Handle::of(id), shard: at.shard, unit };
    record[0] = TAG | if form.has_cells { 0 } else { form.word_bytes << 5 };
    record[1..5].copy_from_slice(&name.to_word().to_le_bytes());
    record[5..13].copy_from_slice(&u64::from(id).to_le_bytes());
    record[13..HEADER_BYTES].copy_from_slice(&at.position.0.to_le_bytes());
    record[HEADER_BYTES..][..8].copy_from_slice(&form.word(at.position, name.handle, step).to_le_bytes());
    let (start, cells) = (out.len() + HEADER_BYTES + usize::from(form.word_bytes), patch.bytes());
    out.extend_from_slice(&record);
    out.resize(out.len().max(start + cells.len()), 0);
    out[start..][..cells.len()].copy_from_slice(cells);
    true
}

#[inline]
fn choose_form(old: CellsRef, patch: CellsRef) -> Option<(Form, Unit, [i64; 2])> {
    let changed = patch.columns();
    if !changed.contains(ColumnId::PLACE) {
        return Some((Form::PATCH, Unit::NONE, [0, 0]));
    }
    let (from, to) = old.point().zip(patch.point()).or_else(|| step_in_room(old, patch))?;
    let (unit, step) = Unit::between(from, to);
    Some((Form::for_step(step, changed != ColumnSet::of(ColumnId::PLACE))?, unit, step))
}

/// A step leaves its row in its room, so any other move takes the full form.
#[inline(never)]
fn step_in_room(old: CellsRef, patch: CellsRef) -> Option<(Point, Point)> {
    let (from, to) = (old.location()?, patch.location()?);
    (from.room == to.room).then_some((from.point, to.point))
}

#[derive(Clone, Copy)]
pub(super) struct Prepared<'a> {
    head: &'a [u8; PREPARED_BYTES],
    /// All its bytes, and then any that follow it.
    bytes: &'a [u8],
}

impl<'a> Prepared<'a> {
    /// The prepared update at the front of `bytes`, if there is one.
    #[inline(always)]
    pub fn first(bytes: &'a [u8]) -> Option<Self> {
        bytes.first_chunk().filter(|head| head[0] % 32 == TAG).map(|head| Self { head, bytes })
    }

    /// For bytes that are known to be one.
    #[inline(always)]
    pub fn whole(head: &'a [u8; PREPARED_BYTES]) -> Self {
        Self { head, bytes: head }
    }

    /// See `Name::to_word`.
    #[inline(always)]
    pub fn name(self) -> u32 {
        self.eight_bytes(1) as u32
    }

    /// The row's id, as the wire has it.
    #[inline(always)]
    pub fn row(self) -> u64 {
        self.eight_bytes(5)
    }

    #[inline(always)]
    pub fn at(self) -> At {
        At { shard: ShardId((self.name() >> 16) as u16), position: Position(self.eight_bytes(13)) }
    }

    #[inline(always)]
    fn eight_bytes(self, start: usize) -> u64 {
        u64::from_le_bytes(*self.head[start..].first_chunk().expect("they are within the least length"))
    }

    /// Its word, its cells, and the bytes that follow it.
    #[inline(always)]
    fn parts(self) -> Result<(&'a [u8], CellsRef<'a>, &'a [u8]), Malformed> {
        let form = Form::of_first_byte(self.head[HEADER_BYTES]).ok_or(Malformed)?;
        let (word, mut rest) = self.bytes[HEADER_BYTES..].split_at(form.word_bytes.into());
        let cells = CellsRef::take(&mut rest)?;
        Ok((word, cells, &self.bytes[PREPARED_BYTES.max(self.bytes.len() - rest.len())..]))
    }

    /// Returns the full update, and the bytes that follow.
    #[inline]
    pub fn to_op(self) -> Result<(Op<'a>, &'a [u8]), Malformed> {
        let (_, cells, rest) = self.parts()?;
        Ok((Op::Update { at: self.at(), id: self.row().into(), cells }, rest))
    }

    /// Appends the short update, and returns the bytes that follow.
    #[inline(always)]
    pub fn put_short(self, out: &mut Vec<u8>) -> Result<&'a [u8], Malformed> {
        let length = usize::from(self.head[0] >> 5);
        if length == 0 {
            return self.put_short_with_cells(out);
        }
        // A copy of a fixed size is one instruction, and one of a variable size is a call.
        out.extend_from_slice(&self.head[HEADER_BYTES..][..8]);
        out.truncate(out.len() - 8 + length);
        Ok(&self.bytes[PREPARED_BYTES..])
    }

    #[inline(never)]
    fn put_short_with_cells(self, out: &mut Vec<u8>) -> Result<&'a [u8], Malformed> {
        let (word, cells, rest) = self.parts()?;
        out.extend_from_slice(word);
        cells.pack_only(!ColumnSet::of(ColumnId::PLACE), out);
        Ok(rest)
    }
}
