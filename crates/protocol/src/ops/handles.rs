//! Turns the sections that a gateway has made into those that one client is sent.
//!
//! Two rows may have the same handle, so an update is short only if the handle last named its row for this client. Otherwise it
//! goes in full, and names the row. That choice depends only on what the client has been sent, so it reveals nothing. A new
//! connection names each row again, and so no token needs to hold a handle.

use super::names::Names;
use super::prepared::Prepared;
use super::short::{Handle, POSITION_SPAN};
use super::{At, NAMING_UPDATE, Op, Ops, SKIP};
use crate::{Features, Frame, SubscriptionId};
use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;
use zonedb_model::codec::{Malformed, put_varint};
use zonedb_model::{ColumnSet, Frontier, Position, PrefetchQueue, ShardId};

/// Short sections share buffers of this size, so that each needs no allocation of its own.
const ARENA_BYTES: usize = 16 << 10;

/// What a gateway has told one connection of handles.
pub struct Handles {
    is_enabled: bool,
    /// Only those that have had an update.
    results: SmallVec<[(SubscriptionId, Names); 2]>,
    /// That of the last frame.
    frontier: Frontier,
}

/// Memory that all of a thread's connections share.
#[derive(Default)]
pub struct SectionBuffers {
    written: Vec<u8>,
    arena: BytesMut,
    /// The last section that was written from a shared one.
    shared: Bytes,
}

impl Handles {
    pub fn new(features: Features) -> Self {
        Self {
            is_enabled: features.has(Features::SHORT_FORMS),
            results: SmallVec::new(),
            frontier: Frontier::default(),
        }
    }

    /// Replaces each prepared update by a short or a full one. It must see every frame that the client is sent, in order.
    pub fn abbreviate(&mut self, frame: &mut Frame, buffers: &mut SectionBuffers) {
        if frame.reset.is_some() {
            self.results.clear();
        }
        for section in &mut frame.sections {
            if section.fresh {
                self.forget(section.subscription);
                continue;
            }
            buffers.written.clear();
            self.write(section.subscription, &section.ops.0, &mut buffers.written)
                .expect("this gateway has packed these ops");
            section.ops = buffers.finish(!section.ops.0.is_unique());
        }
        frame.ended.iter().for_each(|id| self.forget(*id));
        self.frontier.clone_from(&frame.frontier);
    }

    /// The memory that it takes.
    pub fn held_bytes(&self) -> usize {
        self.results.iter().map(|(_, names)| names.held_bytes()).sum()
    }

    /// Announces an `abbreviate`.
    #[inline]
    pub fn prefetch(&self, queue: &mut PrefetchQueue) {
        self.results.iter().for_each(|(_, names)| names.prefetch(queue));
    }

    /// The subscription has lost its result.
    pub fn forget(&mut self, id: SubscriptionId) {
        self.results.retain(|(other, _)| *other != id);
    }

    fn write(&mut self, id: SubscriptionId, mut ops: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
        let mut index = self.results.iter().position(|(other, _)| *other == id);
        let mut cursors = Cursors::after(&self.frontier);
        while !ops.is_empty() {
            let Some(update) = Prepared::first(ops) else {
                copy_full(&mut ops, index.map(|index| &mut self.results[index].1), &mut cursors, out)?;
                continue;
            };
            if self.is_enabled {
                let index = *index.get_or_insert_with(|| {
                    self.results.push((id, Names::new()));
                    self.results.len() - 1
                });
                ops = put_updates(ops, &mut self.results[index].1, &mut cursors, out)?;
            } else {
                let (op, rest) = update.to_op()?;
                op.pack(ColumnSet::ALL, out);
                ops = rest;
            }
        }
        Ok(())
    }
}

