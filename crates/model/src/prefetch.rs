//! Asks the processor for memory that will soon be read.
//!
//! A busy server's rows and connections do not fit in its cache, and a miss costs as much as a thousand
//! instructions. Misses that are announced together are waited for together.

use std::collections::VecDeque;
use std::ops::Range;

/// How many items to announce together. The memory of more would not stay in the first-level cache until it is read.
pub const PREFETCH_BATCH: usize = 16;
const LINE_BYTES: usize = 64;
/// Beyond this the processor sees the pattern for itself.
const BYTES_MAX: usize = 1280;

/// Does not read `value`, and has no effect but on speed.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    MemoryRange::of(value).prefetch();
}

/// Loads `value` into the cache, and has no other effect. Use it for a batch, in a loop that does little else.
///
/// A processor drops prefetches once about 20 lines are on their way. It drops no loads, and overlaps their misses too.
#[inline(always)]
pub fn preload<T>(value: &T) {
    preload_part(value, 0..size_of::<T>());
}

#[inline(always)]
fn preload_part<T>(value: &T, bytes: Range<usize>) {
    let bytes = bytes.start..bytes.end.min(size_of::<T>());
    bytes.clone().step_by(LINE_BYTES).for_each(|offset| load_byte(value, offset));
    bytes.last().inspect(|offset| load_byte(value, *offset));
}

/// Where a value was. Nothing can be read through it, so it does no harm once the value has gone.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MemoryRange {
    start: usize,
    end: usize,
}

impl MemoryRange {
    /// Does not read `value`.
    #[inline(always)]
    pub fn of<T: ?Sized>(value: &T) -> Self {
        let start = std::ptr::from_ref(value).addr();
        Self { start: start - start % LINE_BYTES, end: start + size_of_val(value).min(BYTES_MAX) }
    }

    /// Has no effect but on speed.
    #[inline(always)]
    pub fn prefetch(self) {
        let mut address = self.start;
        while address < self.end {
            line(std::ptr::without_provenance(address));
            address += LINE_BYTES;
        }
    }
}

/// An `Option` for a large value that is fetched in parts. Its tag comes first, where an `Option`'s may be in any part.
#[derive(Default)]
#[repr(u8)]
pub enum TagFirst<T> {
    #[default]
    None,
    Some(T),
}

impl<T> TagFirst<T> {
    /// Fetches the bytes at these offsets in the value, and the tag if they begin with 0. It reads nothing.
    #[inline(always)]
    pub fn prefetch(&self, bytes: Range<usize>) {
        self.range(bytes).prefetch();
    }

    #[inline(always)]
    fn range(&self, bytes: Range<usize>) -> MemoryRange {
        let tag = std::ptr::from_ref(self).addr();
        let start = tag + bytes.start;
        MemoryRange {
            start: start - start % LINE_BYTES,
            end: (tag + align_of::<T>() + bytes.end).next_multiple_of(LINE_BYTES),
        }
    }

    /// Like `prefetch`, for a batch: see [`preload`].
    #[inline(always)]
    pub fn preload(&self, bytes: Range<usize>) {
        preload_part(self, bytes.start..align_of::<T>() + bytes.end);
    }

    #[inline]
    pub fn get(&self) -> Option<&T> {
        if let Self::Some(value) = self { Some(value) } else { None }
    }

    #[inline]
    pub fn get_mut(&mut self) -> Option<&mut T> {
        if let Self::Some(value) = self { Some(value) } else { None }
    }

    pub fn take(&mut self) -> Option<T> {
        if let Self::Some(value) = std::mem::take(self) { Some(value) } else { None }
    }
}

/// Takes the first item of a queue. An empty queue starts again at the front of its buffer, which is still in the
/// cache. It would otherwise go round all the memory that its largest burst has needed.
#[inline]
pub fn pop_and_rewind<T>(queue: &mut VecDeque<T>) -> Option<T> {
    if queue.is_empty() {
        queue.clear();
    }
    queue.pop_front()
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 has the instruction, and it takes any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn line(_: *const i8) {}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn load_byte<T>(value: &T, offset: usize) {
    assert!(offset < size_of::<T>());
    let address = std::ptr::from_ref(value).cast::<u8>().wrapping_add(offset);
    // SAFETY: the byte is within `value`. It never becomes a value of Rust's, so it may be padding or part of an atomic.
    unsafe {
        std::arch::asm!("movzx {:e}, byte ptr [{}]", lateout(reg) _, in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn load_byte<T>(_: &T, _: usize) {}
