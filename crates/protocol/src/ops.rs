//! What a frame does to one result. These are most of all bytes sent, so they are packed by hand.
//!
//! Each op starts with a varint: its kind in the low three bits and, for a change, its shard above
//! them. A change's position follows. Then come the row's id and, if it has any, its cells.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zonedb_model::codec::{Malformed, put_varint, take_varint};
use zonedb_model::{CellsRef, ColumnSet, Position, RowId, ShardId};

/// The transaction that made a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct At {
    pub shard: ShardId,
    pub position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Op<'a> {
    /// A change made the row match.
    Insert {
        at: At,
        id: RowId,
        cells: CellsRef<'a>,
    },
    /// It matched before and after. `cells` has just the columns that changed.
    Update {
        at: At,
        id: RowId,
        cells: CellsRef<'a>,
    },
    /// A change deleted the row, or made it stop matching.
    Remove {
        at: At,
        id: RowId,
    },
    /// The row has come into the result without a change of its own. These two may come between changes.
    Enter {
        id: RowId,
        cells: CellsRef<'a>,
    },
    Leave {
        id: RowId,
    },
    /// A game's event matched. It is ordered like a change, and leaves the result as it is.
    Event {
        at: At,
        id: RowId,
        cells: CellsRef<'a>,
    },
}

const INSERT: u64 = 0;
const UPDATE: u64 = 1;
const REMOVE: u64 = 2;
const ENTER: u64 = 3;
const LEAVE: u64 = 4;
const EVENT: u64 = 5;

impl<'a> Op<'a> {
    /// Appends the op, with only the given columns of its cells.
    #[inline]
    pub fn pack(&self, columns: ColumnSet, out: &mut Vec<u8>) {
        let (kind, at, id, cells) = match *self {
            Self::Insert { at, id, cells } => (INSERT, Some(at), id, Some(cells)),
            Self::Update { at, id, cells } => (UPDATE, Some(at), id, Some(cells)),
            Self::Remove { at, id } => (REMOVE, Some(at), id, None),
            Self::Enter { id, cells } => (ENTER, None, id, Some(cells)),
            Self::Leave { id } => (LEAVE, None, id, None),
            Self::Event { at, id, cells } => (EVENT, Some(at), id, Some(cells)),
        };
        put_varint(kind | at.map_or(0, |at| u64::from(at.shard.0) << 3), out);
        if let Some(at) = at {
            put_varint(at.position.0, out);
        }
        put_varint(id.into(), out);
        if let Some(cells) = cells {
            cells.pack_only(columns, out);
        }
    }

    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let head = take_varint(bytes)?;
        let shard = ShardId(u16::try_from(head >> 3).map_err(|_| Malformed)?);
        let position = Position(if matches!(head & 7, ENTER | LEAVE) { 0 } else { take_varint(bytes)? });
        let (at, id) = (At { shard, position }, take_varint(bytes)?.into());
        Ok(match head & 7 {
            INSERT => Self::Insert { at, id, cells: CellsRef::take(bytes)? },
            UPDATE => Self::Update { at, id, cells: CellsRef::take(bytes)? },
            REMOVE => Self::Remove { at, id },
            ENTER => Self::Enter { id, cells: CellsRef::take(bytes)? },
            LEAVE => Self::Leave { id },
            EVENT => Self::Event { at, id, cells: CellsRef::take(bytes)? },
            _ => return Err(Malformed),
        })
    }
}

/// Packed ops, one after another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Ops(pub Bytes);

impl Ops {
    /// Removes whole ops from the front until they have at least `bytes` bytes or none is left, and returns them.
    pub fn split_to(&mut self, bytes: usize) -> Result<Self, Malformed> {
        let mut rest = &self.0[..];
        while !rest.is_empty() && self.0.len() - rest.len() < bytes {
            Op::take(&mut rest)?;
        }
        let length = self.0.len() - rest.len();
        Ok(Self(self.0.split_to(length)))
    }

    /// Ends after the first error.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Result<Op<'_>, Malformed>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            (!rest.is_empty()).then(|| Op::take(&mut rest).inspect_err(|_| rest = &[]))
        })
    }
}
