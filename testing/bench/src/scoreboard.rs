//! The few numbers that the processes of one part share while they run, in a file that each maps.

use anyhow::{Context, Result};
use memmap2::MmapRaw;
use std::fs::OpenOptions;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use zonedb_model::{Moment, Position, ShardId};

#[derive(Clone, Copy)]
pub enum Count {
    /// Bots that were online from the start, and have had a complete result for every query.
    Ready,
    Commits,
    /// Connections opened. While it rises before time 0, bots are still being redirected.
    Connections,
}

const ZERO: usize = 0;
const CLOCK_OFFSET: usize = 1;
const COUNTS: usize = 8;
const ACKNOWLEDGED: usize = 16;

pub struct Scoreboard {
    map: MmapRaw,
    shards: usize,
}

impl Scoreboard {
    pub fn open(path: &Path, shards: usize, gateways: usize) -> Result<Self> {
        let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path);
        let file = file.with_context(|| format!("opening {}", path.display()))?;
        file.set_len(((ACKNOWLEDGED + shards + gateways) * size_of::<AtomicU64>()) as u64)?;
        Ok(Self { map: MmapRaw::map_raw(&file)?, shards })
    }

    /// Time 0, once it has been chosen.
    pub fn zero(&self) -> Option<Moment> {
        Some(Moment(self.cells()[ZERO].load(Relaxed))).filter(|zero| zero.0 != 0)
    }

    pub fn set_zero(&self, zero: Moment) {
        self.cells()[ZERO].store(zero.0, Relaxed);
    }

    /// What the bots add to this machine's clock, as `host::set_clock_offset` takes it.
    pub fn clock_offset_us(&self) -> i64 {
        self.cells()[CLOCK_OFFSET].load(Relaxed) as i64
    }

    pub fn set_clock_offset(&self, offset_us: i64) {
        self.cells()[CLOCK_OFFSET].store(offset_us as u64, Relaxed);
    }

    pub fn count(&self, count: Count) -> u64 {
        self.cells()[COUNTS + count as usize].load(Relaxed)
    }

    pub fn add(&self, count: Count) {
        self.cells()[COUNTS + count as usize].fetch_add(1, Relaxed);
    }

    pub fn acknowledge(&self, shard: ShardId, position: Position) {
        if let Some(cell) = self.positions().get(usize::from(shard.0)) {
            cell.fetch_max(position.0, Relaxed);
        }
    }

    /// The highest position at which any bot has had a commit acknowledged, by shard.
    pub fn acknowledged(&self) -> impl Iterator<Item = Position> {
        self.positions().iter().map(|cell| Position(cell.load(Relaxed)))
    }

    /// A bot has come to, or left, one of the gateways that the part was given.
    pub fn add_clients(&self, gateway: usize, change: i64) {
        if let Some(cell) = self.clients().get(gateway) {
            cell.fetch_add(change as u64, Relaxed);
        }
    }

    pub fn clients_of(&self, gateway: usize) -> u64 {
        self.clients()[gateway].load(Relaxed)
    }

    fn positions(&self) -> &[AtomicU64] {
        &self.cells()[ACKNOWLEDGED..][..self.shards]
    }

    fn clients(&self) -> &[AtomicU64] {
        &self.cells()[ACKNOWLEDGED + self.shards..]
    }

    fn cells(&self) -> &[AtomicU64] {
        // SAFETY: a mapping is aligned to a page, this one lives as long as `self`, and every process
        // reaches it only through these atomics.
        unsafe {
            std::slice::from_raw_parts(self.map.as_ptr().cast(), self.map.len() / size_of::<AtomicU64>())
        }
    }
}
