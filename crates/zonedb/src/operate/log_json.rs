//! A shard's log for people and scripts: tables and columns by name, and points in metres.

use super::log_tables::{Past, revisions};
use serde_json::{Value as Json, json};
use zonedb_format::feed::Outline;
use zonedb_format::leg::Leg;
use zonedb_format::log::{Batch, Cause, Change, DeadLetter, Fate, RowMessage, Story, Transit, Txn};
use zonedb_format::request::Outcome;
use zonedb_model::codec::Malformed;
use zonedb_model::schema::{Enum, Field, Revision, Schema, Table};
use zonedb_model::{Cells, ColumnId, ColumnSet, Position, Row, RowId, ShardId, Value};
use zonedb_protocol::json::{field_value_to_json, table_name, value_to_json};
use zonedb_script::Signatures;

/// Which game's schema names a transaction.
#[derive(Clone, Copy, PartialEq)]
pub enum NamedBy {
    /// The game that ran it.
    ItsGame,
    /// That game or a later one.
    AnyLater,
}

pub fn feed_snapshot(schema: &Schema, shard: ShardId, rows: &[Row], outline: &Outline) -> Vec<Json> {
    let rows = rows.iter().map(|it| json!({ "shard": shard, "row": row(schema, it.id, &it.cells) }));
    let transits =
        outline.transits.iter().map(|it| json!({ "shard": shard, "in_transit": transit(schema, it) }));
    let dependencies: Json =
        outline.dependencies.iter().map(|(shard, position)| (shard.to_string(), json!(position))).collect();
    let received: Json = outline.received.iter().map(|(from, seq)| (from.to_string(), json!(seq))).collect();
    let end = json!({ "shard": shard, "position": outline.position, "picture": { "needs": dependencies, "received": received } });
    rows.chain(transits).chain([end]).collect()
}

pub fn batch(
    schema: &Schema,
    signatures: &Signatures,
    shard: ShardId,
    batch: &Batch,
) -> Result<Vec<Json>, Malformed> {
    let line = |(position, (txn, story)): (u64, (Result<Txn, _>, Result<Story, _>))| {
        Ok(transaction(schema, signatures, NamedBy::AnyLater, (shard, Position(position)), &txn?, &story?))
    };
    (batch.first.0..).zip(batch.txns().zip(batch.stories())).map(line).collect()
}

pub fn transaction(
    schema: &Schema,
    signatures: &Signatures,
    named_by: NamedBy,
    (shard, position): (ShardId, Position),
    txn: &Txn,
    story: &Story,
) -> Json {
    let changes: Json = txn.changes.iter().filter_map(|it| change(schema, named_by, it)).collect();
    let cause = cause(schema, signatures, &story.cause);
    let mut line = json!({ "shard": shard, "position": position, "time": story.time, "cause": cause, "changes": changes });
    line["stamp"] = json!(txn.stamp);
    if let Some(receipt) = txn.received {
        line["received"] = json!(receipt);
    }
    let mut dependencies = txn.dependencies.iter().filter(|dependency| dependency.shard != shard).peekable();
    if dependencies.peek().is_some() {
        line["needs"] =
            dependencies.map(|dependency| (dependency.shard.to_string(), json!(dependency.now))).collect();
    }
    if !story.reads.is_empty() {
        line["reads"] =
            story.reads.iter().map(|(shard, position)| (shard.to_string(), json!(position))).collect();
    }
    if !story.sent.is_empty() {
        let sent = story
            .sent
            .iter()
            .map(|sent| with(row_message(schema, signatures, &sent.row_message), "via", json!(sent.via)));
        line["sent"] = sent.collect();
    }
    line
}

pub fn dead_letter(schema: &Schema, signatures: &Signatures, shard: ShardId, dead: &DeadLetter) -> Json {
    let message = row_message(schema, signatures, &dead.row_message);
    json!({ "shard": shard, "position": dead.position, "reason": dead.reason, "message": message })
}

