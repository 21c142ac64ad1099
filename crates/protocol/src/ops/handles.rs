//! Turns the sections that a gateway has made into those that one client is sent.
//!
//! Two rows may have the same handle, so an update is short only if the handle last named its row for this client. Otherwise it
//! goes in full, and names the row. That choice depends only on what the client has been sent, so it reveals nothing. A new
//! connection names each row again, and so no token needs to hold a handle.

use super::names::Names;
use super::prepared::{PREPARED_BYTES, Prepared};
use super::short::{Handle, POSITION_SPAN};
use super::{At, EVENT, INSERT, NAMING_UPDATE, Op, Ops, SKIP, UPDATE};
use crate::{Features, Frame, SubscriptionId};
use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;
use zonedb_model::codec::{Malformed, put_varint};
use zonedb_model::{ColumnSet, Frontier, Position, ShardId, prefetch};

const PACKED: &str = "this gateway has packed these ops";
/// Short sections share buffers of this size, so that each needs no allocation of its own.
const ARENA_BYTES: usize = 16 << 10;

/// What a gateway has told one connection of handles.
#[derive(Default)]
pub struct Handles {
    is_enabled: bool,
    /// Only those that have had a section of changes.
    results: SmallVec<[(SubscriptionId, Names); 3]>,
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
            self.section(section.subscription).put_ops(&section.ops.0, &mut buffers.written);
            section.ops = buffers.finish(!section.ops.0.is_unique());
        }
        frame.ended.iter().for_each(|id| self.forget(*id));
        self.frontier.clone_from(&frame.frontier);
    }

    /// The memory that it takes.
    pub fn held_bytes(&self) -> usize {
        self.results.iter().map(|(_, names)| names.held_bytes()).sum()
    }

    /// That of the last frame.
    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    /// Announces a frame, by fetching what it does not hold in place.
    #[inline]
    pub fn prefetch_spilled(&self) {
        prefetch(&self.results[..]);
        prefetch(self.frontier.entries());
    }

    /// Announces some updates of a subscription's next section.
    #[inline(always)]
    pub fn prefetch<'u>(&self, id: SubscriptionId, updates: impl Iterator<Item = &'u [u8; PREPARED_BYTES]>) {
        if let Some((_, names)) = self.results.iter().find(|(other, _)| *other == id) {
            updates.for_each(|update| names.prefetch(Prepared::whole(update).name()));
        }
    }

    /// Begins a section of changes. If it is not for `abbreviate`, call `note_positions` after the frame's last.
    #[inline(always)]
    pub fn section(&mut self, id: SubscriptionId) -> SectionWriter<'_> {
        let names = self.is_enabled.then(|| {
            let index = self.results.iter().position(|(other, _)| *other == id).unwrap_or_else(|| {
                self.results.push((id, Names::new()));
                self.results.len() - 1
            });
            &mut self.results[index].1
        });
        SectionWriter { names, cursors: Cursors::after(&self.frontier) }
    }

    /// Takes the end of a frame that has the shards of the last.
    #[inline(always)]
    pub fn note_positions(&mut self, positions: &[Position]) {
        self.frontier.positions_mut().zip(positions).for_each(|(last, position)| *last = *position);
    }

    /// The subscription has lost its result.
    pub fn forget(&mut self, id: SubscriptionId) {
        self.results.retain(|(other, _)| *other != id);
    }
}

impl Ops {
    /// The events among the full and prepared ops that a gateway has made.
    pub fn only_events(&self) -> Self {
        let (mut full, mut events) = (Vec::new(), Vec::new());
        Handles::default().section(SubscriptionId(0)).put_ops(&self.0, &mut full);
        let full = Self(full.into());
        let ops = full.iter().map(|op| op.expect(PACKED));
        ops.filter(|op| matches!(op, Op::Event { .. })).for_each(|op| op.pack(ColumnSet::ALL, &mut events));
        Self(events.into())
    }
}

