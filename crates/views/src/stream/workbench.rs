//! Room to work in, shared by all streams, so that a frame needs next to no memory of its own.

use super::area::Reach;
use super::cut::Cut;
use super::section::Section;
use super::shared::{SharedLogs, write_changes};
use crate::plan::Plan;
use bytes::{Bytes, BytesMut};
use zonedb_model::{FastMap, Frontier, Grid, Moment};

const SHELF_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct Workbench {
    pub(super) bytes: Vec<u8>,
    pub(super) shelf: Shelf,
    pub(super) near: Vec<Reach>,
    /// The last section made for each plan that has no aim, with its frontiers. A crowd that watches
    /// the same thing from the same frontier gets the same bytes.
    shared: FastMap<u64, (Frontier, Frontier, Bytes)>,
    pub(super) logs: SharedLogs,
}

impl Workbench {
    /// Call before each lane, by when the last one's frames are gone.
    pub fn tidy(&mut self, now: Moment) {
        self.logs.tidy(now);
        self.shared.clear();
        self.shelf.rewind();
        self.bytes.clear();
        self.bytes.shrink_to(1 << 20);
    }

    /// The section that has been written to `bytes`. A large one takes the buffer with it, to save a copy.
    pub(super) fn take_section(&mut self) -> Bytes {
        if self.bytes.len() > 1 << 20 {
            std::mem::take(&mut self.bytes).into()
        } else {
            self.shelf.put(&self.bytes)
        }
    }

    /// The changes between two cuts that match a plan with no aim, or `None` if they take more than `room` bytes.
    pub(super) fn changes_of_fixed<'a>(
        &mut self,
        plan: &Plan,
        start: &Cut<'a>,
        end: &Cut<'a>,
        room: usize,
        grid: &Grid,
    ) -> Option<Bytes> {
        let shared = self.shared.get(&plan.fingerprint);
        if let Some((_, _, ops)) =
            shared.filter(|(from, to, _)| *from == start.frontier && *to == end.frontier)
        {
            self.logs.note_crowd(plan, end);
            return Some(ops.clone());
        }
        let ops = if let Some(ops) = self.logs.read(plan, start, end, grid) {
            self.shelf.put(ops)
        } else {
            let mut section = Section::new(&mut self.bytes, room);
            write_changes(plan, start, end, grid, &mut section);
            section.end_changes();
            drop(section);
            (self.bytes.len() <= room).then(|| self.take_section())?
        };
        self.shared.insert(plan.fingerprint, (start.frontier.clone(), end.frontier.clone(), ops.clone()));
        Some(ops)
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