fn change(schema: &Schema, named_by: NamedBy, change: &Change) -> Option<Json> {
    let (op, body) = match change {
        Change::Tombstone(_) | Change::Give(_) | Change::Land(_) => return None,
        Change::Insert(it) => ("insert", row(schema, it.id, &it.cells)),
        Change::Emit(it) => ("event", row(schema, it.id, &it.cells)),
        Change::Delete(it) | Change::Purge(it) => ("delete", row(schema, it.id, &it.cells)),
        Change::Condemn(id) => ("condemn", row_id(schema, *id)),
        Change::Expect(it) => ("expect", with(row_id(schema, it.owner), "from", json!(it.from))),
        Change::Complete(it) => ("complete", with(row_id(schema, it.owner), "from", json!(it.from))),
        Change::Arrive(it) => ("arrive", row(schema, it.id, &it.cells)),
        Change::Release(it) => ("release", transit(schema, it)),
        Change::Update { id, old, new } => ("update", update(schema, named_by, *id, old, new)),
        Change::Depart { transit: it, old } => {
            let old = old.as_ref().map_or(Json::Null, |old| all_columns(schema, it.row.id, old));
            ("depart", with(transit(schema, it), "old", old))
        }
    };
    Some(with(body, "op", json!(op)))
}

fn update(schema: &Schema, named_by: NamedBy, id: RowId, old: &Cells, new: &Cells) -> Json {
    let (was, is) = match (schema.table(id.table()), new.view().marks().next()) {
        (Some(table), Some((carrier, mark))) => {
            let revisions = revisions(schema, table);
            let passed = revisions.get(old.view().mark(carrier)..mark).unwrap_or_default();
            let changed = schema.changed_columns(table.id, old, new);
            let (old, new) = (&old.view().only(changed), &new.view().only(changed));
            migrated_columns(schema, (id, table), (old, new), passed, mark >= revisions.len())
        }
        (Some(table), None) => updated_columns(schema, named_by, table, old, new),
        (None, _) => (columns(schema, id, old), columns(schema, id, new)),
    };
    with(with(row_id(schema, id), "columns", is), "old", was)
}

/// The old and new columns of an update that leaves its row's revision alone, and so has no mark.
fn updated_columns(
    schema: &Schema,
    named_by: NamedBy,
    table: &Table,
    old: &Cells,
    new: &Cells,
) -> (Json, Json) {
    // A later game may have retyped the column, which then has another id, or have given its id to another.
    let field = |id: ColumnId| match table.column(id) {
        Some(column) => {
            let is_sure =
                named_by == NamedBy::ItsGame || schema.min_revision(table.id, ColumnSet::of(id)).is_none();
            is_sure.then_some((&column.name, column))
        }
        None => table.columns.iter().find_map(|column| {
            let forms = Past::of(column, revisions(schema, table)).forms;
            Some((&column.name, forms.into_iter().find(|it| it.id == id)?))
        }),
    };
    let (mut was, mut is) = (json!({}), json!({}));
    for (id, value) in new.view().iter() {
        let (name, field) = field(id).unzip();
        let name = name.map_or_else(|| id.to_string(), String::clone);
        if let Some(before) = old.get(id).or_else(|| field?.default.clone()) {
            was[&name] = shown(schema, field, &before);
        }
        is[name] = shown(schema, field, &value);
    }
    (was, is)
}

/// The old and new columns of an update with a mark, which takes its row through the `passed` revisions. If those are the
/// game's last, a retyped column has both its values under its name, although they have different ids and may lack cells.
fn migrated_columns(
    schema: &Schema,
    (id, table): (RowId, &Table),
    (old, new): (&Cells, &Cells),
    passed: &[Revision],
    are_last: bool,
) -> (Json, Json) {
    let had =
        |it: ColumnSet| !(new.view().columns() & it).is_empty() && schema.filled_from(table.id, it).is_none();
    let (mut was, mut is) =
        (columns(schema, id, &with_defaults(schema, id, old, had)), columns(schema, id, new));
    for column in table.columns.iter().filter(|_| are_last) {
        let Some(former) = Past::of(column, passed).forms.pop() else { continue };
        // A migration sets every column that it retypes, but release 0.5 logged no cell that already held that value.
        let Some(value) = new.get(column.id) else { continue };
        was[&column.name] = shown(schema, Some(former), &former.read(old));
        is[&column.name] = shown(schema, Some(column), &value);
        for members in [&mut was, &mut is].into_iter().filter_map(Json::as_object_mut) {
            members.remove(&former.id.to_string());
        }
    }
    (was, is)
}

