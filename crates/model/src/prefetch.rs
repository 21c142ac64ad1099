//! Asks the processor for memory that will soon be read.
//!
//! A busy server's rows and connections do not fit in its cache, and a miss costs as much as a thousand
//! instructions. Misses that are announced together are waited for together.

const LINE_BYTES: usize = 64;
/// Beyond this the processor sees the pattern for itself.
const BYTES_MAX: usize = 1024;

/// Does not read `value`, and has no effect but on speed.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let skew = start.addr() % LINE_BYTES;
    for offset in (0..skew + size_of_val(value).min(BYTES_MAX)).step_by(LINE_BYTES) {
        line(start.wrapping_add(offset));
    }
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
