//! The machine that this runs on: its clocks, its cores and its processes. Linux only.

use anyhow::{Context, Result};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::signal::Signal;
use nix::time::{ClockId, clock_gettime};
use nix::unistd::{Pid, SysconfVar, sysconf};
use serde::{Deserialize, Serialize};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use zonedb_model::{Moment, Timestamp};

const PAGE_BYTES: usize = 4096;

static CLOCK_OFFSET_US: AtomicI64 = AtomicI64::new(0);
static LATEST_US: AtomicU64 = AtomicU64::new(0);

/// The run's clock: this machine's steady clock plus its offset, which is 0 unless the run has several machines.
/// When the offset is corrected downwards the clock stands still for that long, so that it never goes back.
#[inline]
pub fn now() -> Moment {
    match clock_offset_us() {
        0 => machine_now(),
        offset => {
            let time = machine_now().0.saturating_add_signed(offset);
            Moment(time.max(LATEST_US.fetch_max(time, Relaxed)))
        }
    }
}

#[inline]
pub fn clock_offset_us() -> i64 {
    CLOCK_OFFSET_US.load(Relaxed)
}

pub fn set_clock_offset(offset_us: i64) {
    CLOCK_OFFSET_US.store(offset_us, Relaxed);
}

/// The kernel's steady clock, which all the processes of one machine share.
#[inline]
pub fn machine_now() -> Moment {
    let time = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("every Linux has a steady clock");
    Moment(time.tv_sec() as u64 * 1_000_000 + time.tv_nsec() as u64 / 1000)
}

/// The wall clock at `Moment(0)`.
pub fn epoch() -> Timestamp {
    let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Timestamp((wall.as_micros() as u64).saturating_sub(now().0))
}

/// The moment at which the wall clock shows this many seconds since 1970.
pub fn moment_at(seconds: f64) -> Moment {
    Moment(((seconds * 1e6) as u64).saturating_sub(epoch().0))
}

pub async fn sleep_until(moment: Moment) {
    tokio::time::sleep(moment - now()).await;
}

/// The cores that this process may use, the idlest first.
pub fn cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(Pid::from_raw(0)).context("reading this process's affinity")?;
    let mut cores: Vec<_> = (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true)).collect();
    let before = std::fs::read_to_string("/proc/stat")?;
    std::thread::sleep(Duration::from_millis(100));
    let after = std::fs::read_to_string("/proc/stat")?;
    let idle = |stat: &str, core: usize| -> Option<i64> {
        let line = stat.lines().find_map(|line| line.strip_prefix(&format!("cpu{core} ")))?;
        line.split_whitespace().nth(3)?.parse().ok()
    };
    cores.sort_by_cached_key(|&core| idle(&before, core).unwrap_or(0) - idle(&after, core).unwrap_or(0));
    Ok(cores)
}

fn set_of(cores: &[usize]) -> Result<CpuSet> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|core| set.set(*core))?;
    Ok(set)
}

/// Holds every thread of this process, and those that it will start, to these cores.
pub fn confine(cores: &[usize]) -> Result<()> {
    let set = set_of(cores)?;
    for task in std::fs::read_dir("/proc/self/task")? {
        // A thread may end meanwhile.
        let _ = sched_setaffinity(Pid::from_raw(task?.file_name().to_string_lossy().parse()?), &set);
    }
    Ok(())
}

/// A process that is killed when this is dropped, or when the thread that started it ends in any way.
pub struct Process(pub Child);

impl Process {
    pub fn start(command: &mut Command, cores: &[usize]) -> Result<Self> {
        let set = set_of(cores)?;
        let prepare = move || {
            nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
            Ok(sched_setaffinity(Pid::from_raw(0), &set)?)
        };
        // SAFETY: between the fork and the exec, `prepare` makes two system calls and allocates nothing.
        let child = unsafe { command.pre_exec(prepare) }.process_group(0).spawn();
        child.map(Self).with_context(|| format!("starting {}", command.get_program().display()))
    }