fn cause(schema: &Schema, signatures: &Signatures, cause: &Cause) -> Json {
    match cause {
        Cause::Call { id, row, name, args, outcome } => {
            let params = schema.call_named(name).map_or(&[][..], |call| &call.params);
            let args = named(schema, |id| signatures.call_param(name, id), params, args);
            let call =
                json!({ "kind": "call", "name": name, "id": id, "row": row_id(schema, *row), "args": args });
            with_outcome(schema, call, outcome)
        }
        Cause::Message { row_message: it, fate } => {
            let (fate, reason) = match fate {
                Fate::Handled => ("handled", None),
                Fate::Forwarded => ("forwarded", None),
                Fate::Returned { reason } => ("returned", Some(reason)),
                Fate::Dead { reason } => ("dead", Some(reason)),
            };
            json!({ "kind": "message", "message": row_message(schema, signatures, it), "fate": fate, "reason": reason })
        }
        Cause::Arrival { origin } => json!({ "kind": "arrival", "origin": origin }),
        Cause::Timer { row, handler } => {
            json!({ "kind": "timer", "row": row_id(schema, *row), "handler": handler })
        }
        Cause::Connect(row) => json!({ "kind": "connect", "row": row_id(schema, *row) }),
        Cause::Disconnect(row) => json!({ "kind": "disconnect", "row": row_id(schema, *row) }),
        Cause::Evict(row) => json!({ "kind": "evict", "row": row_id(schema, *row) }),
        Cause::Stranded => json!({ "kind": "stranded" }),
        Cause::Cascade { owner } => json!({ "kind": "cascade", "owner": row_id(schema, *owner) }),
        Cause::ZoneStart { name } => json!({ "kind": "zone_start", "name": name }),
        Cause::Tick(run) => {
            let row = (!run.row.is_zone()).then(|| row_id(schema, run.row));
            json!({ "kind": "tick", "name": run.name, "row": row, "delay_micros": run.delay_micros })
        }
        Cause::Migration => json!({ "kind": "migration" }),
        Cause::Release => json!({ "kind": "release" }),
        Cause::Load => json!({ "kind": "load" }),
        Cause::Upkeep => json!({ "kind": "upkeep" }),
    }
}

fn with_outcome(schema: &Schema, object: Json, outcome: &Outcome) -> Json {
    match outcome {
        Outcome::Committed(value) => with(object, "committed", value_to_json(schema, value)),
        Outcome::Rejected(why) => with(object, "rejected", json!(why)),
        Outcome::Pending => with(object, "pending", json!(true)),
        Outcome::Failed(why) => with(object, "failed", json!(why)),
    }
}

fn leg(schema: &Schema, leg: &Leg) -> Json {
    match leg {
        Leg::Sent => json!({ "kind": "sent" }),
        Leg::ReturnedWithoutReason => json!({ "kind": "returned" }),
        Leg::Returned { reason } => json!({ "kind": "returned", "reason": reason }),
        Leg::Request(waiting) => json!({ "kind": "request", "call": waiting.call }),
        Leg::Reply(waiting, reply) => match &**reply {
            Ok(value) => {
                json!({ "kind": "reply", "call": waiting.call, "value": value_to_json(schema, value) })
            }
            Err(reason) => json!({ "kind": "reply", "call": waiting.call, "reason": reason }),
        },
        Leg::Conclusion(call, outcome) => {
            with_outcome(schema, json!({ "kind": "conclusion", "call": call }), outcome)
        }
        Leg::Ordered { after } => json!({ "kind": "ordered", "after": after }),
        Leg::OrderedTaken => json!({ "kind": "ordered_taken" }),
        Leg::OrderedClosed { last } => json!({ "kind": "ordered_closed", "last": last }),
    }
}

fn row_message(schema: &Schema, signatures: &Signatures, row_message: &RowMessage) -> Json {
    let RowMessage { handler, args, .. } = row_message;
    json!({
        "id": row_message.id,
        "from": row_id(schema, row_message.from),
        "to": row_id(schema, row_message.to),
        "handler": row_message.handler,
        "args": named(schema, |_| None, &[], args),
        "named_args": by_name(schema, signatures, handler, Signatures::handler_param, args),
        "origin": row_message.origin,
        "returning": row_message.is_returning(),
        "leg": leg(schema, &row_message.leg),
    })
}

