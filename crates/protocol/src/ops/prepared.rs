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

pub(super) struct Prepared<'a> {
    /// The row's id, as the wire has it.
    pub row: u64,
    pub name: Name,
    pub position: Position,
    form: Form,
    word: [u8; 8],
    /// They begin with the cells.
    tail: &'a [u8],
}

impl<'a> Prepared<'a> {
    #[inline(always)]
    pub fn begins_with(byte: u8) -> bool {
        byte % 32 == TAG
    }

    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let record: &[u8; PREPARED_BYTES] = bytes.first_chunk().ok_or(Malformed)?;
        let eight = |start: usize| *record[start..].first_chunk::<8>().expect("it is within the record");
        let [row, at, word] = [1, 9, HEADER_BYTES].map(|start| u64::from_le_bytes(eight(start)));
        let form = Form::of_first_byte(word as u8).ok_or(Malformed)?;
        let tail = bytes.get(HEADER_BYTES + usize::from(form.word_bytes)..).ok_or(Malformed)?;
        let mut length = PREPARED_BYTES;
        if form.has_cells {
            length = length.max(bytes.len() - tail.len() + CellsRef::take(&mut { tail })?.bytes().len());
        }
        *bytes = &bytes[length..];
        Ok(Self {
            row,
            name: Name { handle: form.handle(word), shard: ShardId(at as u16), unit: Unit(record[0] >> 5) },
            position: Position((at >> 16) * POSITION_SPAN % POSITION_LIMIT + form.low_position(word)),
            form,
            word: eight(HEADER_BYTES),
            tail,
        })
    }

    pub fn to_op(&self) -> Result<Op<'a>, Malformed> {
        let at = At { shard: self.name.shard, position: self.position };
        Ok(Op::Update { at, id: self.row.into(), cells: CellsRef::take(&mut { self.tail })? })
    }

    #[inline(always)]
    pub fn put_short(&self, out: &mut Vec<u8>) -> Result<(), Malformed> {
        // A copy of a fixed size is one instruction, and one of a variable size is a call.
        let end = out.len() + usize::from(self.form.word_bytes);
        out.extend_from_slice(&self.word);
        out.truncate(end);
        if self.form.has_cells {
            CellsRef::take(&mut { self.tail })?.pack_only(!ColumnSet::of(ColumnId::PLACE), out);
        }
        Ok(())
    }
}
