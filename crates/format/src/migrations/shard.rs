//! Reads the shards' checkpoints of folder formats 2 to 4, and of backup formats 1 and 2.

use crate::checkpoint::shard::Checkpoint;
use crate::log::DeadLetter;
use crate::shard::calls::Calls;
use crate::shard::leases::Leases;
use crate::shard::mail::{DeferredTask, Envelope};
use crate::shard::queue::Queue;
use crate::shard::row_metadata::{Pointer, Trail};
use crate::shard::system_change::Loaded;
use crate::shard::system_state::SystemState;
use crate::shard::timers::Timer;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::collections::VecDeque;
use std::sync::Arc;
use zonedb_model::codec::{self, Malformed};
use zonedb_model::{CowMap, FastMap, RowId, ShardId, Timestamp};

/// The part of the system state that every checkpoint of layout 1 has.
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

/// Layout 1 has the first fields, then three more, and then the changes that make the rest of the system state. It may end
/// after any of those.
pub fn read_layout_1(mut bytes: &[u8]) -> Result<Checkpoint, Malformed> {
    let old: Checkpoint<FirstFields> = codec::take(&mut bytes)?;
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
        game_version: take_if_present(&mut bytes)?,
        parked: take_if_present(&mut bytes)?,
        archives: take_if_present(&mut bytes)?,
        ..SystemState::default()
    };
    for change in codec::each(bytes) {
        system_state.take(change?)?;
    }
    Ok(Checkpoint { id, grid, position, stamp, rows, dependencies, inbox, system_state })
}

fn take_if_present<T: DeserializeOwned + Default>(bytes: &mut &[u8]) -> Result<T, Malformed> {
    if bytes.is_empty() { Ok(T::default()) } else { codec::take(bytes) }
}