/// The schema does not list handlers. The signatures do, with those that have been removed, which dead letters often are for.
fn by_name(
    schema: &Schema,
    signatures: &Signatures,
    path: &str,
    name_of: for<'a> fn(&'a Signatures, &str, ColumnId) -> Option<&'a str>,
    cells: &Cells,
) -> Json {
    let member = |(id, value): (ColumnId, Value)| {
        let name = name_of(signatures, path, id).map_or_else(|| id.to_string(), str::to_owned);
        let value = argument(schema, signatures, &format!("{path}.{name}"), &value);
        (name, value)
    };
    cells.view().iter().map(member).collect()
}

fn argument(schema: &Schema, signatures: &Signatures, path: &str, value: &Value) -> Json {
    let fields = |path: &str, cells| by_name(schema, signatures, path, Signatures::field_name, cells);
    match value {
        Value::List(items) => items.iter().map(|item| argument(schema, signatures, path, item)).collect(),
        Value::Struct(cells) => fields(path, cells),
        Value::Variant(id, cells) if let Some(name) = signatures.variant_name(*id) => {
            with(fields(&format!("{path}.{name}"), cells), Enum::TAG, json!(name))
        }
        other => value_to_json(schema, other),
    }
}

fn transit(schema: &Schema, transit: &Transit) -> Json {
    let moving = row(schema, transit.row.id, &transit.row.cells);
    with(with(moving, "to", json!(transit.to)), "seq", json!(transit.seq))
}

fn row(schema: &Schema, id: RowId, cells: &Cells) -> Json {
    with(row_id(schema, id), "columns", all_columns(schema, id, cells))
}

fn all_columns(schema: &Schema, id: RowId, cells: &Cells) -> Json {
    let has = |column| schema.filled_from(id.table(), column).is_none_or(|min| min.admits(cells.view()));
    columns(schema, id, &with_defaults(schema, id, cells, has))
}

/// Adds what the missing cells of the `wanted` columns stand for. That need not be the default in the game's present source.
fn with_defaults(schema: &Schema, id: RowId, cells: &Cells, wanted: impl Fn(ColumnSet) -> bool) -> Cells {
    let all = schema.table(id.table()).into_iter().flat_map(|table| &table.columns);
    let missing = all.filter(|it| !cells.view().columns().contains(it.id) && wanted(ColumnSet::of(it.id)));
    cells
        .view()
        .patch(Cells::new(Vec::from_iter(missing.filter_map(|it| Some((it.id, it.default.clone()?))))).view())
}

fn row_id(schema: &Schema, id: RowId) -> Json {
    json!({ "table": table_name(schema, id), "key": id.key() })
}

/// A cell that may be a dropped column's goes by its number. A row's mark is shown as `$revision`.
fn columns(schema: &Schema, id: RowId, cells: &Cells) -> Json {
    let table = schema.table(id.table());
    let name_of = |column| {
        let min_revision = schema.min_revision(id.table(), ColumnSet::of(column));
        min_revision.is_none_or(|min| min.admits(cells.view())).then_some(&*table?.column(column)?.name)
    };
    let mut columns = named(schema, name_of, table.map_or(&[], |table| &table.columns), cells);
    if let Some(((carrier, mark), members)) = cells.view().marks().next().zip(columns.as_object_mut()) {
        members.retain(|name, value| !value.is_null() || *name != carrier.to_string());
        members.insert("$revision".into(), json!(mark));
    }
    columns
}

/// A cell that no field names goes by its number, and is never left out. So does the inside of a struct or an enum
/// that does not fit its type in `fields`.
fn named<'a>(
    schema: &Schema,
    name_of: impl Fn(ColumnId) -> Option<&'a str>,
    fields: &[Field],
    cells: &Cells,
) -> Json {
    let name = |id| name_of(id).map_or_else(|| id.to_string(), str::to_owned);
    let field = |id| fields.iter().find(|field| field.id == id);
    cells.view().iter().map(|(id, value)| (name(id), shown(schema, field(id), &value))).collect()
}

fn shown(schema: &Schema, field: Option<&Field>, value: &Value) -> Json {
    match field.filter(|field| field.admits(value)) {
        Some(field) => field_value_to_json(schema, field, value),
        None => value_to_json(schema, value),
    }
}

fn with(mut object: Json, name: &str, value: Json) -> Json {
    object[name] = value;
    object
}
