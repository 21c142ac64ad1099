//! What a frame does to one result. These are most of all bytes sent, so they are packed by hand.
//!
//! A full op is a byte for its kind, a change's shard and position, the row's id and its cells. Most updates are sent in a
//! short form instead. A gateway prepares both forms once, and [`Handles`] picks one for each client.

mod expander;
mod handles;
mod names;
mod prepared;
mod short;

pub use expander::Expander;
pub use handles::{Handles, SectionBuffers, SectionWriter};
pub use prepared::{PREPARED_BYTES, prepare_update};
pub use short::{Handle, HandleMap, Name, ShortUpdate, Unit};

use bytes::Bytes;
use prepared::Prepared;
use serde::{Deserialize, Serialize};
use short::Form;
use zonedb_model::codec::{Malformed, put_varint, take_varint};
use zonedb_model::{CellsRef, ColumnSet, Position, RowId, ShardId};

/// The transaction that made a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct At {
    pub shard: ShardId,
    pub position: Position,
}

impl At {
    #[inline(always)]
    fn take(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        let shard = ShardId(take_varint(bytes)?.try_into().map_err(|_| Malformed)?);
        Ok(Self { shard, position: Position(take_varint(bytes)?) })
    }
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

/// An op as a client of the binary encoding is sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WireOp<'a> {
    /// An update may also give its row a name.
    Full(Op<'a>, Option<Name>),
    Short(ShortUpdate<'a>),
}

/// The first bytes of ops. Those of short updates are no multiples of eight.
const INSERT: u8 = 0x00;
const UPDATE: u8 = 0x08;
const REMOVE: u8 = 0x10;
const ENTER: u8 = 0x18;
const LEAVE: u8 = 0x20;
const EVENT: u8 = 0x28;
const NAMING_UPDATE: u8 = 0x30;
const SKIP: u8 = 0x38;

impl<'a> Op<'a> {
    #[inline]
    pub fn id(&self) -> RowId {
        self.parts().2
    }

    /// The transaction of a change or an event.
    #[inline]
    pub fn at(&self) -> Option<At> {
        self.parts().1
    }

    #[inline(always)]
    fn parts(&self) -> (u8, Option<At>, RowId, Option<CellsRef<'a>>) {
        match *self {
            Self::Insert { at, id, cells } => (INSERT, Some(at), id, Some(cells)),
            Self::Update { at, id, cells } => (UPDATE, Some(at), id, Some(cells)),
            Self::Remove { at, id } => (REMOVE, Some(at), id, None),
            Self::Enter { id, cells } => (ENTER, None, id, Some(cells)),
            Self::Leave { id } => (LEAVE, None, id, None),
            Self::Event { at, id, cells } => (EVENT, Some(at), id, Some(cells)),
        }
    }

    /// Appends the op in full, with only the given columns of its cells.
    #[inline]
    pub fn pack(&self, columns: ColumnSet, out: &mut Vec<u8>) {
        out.push(self.parts().0);
        self.pack_fields(columns, out);
    }

    #[inline]
    fn pack_fields(&self, columns: ColumnSet, out: &mut Vec<u8>) {
        let (_, at, id, cells) = self.parts();
        if let Some(at) = at {
            put_varint(at.shard.0.into(), out);
            put_varint(at.position.0, out);
        }
        put_varint(id.into(), out);
        if let Some(cells) = cells {
            cells.pack_only(columns, out);
        }
    }

    /// Takes a full or a prepared op.
    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let (&kind, rest) = bytes.split_first().ok_or(Malformed)?;
        if let Some(update) = Prepared::first(bytes) {
            return update.to_op().map(|(op, rest)| (*bytes = rest, op).1);
        }
        *bytes = rest;
        Self::take_fields(kind, bytes)
    }

    #[inline(always)]
    fn take_fields(kind: u8, bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let is_timed = !matches!(kind, ENTER | LEAVE);
        let at = if is_timed { At::take(bytes)? } else { At { shard: ShardId(0), position: Position(0) } };
        let id = take_varint(bytes)?.into();
        Ok(match kind {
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

impl<'a> WireOp<'a> {
    /// Whether it is a change or an event.
    #[inline]
    pub fn has_transaction(&self) -> bool {
        !matches!(self, Self::Full(Op::Enter { .. } | Op::Leave { .. }, _))
    }

    /// Takes an op off the front of `bytes`.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let mut skipped = None;
        if let Some(rest) = bytes.strip_prefix(&[SKIP]) {
            *bytes = rest;
            skipped = Some(take_varint(bytes)?);
        }
        let (&first, rest) = bytes.split_first().ok_or(Malformed)?;
        if let Some(form) = Form::of_first_byte(first) {
            return ShortUpdate::take(form, skipped.unwrap_or(0), bytes).map(Self::Short);
        }
        let (kind, name);
        (kind, name, *bytes) = match (first, skipped, rest) {
            (NAMING_UPDATE, None, [low, high, rest @ ..]) => (UPDATE, Some([*low, *high]), rest),
            (kind, None, _) => (kind, None, rest),
            (_, Some(_), _) => return Err(Malformed),
        };
        let op = Op::take_fields(kind, bytes)?;
        Ok(Self::Full(op, name.zip(op.at()).map(|(name, at)| Name::from_bytes(name, at.shard))))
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

    /// The ops that a client has received. It ends after the first error.
    #[inline]
    pub fn as_sent(&self) -> impl Iterator<Item = Result<WireOp<'_>, Malformed>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            (!rest.is_empty()).then(|| WireOp::take(&mut rest).inspect_err(|_| rest = &[]))
        })
    }

    /// Ends after the first error. Ops that use handles are errors here, until an [`Expander`] has seen them.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Result<Op<'_>, Malformed>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            (!rest.is_empty()).then(|| Op::take(&mut rest).inspect_err(|_| rest = &[]))
        })
    }
}
