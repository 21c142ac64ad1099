//! What a world holds beside its rows, for an export. Each function takes all the shards, as [`Shard::rows_at_cut`] does.

use crate::restore::in_transit::under_way;
use crate::shard::Shard;
use crate::timers::gaps;
use crate::writer::idle_runs::fired_through;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::log::{DeadLetter, RowMessage};
use zonedb_format::shard::mail::{Content, DeferredTask};
use zonedb_format::shard::order::OrderEntry;
use zonedb_format::shard::row_metadata::RowMetadata;
use zonedb_format::shard::timers::{Timer, insert_timer};
use zonedb_model::{FastMap, FastSet, RowId, Seq, Timestamp};

impl Shard {
    /// The players who have had their connect hook, and are owed their disconnect hook.
    pub fn online_at_cut(shards: &[Self]) -> FastSet<RowId> {
        let resting = shards.iter().flat_map(|shard| shard.state().system_state.leases.iter());
        let moving = travelling(shards).filter_map(|it| Some((&it.id, it.extras.leases.as_ref()?)));
        resting.chain(moving).filter(|(_, leases)| leases.online).map(|(row, _)| *row).collect()
    }

    /// The timers of each row that has any. A repeating one is past the runs that changed nothing, as a new writer has it.
    pub fn timers_at_cut(shards: &[Self]) -> FastMap<RowId, Vec<Timer>> {
        let mut all = FastMap::<_, Vec<_>>::default();
        for state in shards.iter().map(Self::state) {
            for (&row, stored) in state.system_state.timers.iter() {
                for (index, timer) in stored.iter().enumerate() {
                    let fired = fired_through(state, row, index).filter(|last| timer.due <= *last);
                    let advanced =
                        |(last, micros)| gaps::advanced(timer, last, Duration::from_micros(micros)).0;
                    let timer = fired.zip(timer.repeat_micros).map_or_else(|| timer.clone(), advanced);
                    insert_timer(all.entry(row).or_default(), timer);
                }
            }
        }
        all.extend(
            travelling(shards).filter(|it| !it.timers.is_empty()).map(|it| (it.id, it.timers.clone())),
        );
        all
    }

    /// The messages, requests and replies for which the game's logic has yet to run, wherever they are.
    pub fn messages_at_cut(shards: &[Self]) -> impl Iterator<Item = &RowMessage> {
        let sent = under_way(shards).filter_map(|envelope| match &*envelope.content {
            Content::RowMessage(row_message) | Content::DeadLetter(row_message, _) => Some(row_message),
            _ => None,
        });
        let kept = shards.iter().map(|shard| &shard.state().system_state).flat_map(|state| {
            let deferred = state.deferred_tasks.after(Seq(0)).filter_map(|task| match &**task {
                DeferredTask::RowMessage(row_message) => Some(row_message),
                _ => None,
            });
            let early =
                state.orders.values().flat_map(|order| order.values()).filter_map(|entry| match entry {
                    OrderEntry::Early(row_message) => Some(row_message),
                    _ => None,
                });
            let waiting = state.parked.row_messages.values().flatten().chain(state.delayed.row_messages());
            deferred.chain(waiting.chain(early).map(|row_message| &**row_message))
        });
        sent.chain(kept).filter(|it| it.leg.runs_logic() && it.event().is_none())
    }

    /// For each tick: the start of the latest period in which it has changed something in any zone.
    pub fn ticks_at_cut(shards: &[Self]) -> BTreeMap<&str, Timestamp> {
        let mut periods = BTreeMap::new();
        for last in shards.iter().flat_map(|shard| &shard.state().system_state.ticks) {
            let period = periods.entry(last.name.as_str()).or_insert(last.period);
            *period = last.period.max(*period);
        }
        periods
    }

    /// Whether the start hook of this name has succeeded here.
    pub fn has_started(&self, hook: &str) -> bool {
        self.state().system_state.started.iter().any(|name| name == hook)
    }

    /// Its dead letters, oldest first.
    pub fn stored_dead_letters(&self) -> impl Iterator<Item = &DeadLetter> {
        self.state().system_state.dead_letters.iter().map(|letter| &**letter)
    }
}

/// The metadata of the rows that are between two shards, and of the deleted ones that is on its way home.
fn travelling(shards: &[Shard]) -> impl Iterator<Item = &RowMetadata> {
    under_way(shards).flat_map(|envelope| {
        let (moving, deleted) = match &*envelope.content {
            Content::Bundle { rows, .. } => (&rows[..], &[][..]),
            Content::Tombstones(deleted) => (&[][..], &deleted[..]),
            _ => (&[][..], &[][..]),
        };
        moving.iter().map(|(_, metadata)| metadata).chain(deleted)
    })
}
