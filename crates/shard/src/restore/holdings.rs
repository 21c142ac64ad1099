//! What a world holds beside its rows, for an export. Each function takes all the shards, as [`rows_at_cut`](crate::rows_at_cut) does.

use crate::restore::in_transit::under_way;
use crate::shard::Shard;
use crate::state::State;
use crate::timers::gaps;
use crate::writer::idle_runs::fired_through;
use crate::writer::last_turns::{NO_TURN, own_turn, period_of};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_format::log::{DeadLetter, RowMessage};
use zonedb_format::request::{HeldJob, HeldMessage, Load};
use zonedb_format::shard::mail::{Content, DeferredTask, Envelope};
use zonedb_format::shard::order::OrderEntry;
use zonedb_format::shard::row_metadata::RowMetadata;
use zonedb_format::shard::timers::{Timer, insert_timer};
use zonedb_model::schema::Schema;
use zonedb_model::ticks::{Schedule, TickDef};
use zonedb_model::{FastMap, FastSet, RowId, Seq, Timestamp};

/// A shard lists this many of its messages at most, which bounds the size of its answer.
const MESSAGES_LISTED: usize = 256;

/// The players who have had their connect hook, and are owed their disconnect hook.
pub fn online_at_cut(shards: &[Shard]) -> FastSet<RowId> {
    let resting = shards.iter().flat_map(|shard| shard.state().system_state.leases.iter());
    let moving = travelling(shards).filter_map(|it| Some((&it.id, it.extras.leases.as_ref()?)));
    resting.chain(moving).filter(|(_, leases)| leases.online).map(|(row, _)| *row).collect()
}

/// The timers of each row that has any. A repeating one is past the runs that changed nothing, as a new writer has it.
pub fn timers_at_cut(shards: &[Shard]) -> FastMap<RowId, Vec<Timer>> {
    let mut all = FastMap::<_, Vec<_>>::default();
    for state in shards.iter().map(Shard::state) {
        for (&row, stored) in state.system_state.timers.iter() {
            for (index, timer) in stored.iter().enumerate() {
                let fired = fired_through(state, row, index).filter(|last| timer.due <= *last);
                let advanced = |(last, micros)| gaps::advanced(timer, last, Duration::from_micros(micros)).0;
                let timer = fired.zip(timer.repeat_micros).map_or_else(|| timer.clone(), advanced);
                insert_timer(all.entry(row).or_default(), timer);
            }
        }
        for task in state.system_state.deferred_tasks.after(Seq(0)) {
            if let DeferredTask::UploadTimers(timers) = &**task {
                all.extend(timers.iter().cloned());
            }
        }
    }
    all.extend(travelling(shards).filter(|it| !it.timers.is_empty()).map(|it| (it.id, it.timers.clone())));
    all
}

/// The messages, requests and replies for which the game's logic has yet to run, wherever they are.
pub fn messages_at_cut(shards: &[Shard]) -> impl Iterator<Item = &RowMessage> {
    let kept = shards.iter().map(Shard::state).flat_map(|state| {
        let entries = state.system_state.orders.values().flat_map(|order| order.values());
        let early = entries.filter_map(|entry| match entry {
            OrderEntry::Early(row_message) => Some(&**row_message),
            _ => None,
        });
        waiting_messages(state).chain(early)
    });
    under_way(shards).filter_map(message_in).chain(kept).filter(|it| it.awaits_logic())
}

/// The first such messages that one shard has. It leaves out those that wait for an earlier ordered one, since to find them
/// would take a look at every row that has an order.
pub(crate) fn held_messages(state: &State) -> Vec<HeldMessage> {
    let envelopes = state.system_state.outbox.values().flat_map(|queue| queue.after(Seq(0)));
    let sent = envelopes.filter_map(|it| Some((message_in(it)?, Some((it.to, it.seq)))));
    let all = waiting_messages(state).map(|it| (it, None)).chain(sent).filter(|(it, _)| it.awaits_logic());
    all.take(MESSAGES_LISTED).map(|(it, envelope)| HeldMessage::of(it, envelope)).collect()
}

fn message_in(envelope: &Envelope) -> Option<&RowMessage> {
    match &*envelope.content {
        Content::RowMessage(row_message) | Content::DeadLetter(row_message, _) => Some(row_message),
        _ => None,
    }
}

fn waiting_messages(State { system_state: state, .. }: &State) -> impl Iterator<Item = &RowMessage> {
    let deferred = state.deferred_tasks.after(Seq(0)).filter_map(|task| match &**task {
        DeferredTask::RowMessage(row_message) => Some(row_message),
        _ => None,
    });
    let waiting = state.parked.row_messages.values().flatten().chain(state.delayed.row_messages());
    waiting.map(|row_message| &**row_message).chain(deferred)
}

/// The start of the latest period in which any zone is known to have run this tick.
pub fn last_period_at_cut(shards: &[Shard], schema: &Schema, tick: &TickDef) -> Option<Timestamp> {
    let identity = schema.identity_of(tick);
    let periods = shards.iter().map(|shard| &shard.state().system_state).flat_map(|state| {
        let with_effect = state.ticks.iter().filter(|last| last.name == tick.name).map(|last| last.period);
        with_effect.chain(state.last_turns.get(&identity).into_iter().flatten().map(|(_, period)| *period))
    });
    periods.filter(|period| *period != NO_TURN).max()
}

/// For each tick of any game, the start of the latest period in which it has taken effect.
pub fn last_effects_at_cut(shards: &[Shard]) -> BTreeMap<&String, Timestamp> {
    let mut periods = BTreeMap::<_, Timestamp>::new();
    for last in shards.iter().flat_map(|shard| &shard.state().system_state.ticks) {
        periods.entry(&last.name).and_modify(|it| *it = last.period.max(*it)).or_insert(last.period);
    }
    periods
}

/// The period of the last turn in this tick, for each row that has had one.
pub fn turns_at_cut(shards: &[Shard], schema: &Schema, tick: &TickDef) -> FastMap<RowId, Timestamp> {
    let tick = &schema.identity_of(tick);
    let Schedule::EveryRow(_, table) = tick.schedule else { return FastMap::default() };
    let resting = shards.iter().map(Shard::state).flat_map(|state| {
        let (orders, spans) = (&state.system_state.orders, state.system_state.last_turns.get(tick));
        state.rows.keys().filter(move |row| row.table() == table).filter_map(move |row| {
            Some((*row, own_turn(orders.get(row), tick).or_else(|| Some(period_of(spans?, *row)))?))
        })
    });
    let moving = travelling(shards).filter_map(|it| Some((it.id, own_turn(Some(&it.extras.order), tick)?)));
    moving.chain(resting).filter(|(_, period)| *period != NO_TURN).collect()
}

/// The jobs and other records that each shard holds for good, each with whether a load under that id has come to make rows there.
pub fn held_jobs(shards: &[Shard]) -> impl Iterator<Item = (HeldJob, bool)> {
    shards.iter().flat_map(|shard| {
        let system_state = &shard.state().system_state;
        let loaded = BTreeSet::from_iter(system_state.loads.iter().map(|it| Load::job_of(it.id)));
        system_state.jobs.iter().map(move |(&id, &digest)| (HeldJob { id, digest }, loaded.contains(&id)))
    })
}

impl Shard {
    /// The start hooks that have succeeded here, in any game.
    pub fn started(&self) -> &[String] {
        &self.state().system_state.started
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