    pub fn signal(&self, signal: Signal) {
        // It fails only if the process has ended, which is noticed elsewhere.
        let _ = nix::sys::signal::kill(Pid::from_raw(self.0.id() as i32), signal);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// What a process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu: Duration,
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
}

impl Usage {
    /// `None` once the process has ended.
    pub fn of(pid: u32) -> Option<Self> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: f64 = user_and_system.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<_>>()?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let bytes = |field| Some(kilobytes(&status, field)? * 1024);
        let cpu = Duration::from_secs_f64(ticks / sysconf(SysconfVar::CLK_TCK).ok()?? as f64);
        Some(Self { cpu, memory_bytes: bytes("VmRSS:")?, peak_memory_bytes: bytes("VmHWM:")? })
    }
}

/// How a thread has spent its time since it started, in seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ThreadTimes {
    /// The process's first thread is called `main`.
    pub name: String,
    /// These two are sampled at the kernel's ticks, and add up to about `running`, which is exact.
    pub user: f64,
    pub kernel: f64,
    pub running: f64,
    /// It could have run, and waited for a core.
    pub runnable: f64,
}

/// A process's threads, by their ids.
pub fn thread_times(pid: u32) -> std::collections::BTreeMap<u32, ThreadTimes> {
    let of_thread = |thread: std::fs::DirEntry| {
        let read = |file| std::fs::read_to_string(thread.path().join(file)).ok();
        let (id, stat, schedstat) =
            (thread.file_name().to_str()?.parse().ok()?, read("stat")?, read("schedstat")?);
        let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
        let field = |text: &str, index| text.split_whitespace().nth(index)?.parse::<f64>().ok();
        let ticks_a_second = sysconf(SysconfVar::CLK_TCK).ok()?? as f64;
        let times = ThreadTimes {
            name: if id == pid { "main" } else { name }.to_owned(),
            user: field(fields, 11)? / ticks_a_second,
            kernel: field(fields, 12)? / ticks_a_second,
            running: field(&schedstat, 0)? / 1e9,
            runnable: field(&schedstat, 1)? / 1e9,
        };
        Some((id, times))
    };
    std::fs::read_dir(format!("/proc/{pid}/task"))
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(of_thread)
        .collect()
}

/// Touches this much memory, or a quarter of what is free, and gives it back. A new virtual machine may get each page
/// from its host only when that is first touched, which stops a process for 5 ms a huge page.
pub fn warm_memory(bytes: u64, threads: usize) -> Result<()> {
    let about = std::fs::read_to_string("/proc/meminfo")?;
    let free = kilobytes(&about, "MemFree:").context("reading how much memory is free")? * 1024;
    let mut memory = memmap2::MmapMut::map_anon(bytes.min(free / 4).max(1) as usize)?;
    let _ = memory.advise(memmap2::Advice::HugePage);
    let share = memory.len().div_ceil(threads);
    std::thread::scope(|scope| {
        for part in memory.chunks_mut(share) {
            scope.spawn(|| {
                std::hint::black_box(part).iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 1)
            });
        }
    });
    Ok(())
}

fn kilobytes(lines: &str, field: &str) -> Option<u64> {
    lines.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().next()?.parse().ok()
}

/// The space that a folder's files take. Those that are removed meanwhile count for nothing.
pub fn disk_bytes(folder: &Path) -> u64 {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    let size = |entry: std::fs::DirEntry| {
        let about = entry.metadata().ok()?;
        Some(if about.is_dir() { disk_bytes(&entry.path()) } else { about.blocks() * 512 })
    };
    entries.filter_map(size).sum()
}

/// Lets this process, and those it starts, open as many files as the system allows them. Returns how many.
pub fn file_limit() -> Result<u64> {
    use nix::sys::resource::{Resource, getrlimit, setrlimit};
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard)?;
    Ok(hard)
}
