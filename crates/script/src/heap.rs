//! QuickJS's allocator. It charges the run's budget, and abandons the run where another allocator would refuse.

use crate::arena::Arena;
use crate::budget::Budget;
use crate::guard;
use crate::js::{Cx, Js};
use rquickjs::allocator::Allocator;
use rquickjs::qjs;
use std::cell::Cell;
use std::ptr::{NonNull, null_mut};
use std::rc::Rc;

/// What the allocator shares with the engine that owns it.
pub(crate) struct Heap {
    pub arena: Arena,
    budget: Rc<Budget>,
    /// Set while the game's code may run. QuickJS's own start and end are not charged.
    pub running: Cell<Option<NonNull<qjs::JSContext>>>,
    /// Set when this allocator abandons a run: the run's stack trace, or nothing if it could not be had.
    pub abandoned_at: Cell<Option<String>>,
    /// A test's run is abandoned after this many more allocations.
    #[cfg(test)]
    pub allocations_left: Cell<Option<usize>>,
}

impl Heap {
    pub fn new(arena: Arena, budget: Rc<Budget>) -> Self {
        Self {
            arena,
            budget,
            running: Cell::new(None),
            abandoned_at: Cell::new(None),
            #[cfg(test)]
            allocations_left: Cell::new(None),
        }
    }

    /// # Safety
    /// `block` must be null, or a live block of the arena.
    unsafe fn resize(&self, block: *mut u8, bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises that the block is ours.
        let (old_bytes, resize) = unsafe { (Arena::size_of(block), || self.arena.resize(block, bytes)) };
        let Some(context) = self.running.get() else { return resize() };
        let is_allowed = self.may_allocate(bytes.saturating_sub(old_bytes)) || guard::is_leaving();
        let block = if is_allowed { resize() } else { null_mut() };
        if block.is_null() {
            guard::abandon(|| {
                self.abandoned_at.set(Some(String::new()));
                // SAFETY: the context is running.
                self.abandoned_at.set(Some(unsafe { stack_trace(context) }.unwrap_or_default()));
            });
        }
        block
    }

    fn may_allocate(&self, bytes: usize) -> bool {
        #[cfg(test)]
        if self.allocations_left.replace(self.allocations_left.get().and_then(|left| left.checked_sub(1)))
            == Some(0)
        {
            return false;
        }
        self.budget.may_allocate(bytes, self.arena.allocated_bytes())
    }
}

/// Makes an error for the sake of its stack trace, as QuickJS itself does when an allocation fails.
///
/// # Safety
/// The engine is in the middle of an operation, and must be abandoned afterwards.
unsafe fn stack_trace(context: NonNull<qjs::JSContext>) -> Option<String> {
    // SAFETY: the context is live. The collector is switched off, so that it meets no half-built object.
    let error = unsafe {
        qjs::JS_SetGCThreshold(qjs::JS_GetRuntime(context.as_ptr()), qjs::size_t::MAX);
        Js::from_raw(Cx::from_raw(context), qjs::JS_NewError(context.as_ptr()))
    };
    error.as_object()?.get("stack").ok()
}

/// A heap in the form that rquickjs takes.
pub(crate) struct Shared(pub Rc<Heap>);

// SAFETY: every block is the arena's, which aligns it as `malloc` does and records its size.
unsafe impl Allocator for Shared {
    fn alloc(&mut self, size: usize) -> *mut u8 {
        // SAFETY: a null block is allowed.
        unsafe { self.0.resize(null_mut(), size) }
    }

    fn calloc(&mut self, count: usize, size: usize) -> *mut u8 {
        let bytes = count.saturating_mul(size);
        let block = self.alloc(bytes);
        if !block.is_null() {
            // SAFETY: the block has just been allocated with this size.
            unsafe { block.write_bytes(0, bytes) };
        }
        block
    }

    unsafe fn dealloc(&mut self, block: *mut u8) {
        // SAFETY: the caller promises that the block is ours.
        unsafe { self.0.arena.free(block) }
    }

    unsafe fn realloc(&mut self, block: *mut u8, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the block is ours.
        unsafe { self.0.resize(block, size) }
    }

    unsafe fn usable_size(block: *mut u8) -> usize {
        // SAFETY: the caller promises that the block is ours.
        unsafe { Arena::size_of(block) }
    }
}
