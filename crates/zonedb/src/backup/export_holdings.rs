//! What a world holds beside its rows: the part that an export carries, and why it cannot carry the rest.

use crate::operate::lags::Lag;
use crate::operate::timers::{self, ExportedTimer, Time};
use std::collections::BTreeMap;
use zonedb_backup::Restored;
use zonedb_format::shard::timers::Timer;
use zonedb_model::schema::Schema;
use zonedb_model::ticks::Schedule;
use zonedb_model::{FastMap, FastSet, Key, RowId, Timestamp};
use zonedb_script::Handlers;

/// The default is that of an export which has only rows.
#[derive(Default)]
pub struct Holdings {
    handlers: Handlers,
    /// Only those of rows that are exported.
    timers: FastMap<RowId, Vec<Timer>>,
    /// The players who have rows, and are owed their `onDisconnect`.
    pub online: FastSet<RowId>,
    /// The last period in which each tick has run, if the world has ever had a tick.
    pub ticks: Option<BTreeMap<String, Time>>,
    pub lags: Vec<Lag>,
    /// By the names of the ticks.
    turns: Vec<(String, FastMap<RowId, Timestamp>)>,
    /// A sentence for each kind of thing that cannot be carried, with what to do about it.
    pub obstacles: Vec<String>,
}

impl Holdings {
    pub fn of(restored: &Restored) -> Self {
        let (shards, schema) = (&restored.shards[..], &restored.game.schema);
        let (mut all_timers, mut rowless) =
            (zonedb_shard::timers_at_cut(shards), zonedb_shard::online_at_cut(shards));
        let mut holdings = Self { handlers: Handlers::of(&restored.game), ..Self::default() };
        if !all_timers.is_empty() || !rowless.is_empty() {
            for id in zonedb_shard::rows_at_cut(shards)
                .map(|row| row.id)
                .filter(|id| !schema.is_dropped(id.table()))
            {
                holdings.timers.extend(all_timers.remove_entry(&id));
                let is_owed =
                    |row: &RowId| holdings.handlers.has_disconnect && schema.presence == Some(row.table());
                holdings.online.extend(rowless.take(&id).filter(is_owed));
            }
        }
        holdings.ticks = (!zonedb_shard::last_effects_at_cut(shards).is_empty()).then(BTreeMap::new);
        for tick in schema.ticks().filter(|it| it.schedule != Schedule::ZoneStart) {
            let (latest, grid) =
                (zonedb_shard::last_period_at_cut(shards, schema, tick), restored.world.grid);
            holdings.ticks.get_or_insert_default().extend(latest.map(|it| (tick.name.clone(), Time(it))));
            for (zone, shard) in grid.shards().zip(shards) {
                let period = zonedb_shard::last_period_at_cut(std::slice::from_ref(shard), schema, tick);
                if period != latest && matches!(tick.schedule, Schedule::EveryZone(_)) {
                    let (tick, area_mm) = (tick.name.clone(), grid.area(zone));
                    holdings.lags.push(Lag { tick, area_mm, period: period.map(Time) });
                }
            }
            holdings.turns.push((tick.name.clone(), zonedb_shard::turns_at_cut(shards, schema, tick)));
        }
        holdings.find_obstacles(restored, rowless);
        holdings
    }

    /// A row's timers, and the keys that they name.
    pub fn timers_of(&self, schema: &Schema, row: RowId) -> (Vec<ExportedTimer>, Vec<Key>) {
        let timers = self.timers.get(&row).map_or(&[][..], Vec::as_slice);
        (timers::write(schema, &self.handlers, timers), timers::keys_in(&self.handlers, timers))
    }

    /// The period of a row's last turn in each of its table's ticks.
    pub fn turns_of(&self, row: RowId) -> BTreeMap<&str, Time> {
        self.turns.iter().filter_map(|(name, rows)| Some((name.as_str(), Time(*rows.get(&row)?)))).collect()
    }

    fn find_obstacles(&mut self, restored: &Restored, mut rowless: FastSet<RowId>) {
        let (shards, schema) = (&restored.shards[..], &restored.game.schema);
        if let Some(messages) = tally(zonedb_shard::messages_at_cut(shards).map(|it| &it.handler)) {
            self.obstacles.push(format!(
                "Messages or exchanges are under way: {messages}. Stop the calls, timers and ticks: run \
                 `zonedb publish --pause`, and export again. If `zonedb status` lists a function that waits, publish a correction"
            ));
        }
        let unfit =
            self.timers.values().flatten().filter(|it| timers::params_of(&self.handlers, it).is_none());
        if let Some(timers) = tally(unfit.map(|timer| &timer.handler)) {
            self.obstacles.push(format!(
                "The game has no handler that takes these timers: {timers}. Publish a game that does, or wait until they \
                 have become dead letters"
            ));
        }
        let zones = &shards[..restored.world.grid.zone_count()];
        let hooks = schema.ticks().filter(|it| it.schedule == Schedule::ZoneStart).map(|it| &it.name);
        let owed =
            hooks.flat_map(|hook| zones.iter().filter(|it| !it.started().contains(hook)).map(move |_| hook));
        if let Some(hooks) = tally(owed) {
            self.obstacles.push(format!(
                "Start hooks have yet to succeed in some zones: {hooks}. `zonedb status` says why"
            ));
        }
        rowless.retain(|row| self.handlers.has_disconnect && schema.presence == Some(row.table()));
        if !rowless.is_empty() {
            self.obstacles.push(format!(
                "{} players without a row are online, and are owed their `onDisconnect`. Stop the gateways, and wait \
                 until it has run",
                rowless.len()
            ));
        }
    }
}

/// Says that rows lack what these messages carry, which are given by their handlers, unless there are none.
pub fn warn_of_messages<'a>(handlers: impl Iterator<Item = &'a String>) {
    if let Some(messages) = tally(handlers) {
        eprintln!(
            "warning: messages or replies were under way at this moment, and what they carry is in no row: at least {}",
            zonedb_server::printing::one_line(&messages)
        );
    }
}

/// Says how often each name comes, unless none does.
fn tally<'a>(names: impl Iterator<Item = &'a String>) -> Option<String> {
    let mut counts = BTreeMap::<_, usize>::new();
    names.for_each(|name| *counts.entry(name).or_default() += 1);
    let counts = Vec::from_iter(counts.iter().map(|(name, count)| format!("{count} for `{name}`")));
    (!counts.is_empty()).then(|| counts.join(", "))
}