/// Writes one section of changes as its client is sent it.
pub struct SectionWriter<'h> {
    /// `None` if the client takes no short forms.
    names: Option<&'h mut Names>,
    cursors: Cursors,
}

impl SectionWriter<'_> {
    /// Appends any full and prepared ops.
    #[inline(never)]
    pub fn put_ops(&mut self, mut ops: &[u8], out: &mut Vec<u8>) {
        while !ops.is_empty() {
            match Prepared::first(ops) {
                Some(update) => {
                    let least = self.cursors.of(update.at().shard);
                    ops = put_update(update, self.names.as_deref_mut(), least, out)
                }
                None => copy_full(&mut ops, self.names.as_deref_mut(), &mut self.cursors, out).expect(PACKED),
            }
        }
    }

    /// Appends one full or prepared op. Since its length is known, its cells are not read.
    #[inline(never)]
    pub fn put_op(&mut self, op: &[u8], out: &mut Vec<u8>) {
        let [INSERT | UPDATE | EVENT, ref rest @ ..] = *op else { return self.put_ops(op, out) };
        let at = At::take(&mut &*rest).expect(PACKED);
        *self.cursors.of(at.shard) = at.position;
        out.extend_from_slice(op);
    }

    /// Appends a prepared update, whose shard has this place in the last frame's frontier.
    #[inline(always)]
    pub fn put_update(&mut self, place: usize, update: &[u8; PREPARED_BYTES], out: &mut Vec<u8>) {
        put_update(Prepared::whole(update), self.names.as_deref_mut(), &mut self.cursors.least[place].1, out);
    }
}

/// Returns the bytes that follow the update. It runs for every change that is delivered, so all that is rare is kept apart.
#[inline(always)]
fn put_update<'a>(
    update: Prepared<'a>,
    names: Option<&mut Names>,
    least: &mut Position,
    out: &mut Vec<u8>,
) -> &'a [u8] {
    let position = update.at().position;
    let gap = position.0.checked_sub(std::mem::replace(least, position).0);
    match gap.filter(|_| names.as_ref().is_some_and(|names| names.has(update.name(), update.row()))) {
        Some(gap) => {
            if gap >= POSITION_SPAN {
                put_skip(gap, out);
            }
            update.put_short(out)
        }
        None => put_full_update(update, names, out),
    }
    .expect(PACKED)
}

#[cold]
fn put_skip(gap: u64, out: &mut Vec<u8>) {
    out.push(SKIP);
    put_varint(gap / POSITION_SPAN, out);
}

/// The update names its row, if the client takes short forms.
#[inline(never)]
fn put_full_update<'a>(
    update: Prepared<'a>,
    names: Option<&mut Names>,
    out: &mut Vec<u8>,
) -> Result<&'a [u8], Malformed> {
    let ((op, rest), [low, high, ..]) = (update.to_op()?, update.name().to_le_bytes());
    match names {
        Some(names) => {
            names.insert(update.name(), update.row());
            out.extend_from_slice(&[NAMING_UPDATE, low, high]);
            op.pack_fields(ColumnSet::ALL, out);
        }
        None => op.pack(ColumnSet::ALL, out),
    }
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
    least: SmallVec<[(ShardId, Position); 16]>,
    /// By a hash of a shard: where in `least` it was last found.
    hints: [u8; 32],
}

impl Cursors {
    #[inline]
    pub fn after(start: &Frontier) -> Self {
        let mut cursors = Self { least: SmallVec::new(), hints: [0; 32] };
        cursors.least.extend(start.iter().map(|(shard, at)| (shard, Position(at.0.saturating_add(1)))));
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

    #[inline(never)]
    fn find(&mut self, shard: ShardId) -> &mut Position {
        let index = self.least.binary_search_by_key(&shard, |(other, _)| *other).unwrap_or_else(|index| {
            self.least.insert(index, (shard, Position(1)));
            index
        });
        self.hints[Self::hash(shard)] = index as u8;
        &mut self.least[index].1
    }
}
