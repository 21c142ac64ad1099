//! The rows that the console shows: a page of a table, those that have a value, or one row with all that it owns.

use super::{Console, Failure, Reply, unavailable};
use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use zonedb_format::map::Map;
use zonedb_model::schema::{Field, Schema, Table, Type};
use zonedb_model::{ColumnSet, Key, Place, Position, Row, RowId, ShardId};
use zonedb_operator::{TailFrom, Tailed};
use zonedb_protocol::json::{arguments, row_to_json};

const PAGE_ROWS: usize = 100;
const FEED_SNAPSHOT_WITHIN: Duration = Duration::from_secs(3);
/// Less than the page waits for an answer.
const FOUND_WITHIN: Duration = Duration::from_secs(4);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// A page begins at a key, so that it keeps its rows while others come and go before it.
#[derive(Deserialize)]
pub struct Page {
    from: Option<u64>,
}

/// A page of the rows that a zone has of a table. Every zone has all the rows of a shared table.
pub(super) async fn page(
    State(console): State<Arc<Console>>,
    Path((zone, table)): Path<(ShardId, String)>,
    Query(page): Query<Page>,
) -> Reply {
    let map = console.map().await?;
    let table = table_named(&map, &table)?;
    let shared = shared_shard(&map, table);
    let (position, mut rows) = read(&console, &map, shared.unwrap_or(zone)).await?;
    rows.retain(|row| row.id.table() == table.id);
    rows.sort_unstable_by_key(|row| row.id);
    let skipped = rows.partition_point(|row| row.id.key() < Key(page.from.unwrap_or(0)));
    // The first page starts at 0, so that it shows a row that later arrives with the lowest key.
    let previous =
        (skipped > 0).then(|| if skipped > PAGE_ROWS { rows[skipped - PAGE_ROWS].id.key() } else { Key(0) });
    Ok(Json(json!({
        "position": position,
        "is_shared": shared.is_some(),
        "count": rows.len(),
        "skipped": skipped,
        "previous": previous,
        "next": rows.get(skipped + PAGE_ROWS).map(|row| row.id.key()),
        "columns": columns(table),
        "rows": shown(&map.game.schema, rows[skipped..].iter().take(PAGE_ROWS)),
    })))
}

/// One row, wherever it is, and the rows that it owns or has inside it, all at one position of its zone.
pub(super) async fn find(
    State(console): State<Arc<Console>>,
    Path((table, key)): Path<(String, String)>,
) -> Reply {
    let map = console.map().await?;
    let (schema, table) = (&map.game.schema, table_named(&map, &table)?);
    let malformed = || (StatusCode::BAD_REQUEST, "a key is a whole number from 0 to 2^53 - 1".into());
    let key = key.parse().ok().filter(|key| *key < Key::LIMIT).ok_or_else(malformed)?;
    let id = RowId::new(table.id, Key(key));
    let shared = shared_shard(&map, table);
    let search = async {
        match shared {
            Some(shard) => {
                read(&console, &map, shard).await.map(|(position, rows)| Some((shard, position, rows)))
            }
            None => read_zone_of(&console, &map, id).await,
        }
    };
    let too_slow = |_| unavailable("its zone does not answer, or it moves too often: try again");
    let absent = || (StatusCode::NOT_FOUND, format!("`{}` has no row with the key {key}", table.name));
    let (zone, position, rows) =
        timeout(FOUND_WITHIN, search).await.map_err(too_slow)??.ok_or_else(absent)?;
    let row = rows.iter().find(|row| row.id == id).ok_or_else(absent)?;
    let is_its = |place: Place| place == Place::With(id) || place.room() == Some(id);
    let mut owned = Vec::from_iter(rows.iter().filter(|row| is_its(row.cells.place())));
    owned.sort_unstable_by_key(|row| (row.id.table(), row.id));
    let part = |rows: &[&Row]| {
        let table = schema.table(rows[0].id.table())?;
        Some(json!({
            "name": table.name,
            "are_inside": rows.iter().all(|row| row.cells.place().room().is_some()),
            "columns": columns(table),
            "rows": shown(schema, rows.iter().copied()),
        }))
    };
    let parts =
        part(&[row]).into_iter().chain(owned.chunk_by(|a, b| a.id.table() == b.id.table()).filter_map(part));
    Ok(Json(json!({
        "zone": shared.is_none().then_some(zone),
        "position": position,
        "tables": Value::from_iter(parts),
    })))
}