/// Writes the prepared updates at the front of `ops`. Returns the rest.
///
/// This loop runs for every change that is delivered, so it is kept apart from all that is rare.
#[inline(never)]
fn put_updates<'a>(
    mut ops: &'a [u8],
    names: &mut Names,
    cursors: &mut Cursors,
    out: &mut Vec<u8>,
) -> Result<&'a [u8], Malformed> {
    while let Some(update) = Prepared::first(ops) {
        let At { shard, position } = update.at();
        let gap = position.0.checked_sub(std::mem::replace(cursors.of(shard), position).0);
        ops = match gap.filter(|_| names.has(update.name(), update.row())) {
            Some(gap) => {
                if gap >= POSITION_SPAN {
                    put_skip(gap, out);
                }
                update.put_short(out)?
            }
            None => put_naming_update(update, names, out)?,
        };
    }
    Ok(ops)
}

#[cold]
fn put_skip(gap: u64, out: &mut Vec<u8>) {
    out.push(SKIP);
    put_varint(gap / POSITION_SPAN, out);
}

#[inline(never)]
fn put_naming_update<'a>(
    update: Prepared<'a>,
    names: &mut Names,
    out: &mut Vec<u8>,
) -> Result<&'a [u8], Malformed> {
    let ((op, rest), [low, high, ..]) = (update.to_op()?, update.name().to_le_bytes());
    names.insert(update.name(), update.row());
    out.extend_from_slice(&[NAMING_UPDATE, low, high]);
    op.pack_fields(ColumnSet::ALL, out);
    Ok(rest)
}

fn copy_full(
    ops: &mut &[u8],
    names: Option<&mut Names>,
    cursors: &mut Cursors,
    out: &mut Vec<u8>,
) -> Result<(), Malformed> {
    let (start, op) = (*ops, Op::take(ops)?);
    out.extend_from_slice(&start[..start.len() - ops.len()]);
    if let Some(at) = op.at() {
        *cursors.of(at.shard) = at.position;
    }
    if let Op::Remove { id, .. } | Op::Leave { id } = op
        && let Some(names) = names
    {
        names.remove(Handle::of(id), id.into());
    }
    Ok(())
}

impl SectionBuffers {
    /// In a crowd many clients are given the very same section, and a link to an edge then carries it once. They keep
    /// sharing one buffer for as long as their handles agree.
    fn finish(&mut self, may_be_shared: bool) -> Ops {
        if self.shared == self.written {
            return Ops(self.shared.clone());
        }
        if self.written.len() > 4 * ARENA_BYTES {
            return Ops(std::mem::take(&mut self.written).into());
        }
        if self.arena.capacity() < self.written.len() {
            self.arena.reserve(ARENA_BYTES.max(self.written.len()));
        }
        self.arena.extend_from_slice(&self.written);
        let ops = self.arena.split().freeze();
        if may_be_shared {
            self.shared = ops.clone();
        }
        Ops(ops)
    }
}

/// For each shard, the least position that a section's next change may have. They are sorted by shard.
pub(super) struct Cursors {
    least: SmallVec<[(ShardId, Position); 4]>,
    /// By a hash of a shard: where in `least` it was last found.
    hints: [u8; 32],
}

impl Cursors {
    #[inline]
    pub fn after(start: &Frontier) -> Self {
        let mut cursors = Self { least: start.clone().into_entries(), hints: [0; 32] };
        for (index, (shard, position)) in cursors.least.iter_mut().enumerate() {
            (cursors.hints[Self::hash(*shard)], position.0) = (index as u8, position.0.saturating_add(1));
        }
        cursors
    }

    #[inline(always)]
    fn hash(shard: ShardId) -> usize {
        (u32::from(shard.0).wrapping_mul(0x9e37_79b9) >> 27) as usize
    }

    #[inline(always)]
    pub fn of(&mut self, shard: ShardId) -> &mut Position {
        let hint = usize::from(self.hints[Self::hash(shard)]);
        if self.least.get(hint).is_some_and(|(other, _)| *other == shard) {
            &mut self.least[hint].1
        } else {
            self.find(shard)
        }
    }

    #[cold]
    fn find(&mut self, shard: ShardId) -> &mut Position {
        let index = self.least.binary_search_by_key(&shard, |(other, _)| *other).unwrap_or_else(|index| {
            self.least.insert(index, (shard, Position(1)));
            index
        });
        self.hints[Self::hash(shard)] = index as u8;
        &mut self.least[index].1
    }
}
