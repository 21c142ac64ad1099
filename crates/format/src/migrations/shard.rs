//! Reads the shards' checkpoints of folder formats 2 to 5, and of the backups of their releases.

use crate::checkpoint::shard::Checkpoint;
use crate::log::{DeadLetter, Expected, RowTransfer};
use crate::minting::KeyHistory;
use crate::registry::Fingerprint;
use crate::shard::calls::{Archive, Calls};
use crate::shard::delayed::Delayed;
use crate::shard::leases::Leases;
use crate::shard::mail::{DeferredTask, Envelope};
use crate::shard::order::Order;
use crate::shard::parked::Parked;
use crate::shard::queue::Queue;
use crate::shard::row_metadata::{Pointer, Trail};
use crate::shard::system_change::{Exchange, Loaded, LostHistory, UploadProgress};
use crate::shard::system_state::SystemState;
use crate::shard::tick_past::Past;
use crate::shard::ticks::LastRun;
use crate::shard::timers::Timer;
use crate::shared::Version;
use serde::Deserialize;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use zonedb_model::codec::{self, Malformed, take_if_present};
use zonedb_model::shared::RowEdit;
use zonedb_model::ticks::Interval;
use zonedb_model::{CowMap, FastMap, Frontier, Key, Position, RowId, ShardId, TableId, Timestamp};

/// The part of the system state with which both layouts begin.
#[derive(Deserialize)]
struct FirstFields {
    outbox: FastMap<ShardId, Queue<Envelope>>,
    deferred_tasks: Queue<Arc<DeferredTask>>,
    trails: CowMap<RowId, Arc<Trail>>,
    pointers: CowMap<RowId, Pointer>,
    timers: CowMap<RowId, Vec<Timer>>,
    leases: CowMap<RowId, Leases>,
    calls: CowMap<RowId, Arc<Calls>>,
    forgotten: Timestamp,
    minted: u64,
    loads: VecDeque<Loaded>,
    dead_letters: VecDeque<Arc<DeadLetter>>,
}

/// What follows those in layout 2.
#[derive(Deserialize)]
struct SecondFields {
    game_version: u64,
    parked: Parked,
    archives: CowMap<RowId, VecDeque<Archive>>,
    started: Vec<String>,
    ticks: Vec<LastRun>,
    exchanges: CowMap<Position, Arc<Exchange>>,
    orders: CowMap<RowId, Order>,
    shared_version: Version,
    upload: Option<UploadProgress>,
    staged: FastMap<u32, Arc<[RowEdit]>>,
    withheld: FastMap<RowId, u32>,
    detained: FastMap<(RowId, ShardId), ()>,
    tick_pasts: FastMap<usize, Past>,
    tick_tables: FastMap<(usize, TableId), Interval>,
    jobs: FastMap<u64, u64>,
    lost_history: Option<LostHistory>,
    key_history: KeyHistory,
    visited_by_deleted: FastMap<ShardId, ()>,
    key_limit: Option<u64>,
    delayed: Delayed,
    registry: CowMap<Key, Fingerprint>,
    expected: FastMap<Expected, ()>,
    row_transfers: BTreeMap<(Position, RowId), RowTransfer>,
    landings: FastMap<Position, Frontier>,
}

/// Layout 1 has the first fields, then three more, and then the changes that make the rest of the system state. It may end
/// after any of those.
pub fn read_layout_1(mut bytes: &[u8]) -> Result<Checkpoint, Malformed> {
    let old = codec::take(&mut bytes)?;
    let later = SystemState {
        game_version: take_if_present(&mut bytes)?.unwrap_or_default(),
        parked: take_if_present(&mut bytes)?.unwrap_or_default(),
        archives: take_if_present(&mut bytes)?.unwrap_or_default(),
        ..SystemState::default()
    };
    assemble(old, later, bytes)
}

/// Layout 2 has the first and the second fields, and then the changes that make the rest of the system state.
pub fn read_layout_2(mut bytes: &[u8]) -> Result<Checkpoint, Malformed> {
    let (old, second): (_, SecondFields) = codec::take(&mut bytes)?;
    let later = SystemState {
        game_version: second.game_version,
        parked: second.parked,
        archives: second.archives,
        started: second.started,
        ticks: second.ticks,
        exchanges: second.exchanges,
        orders: second.orders,
        shared_version: second.shared_version,
        upload: second.upload,
        staged: second.staged,
        withheld: second.withheld,
        detained: second.detained,
        tick_pasts: second.tick_pasts,
        tick_tables: second.tick_tables,
        jobs: second.jobs,
        lost_history: second.lost_history,
        key_history: second.key_history,
        visited_by_deleted: second.visited_by_deleted,
        key_limit: second.key_limit,
        delayed: second.delayed,
        registry: second.registry,
        expected: second.expected,
        row_transfers: second.row_transfers,
        landings: second.landings,
        ..SystemState::default()
    };
    assemble(old, later, bytes)
}

fn assemble(
    old: Checkpoint<FirstFields>,
    later: SystemState,
    changes: &[u8],
) -> Result<Checkpoint, Malformed> {
    let Checkpoint { id, grid, position, stamp, rows, dependencies, inbox, system_state: first } = old;
    let mut system_state = SystemState {
        outbox: first.outbox,
        deferred_tasks: first.deferred_tasks,
        trails: first.trails,
        pointers: first.pointers,
        timers: first.timers,
        leases: first.leases,
        calls: first.calls,
        forgotten: first.forgotten,
        minted: first.minted,
        loads: first.loads,
        dead_letters: first.dead_letters,
        ..later
    };
    for change in codec::each(changes) {
        system_state.take(change?)?;
    }
    Ok(Checkpoint { id, grid, position, stamp, rows, dependencies, inbox, system_state })
}
