//! An update that has been encoded once for all clients. It never leaves a gateway.
//!
//! It holds both the short update and all that the full one needs, and [`Handles`](super::Handles) picks one for each client.
//!
//! | Bytes | |
//! |---|---|
//! | 1 | The tag in five bits, and the unit |
//! | 8, 2, 5 | The row's id, the shard, and the position's bits above those in the word |
//! | 3 to 6 | The short update's word |
//! | The rest | The cells, and then zeros up to [`PREPARED_BYTES`] |

use super::short::{Form, Handle, Name, POSITION_SPAN, Unit};
use super::{At, Op};
use zonedb_model::codec::Malformed;
use zonedb_model::{CellsRef, ColumnId, ColumnSet, Position, RowId, ShardId};

/// The least length of a prepared update, and that of nearly all.
pub const PREPARED_BYTES: usize = 32;
const HEADER_BYTES: usize = 16;
const TAG: u8 = 0b11100;
const POSITION_LIMIT: u64 = POSITION_SPAN << 40;

/// Appends an update of a row that was `old`, in the form in which sections should hold it.
///
/// `patch` must have only columns that the query shows. The bytes then depend on nothing that it hides.
#[inline]
pub fn prepare_update(at: At, id: RowId, old: CellsRef, patch: CellsRef, out: &mut Vec<u8>) {
    let Some((form, unit, step)) = choose_form(old, patch).filter(|_| at.position.0 < POSITION_LIMIT) else {
        return Op::Update { at, id, cells: patch }.pack(ColumnSet::ALL, out);
    };
    let mut record = [0; PREPARED_BYTES];
    record[0] = TAG | unit.0 << 5;
    record[1..9].copy_from_slice(&u64::from(id).to_le_bytes());
    record[9..17]
        .copy_from_slice(&(u64::from(at.shard.0) | (at.position.0 / POSITION_SPAN) << 16).to_le_bytes());
    record[HEADER_BYTES..][..8].copy_from_slice(&form.word(at.position, Handle::of(id), step).to_le_bytes());
    let (start, cells) = (out.len() + HEADER_BYTES + usize::from(form.word_bytes), patch.bytes());
    out.extend_from_slice(&record);
    out.resize(out.len().max(start + cells.len()), 0);
    out[start..][..cells.len()].copy_from_slice(cells);
}

#[inline]
fn choose_form(old: CellsRef, patch: CellsRef) -> Option<(Form, Unit, [i64; 2])> {
    let changed = patch.columns();
    if !changed.contains(ColumnId::PLACE) {
        return Some((Form::PATCH, Unit::NONE, [0, 0]));
    }
    let (unit, step) = Unit::between(old.point()?, patch.point()?);
    Some((Form::for_step(step, changed != ColumnSet::of(ColumnId::PLACE))?, unit, step))
}

#[derive(Clone, Copy)]
pub(super) struct Prepared<'a> {
    /// Its bytes, and then any that follow it.
    bytes: &'a [u8],
    form: Form,
    /// The length of the word, and of the cells if the short update has any.
    short_bytes: usize,
}

impl<'a> Prepared<'a> {
    #[inline(always)]
    pub fn begins_with(byte: u8) -> bool {
        byte % 32 == TAG
    }

    #[inline(always)]
    pub fn take(rest: &mut &'a [u8]) -> Result<Self, Malformed> {
        let bytes = Some(*rest).filter(|bytes| bytes.len() >= PREPARED_BYTES).ok_or(Malformed)?;
        let form = Form::of_first_byte(bytes[HEADER_BYTES]).ok_or(Malformed)?;
        let mut update = Self { bytes, form, short_bytes: form.word_bytes.into() };
        *rest = &bytes[PREPARED_BYTES..];
        if form.has_cells {
            update.short_bytes += update.cells()?.bytes().len();
            *rest = &bytes[PREPARED_BYTES.max(HEADER_BYTES + update.short_bytes)..];
        }
        Ok(update)
    }

    /// The row's id, as the wire has it.
    #[inline(always)]
    pub fn row(self) -> u64 {
        self.eight_bytes(1)
    }

    #[inline(always)]
    pub fn name(self) -> Name {
        let (handle, shard) =
            (self.form.handle(self.eight_bytes(HEADER_BYTES)), ShardId(self.eight_bytes(9) as u16));
        Name { handle, shard, unit: Unit(self.bytes[0] >> 5) }
    }

    #[inline(always)]
    pub fn position(self) -> Position {
        Position(
            (self.eight_bytes(8) >> 24) * POSITION_SPAN
                + self.form.low_position(self.eight_bytes(HEADER_BYTES)),
        )
    }

    #[inline(always)]
    fn eight_bytes(self, start: usize) -> u64 {
        u64::from_le_bytes(*self.bytes[start..].first_chunk().expect("they are within the least length"))
    }

    #[inline(always)]
    fn cells(self) -> Result<CellsRef<'a>, Malformed> {
        CellsRef::take(&mut &self.bytes[HEADER_BYTES + usize::from(self.form.word_bytes)..])
    }

    pub fn to_op(self) -> Result<Op<'a>, Malformed> {
        let at = At { shard: self.name().shard, position: self.position() };
        Ok(Op::Update { at, id: self.row().into(), cells: self.cells()? })
    }

    #[inline(always)]
    pub fn put_short(self, out: &mut Vec<u8>) -> Result<(), Malformed> {
        // A copy of a fixed size is one instruction, and one of a variable size is a call.
        let start = out.len();
        out.extend_from_slice(&self.bytes[HEADER_BYTES..PREPARED_BYTES]);
        let has_point_among_cells = self.form.has_cells && self.name().unit != Unit::NONE;
        if has_point_among_cells || HEADER_BYTES + self.short_bytes > PREPARED_BYTES {
            out.truncate(start + usize::from(self.form.word_bytes));
            self.cells()?.pack_only(!ColumnSet::of(ColumnId::PLACE), out);
        } else {
            out.truncate(start + self.short_bytes);
        }
        Ok(())
    }
}
