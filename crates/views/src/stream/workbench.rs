//! Room to work in, shared by all streams, so that a frame needs next to no memory of its own.

use super::crowds::Crowds;
use super::part::Part;
use super::section::Output;
use super::walk::Walk;
use crate::plan::{Plan, Projection};
use bytes::{Bytes, BytesMut};
use std::sync::Arc;
use zonedb_model::{FastMap, Moment};

const SHELF_BYTES: usize = 128 << 10;
const SPARE_LISTS_MAX: usize = 64;

#[derive(Default)]
pub struct Workbench {
    /// By the low byte of its hash: the projection that a query has last gone live with.
    projections: FastMap<u8, Arc<Projection>>,
    /// The buffers of the last section, for the next.
    pub(super) spare: Output,
    /// Empty lists that finished drafts have left.
    pub(super) spare_parts: Vec<Part>,
    pub(super) spare_walks: Vec<Vec<Walk>>,
    pub(super) shelf: Shelf,
    pub(super) crowds: Crowds,
}

impl Workbench {
    /// Call before each lane, by when the last one's frames are gone.
    pub fn tidy(&mut self, now: Moment) {
        self.crowds.tidy(now);
        self.shelf.rewind();
    }

    /// Has a plan use the projections of earlier ones where they are equal. One that many clients read stays in the cache.
    pub(super) fn share_projections(&mut self, plan: &mut Plan) {
        for own in plan.selections.iter_mut().map(|selection| &mut selection.projection) {
            match self.projections.get(&(own.hash as u8)) {
                Some(known) if known.hash == own.hash => *own = known.clone(),
                _ => _ = self.projections.insert(own.hash as u8, own.clone()),
            }
        }
    }

    /// Keeps the memory of a finished draft's parts.
    #[inline]
    pub(super) fn recycle(&mut self, parts: &mut Vec<Part>) {
        for part in parts.iter_mut().filter(|part| part.walks.capacity() > 0) {
            part.walks.clear();
            if self.spare_walks.len() < SPARE_LISTS_MAX {
                self.spare_walks.push(std::mem::take(&mut part.walks));
            }
        }
        parts.clear();
        self.spare_parts = std::mem::take(parts);
    }

    /// Empty buffers for a section.
    #[inline]
    pub(super) fn take_output(&mut self) -> Output {
        std::mem::take(&mut self.spare)
    }

    /// The ops of a finished section.
    #[inline]
    pub(super) fn finish(&mut self, out: Output) -> Bytes {
        self.spare = out;
        self.take_ops()
    }

    /// The same for one that has been written in the spare buffers. A large one keeps its buffer, to save a copy.
    #[inline]
    pub(super) fn take_ops(&mut self) -> Bytes {
        let bytes = &mut self.spare.bytes;
        let ops = if bytes.len() > 1 << 20 { std::mem::take(bytes).into() } else { self.shelf.put(bytes) };
        self.spare.clear();
        ops
    }
}

/// Holds the parts of frames until they are sent, and is then used again. The allocator would put them among
/// rows of the same size, in memory that has long left the cache.
#[derive(Default)]
pub struct Shelf(BytesMut);

impl Shelf {
    pub fn put(&mut self, bytes: &[u8]) -> Bytes {
        if bytes.is_empty() || bytes.len() > SHELF_BYTES / 4 {
            return Bytes::copy_from_slice(bytes);
        }
        if self.0.capacity() < bytes.len() && !self.0.try_reclaim(bytes.len()) {
            self.0 = BytesMut::with_capacity(SHELF_BYTES);
        }
        self.0.extend_from_slice(bytes);
        self.0.split().freeze()
    }

    /// Starts again from the front, if all that it held has been sent.
    fn rewind(&mut self) {
        _ = self.0.try_reclaim(SHELF_BYTES);
    }
}
