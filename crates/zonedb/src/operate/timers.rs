//! A row's timers and a world's ticks, as an export writes them and a load reads them.

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use std::time::{Duration, UNIX_EPOCH};
use zonedb_format::map::Map;
use zonedb_format::shard::timers::{Timer, insert_timer};
use zonedb_model::named_keys::keys_in_fields;
use zonedb_model::schema::{self, Field, Schema};
use zonedb_model::{HistoryId, Key, Phase, Timestamp};
use zonedb_operator::Operator;
use zonedb_protocol::json::{self, Unambiguous};
use zonedb_script::Handlers;

/// The last microsecond of the year 9999. It stands for all later times, and so for never.
const LATEST: Timestamp = Timestamp(253_402_300_799_999_999);

/// A time in RFC 3339 form, to the microsecond.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Time(pub Timestamp);

impl From<Time> for String {
    fn from(Time(time): Time) -> Self {
        humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(time.min(LATEST).0)).to_string()
    }
}

impl TryFrom<String> for Time {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let time = crate::backup::time(&text).map_err(|why| format!("`{text:.40}` is not a time: {why}"))?;
        Ok(Self(if time < LATEST { time } else { Timestamp(u64::MAX) }))
    }
}

/// One timer. Its arguments go by their names, since each world numbers them in its own way.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExportedTimer {
    handler: String,
    due: Time,
    #[serde(default, deserialize_with = "arguments")]
    args: Json,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "json::whole")]
    interval_micros: Option<u64>,
    /// See [`Timer::unfired`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unfired: Vec<(Time, Time)>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "json::whole")]
    payer: Option<Key>,
}

fn arguments<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Json, D::Error> {
    Unambiguous::deserialize(deserializer).map(|args| args.0)
}

/// The row of a shared table and its timers, in the file of shared tables.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SharedTimers {
    pub table: String,
    pub key: Key,
    pub timers: Vec<ExportedTimer>,
}

/// How many of these timers do not repeat and are due by `now`.
pub fn overdue(timers: &[Timer], now: Timestamp) -> usize {
    timers.iter().filter(|it| it.repeat_micros.is_none() && it.due <= now).count()
}

/// Whether the timers that this cluster has exported may have fired in the world, which does not remember that.
/// A moved world may have had the rows of any cluster, since it knows only the last of several that were moved in turn.
pub async fn may_have_fired(operator: &Operator, map: &Map, cluster: HistoryId) -> Result<bool> {
    Ok(zonedb_script::phase_of(&map.game) != Phase::Moving
        && (cluster.is_related_to(map.world.history) || operator.was_moved().await?))
}

/// The parameters of a timer's handler, unless the game has lost that or no longer takes the timer's arguments.
pub fn params_of<'a>(handlers: &'a Handlers, timer: &Timer) -> Option<&'a [Field]> {
    handlers.params.get(&timer.handler).map(Vec::as_slice).filter(|it| schema::check(it, &timer.args).is_ok())
}

/// The keys that these timers name in their arguments.
pub fn keys_in(handlers: &Handlers, timers: &[Timer]) -> Vec<Key> {
    let mut keys = Vec::new();
    for timer in timers {
        keys_in_fields(params_of(handlers, timer).unwrap_or_default(), &timer.args, &mut |key| {
            keys.push(key)
        });
    }
    keys
}

/// Leaves out the timers that have no [parameters](params_of).
pub fn write(schema: &Schema, handlers: &Handlers, timers: &[Timer]) -> Vec<ExportedTimer> {
    let exported = |timer: &Timer| {
        // No field is left out here, so that a new one cannot be forgotten.
        let Timer { handler, due, args, repeat_micros, unfired, payer } = timer;
        let member =
            |it: &Field| Some((it.name.clone(), json::field_value_to_json(schema, it, &args.get(it.id)?)));
        Some(ExportedTimer {
            handler: handlers.aliases.get(handler).unwrap_or(handler).clone(),
            due: Time(*due),
            args: params_of(handlers, timer)?.iter().filter_map(member).collect(),
            interval_micros: *repeat_micros,
            unfired: unfired.iter().map(|(from, to)| (Time(*from), Time(*to))).collect(),
            payer: *payer,
        })
    };
    timers.iter().filter_map(exported).collect()
}

/// One row's timers, for the game that has these handlers.
pub fn read(schema: &Schema, handlers: &Handlers, exported: Vec<ExportedTimer>) -> Result<Vec<Timer>> {
    let mut timers = Vec::new();
    for ExportedTimer { handler, due, args, interval_micros, unfired, payer } in exported {
        let params = handlers.params.get(&handler).with_context(|| {
            format!(
                "it has a timer for `{handler:.64}`, which is no handler of the published game. Publish a game that has \
                 it, or delete the timer from the file"
            )
        })?;
        let args = json::arguments(schema, params, &args)
            .map_err(|why| anyhow!("its timer for `{handler}` does not fit that handler: {why}"))?;
        let unfired = unfired.into_iter().map(|(from, to)| (from.0, to.0)).collect();
        let timer = Timer { handler, due: due.0, args, repeat_micros: interval_micros, unfired, payer };
        insert_timer(&mut timers, timer);
    }
    zonedb_shard::check_timers(&timers).map_err(|why| anyhow!(why))?;
    Ok(timers)
}
