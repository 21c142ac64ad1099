//! All of a node's threads may share one processor. These tell the kernel which should have it, and bear only on speed.

use std::time::Duration;

/// The calling thread gets about a quarter while the core wants the processor, and is the first to be interrupted.
pub fn give_way() {
    schedule(5, Duration::from_millis(2));
}

/// The calling thread takes nothing from another that needs up to two thirds of the processor, and gets the rest.
pub fn use_spare_time() {
    schedule(3, Duration::from_millis(2));
}

/// When the calling thread wakes, it interrupts those with a longer `slice`. Its share is unchanged.
pub fn go_before_others(slice: Duration) {
    schedule(0, slice);
}

/// Linux heeds the slice from 6.12 on, and needs no privilege for either.
#[cfg(target_os = "linux")]
fn schedule(nicer_by: i32, slice: Duration) {
    // SAFETY: both act on the calling thread, and `attributes` is a whole `sched_attr` that outlives the call.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        attributes.size = size_of_val(&attributes) as u32;
        attributes.sched_nice = libc::nice(nicer_by);
        attributes.sched_runtime = slice.as_nanos() as u64;
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn schedule(_: i32, _: Duration) {}