#[derive(Deserialize)]
pub struct Wanted {
    column: String,
    /// A string column's text as it is, or else JSON, in which a string needs no quotes.
    value: String,
}

/// The first few rows, in any zone, that have a value in an indexed column.
pub(super) async fn matches(
    State(console): State<Arc<Console>>,
    Path(table): Path<String>,
    Query(Wanted { column, value }): Query<Wanted>,
) -> Reply {
    let map = console.map().await?;
    let (schema, table) = (&map.game.schema, table_named(&map, &table)?);
    let unindexed = (StatusCode::NOT_FOUND, "that column has no index: search it with `zonedb sql`".into());
    let field = indexed(table).find(|field| field.name == column).ok_or(unindexed)?;
    let parsed = serde_json::from_str(&value).ok().filter(|_| field.kind != Type::Text);
    let given = json!({ column: parsed.unwrap_or(Value::String(value)) });
    let cells = arguments(schema, std::slice::from_ref(field), &given)
        .map_err(|why| (StatusCode::BAD_REQUEST, why))?;
    let found = console.operator().look_up(&map, (table.id, field), field.read(&cells), FOUND_WITHIN).await;
    let found = found.map_err(unavailable)?;
    Ok(Json(json!({
        "columns": columns(table),
        "rows": shown(schema, found.rows.iter()),
        "has_more": found.has_more,
        "is_migrating": found.is_migrating,
    })))
}

/// The names of a table's key, and then of its indexed columns.
pub(super) fn searchable(table: &Table) -> Value {
    std::iter::once(&*table.key_name).chain(indexed(table).map(|column| &*column.name)).collect()
}

fn indexed(table: &Table) -> impl Iterator<Item = &Field> {
    table.columns.iter().filter(|column| table.indexes.contains(&column.id))
}

/// The rows of a zone while it has this one, or `None` if this one does not exist.
async fn read_zone_of(
    console: &Console,
    map: &Map,
    id: RowId,
) -> Result<Option<(ShardId, Position, Vec<Row>)>, Failure> {
    while let Some((zone, seen_at)) = console.operator().locate(id).await.map_err(unavailable)? {
        let (mut position, mut rows) = read(console, map, zone).await?;
        // To locate the row again would make another transaction, behind which a follower would lag in turn.
        while position < seen_at {
            sleep(LOOK_AGAIN_AFTER).await;
            (position, rows) = read(console, map, zone).await?;
        }
        // The row may have moved on.
        if rows.iter().any(|row| row.id == id) {
            return Ok(Some((zone, position, rows)));
        }
        sleep(LOOK_AGAIN_AFTER).await;
    }
    Ok(None)
}

/// All the rows of a shard, and their position.
async fn read(console: &Console, map: &Map, shard: ShardId) -> Result<(Position, Vec<Row>), Failure> {
    let mut tail = console.operator().tail([(shard, TailFrom::FeedSnapshot)]);
    let first = timeout(FEED_SNAPSHOT_WITHIN, tail.next()).await.ok().transpose().map_err(unavailable)?;
    let Some(Tailed::FeedSnapshot { rows, outline, .. }) = first else {
        return Err(unavailable("no replica of this zone answers"));
    };
    if map.game_version < tail.game_version() {
        return Err(unavailable("a new game is being published"));
    }
    Ok((outline.position, rows))
}

fn table_named<'a>(map: &'a Map, name: &str) -> Result<&'a Table, Failure> {
    map.game.schema.table_named(name).ok_or((StatusCode::NOT_FOUND, "there is no such table".into()))
}

/// The shard that has this table, if it is a shared one.
fn shared_shard(map: &Map, table: &Table) -> Option<ShardId> {
    map.shared_shard().filter(|_| map.game.schema.is_shared(table.id))
}

fn columns(table: &Table) -> Value {
    std::iter::once(&*table.key_name).chain(table.columns.iter().map(|column| &*column.name)).collect()
}

fn shown<'a>(schema: &Schema, rows: impl Iterator<Item = &'a Row>) -> Value {
    let json = |row: &Row| {
        row_to_json(
            schema,
            row.id,
            schema.without_dropped_values(row.id.table(), &row.cells).view(),
            ColumnSet::ALL,
        )
    };
    rows.map(json).collect()
}
