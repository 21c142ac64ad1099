//! Measures the process's memory, for its metrics and for `zonedb status`.

use crate::monitor::Monitor;
use anyhow::{Context, Result};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use sysinfo::{MemoryRefreshKind, Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use zonedb_format::memory::Memory;

pub const MEASURE_EVERY: Duration = Duration::from_secs(2);

static LATEST: Mutex<Memory> = Mutex::new(Memory { resident: 0, limit: 0, available: 0 });

/// Measures it now, and from then on in a thread of its own, since the kernel may make a reader of `/proc` wait.
pub fn watch(monitor: Monitor) -> Result<()> {
    let mut system = System::new().context("cannot measure memory")?;
    let mut update = move || {
        let memory = measure(&mut system).unwrap_or_default();
        *latest_mut() = memory;
        publish(&monitor, memory);
    };
    update();
    let thread = std::thread::Builder::new().name("memory".into()).spawn(move || {
        loop {
            std::thread::sleep(MEASURE_EVERY);
            update();
        }
    });
    thread.map(drop).context("cannot start the thread that measures memory")
}

/// What `watch` has last measured.
pub fn latest() -> Memory {
    *latest_mut()
}

fn latest_mut() -> MutexGuard<'static, Memory> {
    LATEST.lock().expect("no holder of this lock panics")
}

fn measure(system: &mut System) -> Option<Memory> {
    let (pid, wanted) = (Pid::from_u32(std::process::id()), ProcessRefreshKind::nothing().with_memory());
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, wanted.without_tasks());
    let process = system.process(pid)?;
    // A group's own figure for what is free leaves out the cache of files, which the kernel would give up.
    let (limit, taken) =
        process.cgroup_limits().map_or((system.total_memory(), 0), |it| (it.total_memory, it.rss));
    let available = system.available_memory().min(limit.saturating_sub(taken));
    Some(Memory { resident: process.memory(), limit, available })
}

fn publish(monitor: &Monitor, memory: Memory) {
    for (name, help, bytes) in [
        ("memory_bytes", "The resident memory of this process", memory.resident),
        ("memory_limit_bytes", "The memory of its machine, or the limit of its control group", memory.limit),
        ("memory_available_bytes", "The part of that which no process has taken", memory.available),
    ] {
        if memory.is_known() { monitor.gauge(name, help, bytes as f64) } else { monitor.forget_gauge(name) }
    }
}
