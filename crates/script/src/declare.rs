//! From what a game exports, as `js/zonedb.js` describes it, to a schema.

use crate::compound::{self, EnumSpec, StructSpec};
use crate::rounding::ExactDefault;
use crate::signatures::{Role, Signatures};
use crate::stateless::without_places;
use crate::{evolution, migrate, queries};
use serde::Deserialize;
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use zonedb_model::access::{Requirement, Rules};
use zonedb_model::rooms::{Contents, Rooms};
use zonedb_model::schema::{CallDef, Extension, Field, Function, FunctionKind, Schema, Table, Type};
use zonedb_model::ticks::{Interval, Schedule, TickDef};
use zonedb_model::{ColumnId, ColumnSet, FastMap, FastSet, Point, TableId, Value};

pub(crate) const FIELDS_LIMIT: usize = 64;
/// The id of a new column until all its table's columns have been read.
const UNNUMBERED: ColumnId = ColumnId(u8::MAX);

#[derive(Default)]
pub(crate) struct Declared {
    pub schema: Schema,
    pub handlers: Vec<Handler>,
    /// The names under which the hooks are exported.
    pub connect: Option<String>,
    pub disconnect: Option<String>,
    pub admit: Option<String>,
    /// The name of each table's `onEvict` hook.
    pub evictions: Vec<(TableId, String)>,
    access: Rules,
    rooms: Rooms,
    /// Those of the earlier games, with this game's added.
    pub signatures: Signatures,
    pub exact_defaults: Vec<ExactDefault>,
    /// Each `migrate(...)`, by its table and its name, with the columns that it `keeps`.
    pub migrations: BTreeMap<(TableId, String), Vec<String>>,
    /// The tables of the previous game that no export continues. The schema has their tombstones.
    pub gone: Vec<TableId>,
    /// Each table's columns that continue none of the previous game's.
    pub new_columns: FastMap<TableId, ColumnSet>,
    /// The ticks, start hooks and migrations.
    pub functions: Vec<Function>,
    /// The ticks and migrations, which run once for each name that they have.
    run_by_name: FastSet<Number>,
}

/// A handler or a request. A schema does not list them.
pub(crate) struct Handler {
    pub name: String,
    /// The export that runs it. That has another name if this one has been given up in a rename.
    pub export: String,
    /// All names of one handler have the same.
    pub number: Number,
    pub params: Vec<Field>,
    pub is_request: bool,
    /// Which of `replied` and `returned` it has.
    pub parts: Vec<String>,
    /// Its function's JavaScript.
    pub text: String,
}

impl Handler {
    pub fn is_alias(&self) -> bool {
        self.name != self.export
    }
}

/// A game that is already published must keep loading, even if a later version of zonedb would refuse it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Publish,
    Load,
}

/// What reading any one declaration needs to know.
pub(crate) struct Reading {
    pub ids: TableIds,
    pub purpose: Purpose,
}

#[derive(Deserialize)]
struct Export {
    name: String,
    number: Number,
    spec: Spec,
    /// For a table that is visible across borders: how far, in millimetres.
    reach: Option<i32>,
    /// For a table of rooms: their width and height, which are 0 if it has no `.size()`.
    room_size: Option<Point>,
    /// For a table: what its `.was()` says.
    former_name: Option<String>,
    #[serde(default)]
    is_shared: bool,
    #[serde(default)]
    parts: Vec<String>,
    /// For a tick, a start hook or a migration: the text of its function.
    text: Option<String>,
}

/// How declarations refer to one another, since they have no names until they are exported.
pub(crate) type Number = u32;

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Spec {
    Table(Vec<FieldSpec>),
    Call { table: Number, params: Vec<FieldSpec>, key: Option<String>, roles: Option<Vec<String>> },
    Handler(Vec<FieldSpec>),
    Request(Vec<FieldSpec>),
    Query { params: Vec<FieldSpec>, selects: Vec<queries::SelectSpec>, roles: Option<Vec<String>> },
    Connect(Number),
    Disconnect(Number),
    Admit(Number),
    Evict(Number),
    Claims(Vec<String>),
    Tick(TickSpec),
    Migration { table: Number, keeps: Vec<String> },
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum TickSpec {
    Start,
    Zone(Interval),
    Row(Number, Interval),
}

#[derive(Deserialize)]
pub(crate) struct FieldSpec {
    pub name: String,
    pub kind: Kind,
    #[serde(default)]
    optional: bool,
    #[serde(default)]
    pub indexed: bool,
    default: Option<Json>,
    /// Also true for a default that JSON cannot hold.
    #[serde(default)]
    has_default: bool,
    /// It is a list, and its item was given `.optional()`, `.default()` or `.indexed()`.
    #[serde(default)]
    has_item_options: bool,
    precision_mm: Option<i32>,
    /// For a place: all the tables that can own its row.
    #[serde(default)]
    owners: Vec<Number>,
    /// What its `.orIn()` names.
    rooms: Option<Vec<Number>>,
    pub was: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Kind {
    Bool,
    Int(i64, i64),
    Float,
    String,
    Bytes,
    Key,
    Point,
    Place { position: bool, owner: Option<Number> },
    List(Box<Kind>),
    Struct(StructSpec),
    Enum(EnumSpec),
}

#[derive(Default)]
pub(crate) struct TableIds(FastMap<Number, TableId>);

impl TableIds {
    /// Tables of `previous` keep their ids, and new ones follow in the order declared.
    fn assign(exports: &[Export], previous: &Schema) -> Result<Self, String> {
        let (mut ids, mut next) = (Self::default(), previous.tables.len()..TableId::LIMIT);
        let tables = || exports.iter().filter(|export| matches!(export.spec, Spec::Table(_)));
        for export in tables() {
            let former = || previous.table_named(export.former_name.as_ref()?);
            let known = previous.table_named(&export.name).or_else(former).map(|table| table.id);
            let known = known.filter(|id| !previous.is_dropped(*id));
            let id = known.or_else(|| next.next().map(|id| TableId(id as u16)));
            if ids.0.insert(export.number, id.ok_or("a game may have 1,024 tables")?).is_some() {
                return Err(format!("table `{}` is also exported under another name", export.name));
            }
        }
        evolution::check_former_names(
            &Vec::from_iter(tables().map(|it| (&*it.name, it.former_name.as_deref()))),
            |name| previous.table_named(name).is_some(),
        )?;
        Ok(ids)
    }

    pub fn get(&self, number: Number) -> Result<TableId, String> {
        self.0.get(&number).copied().ok_or_else(|| "it uses a table that the game does not export".into())
    }
}

/// A handler's name that the game lacks is kept if `aliases` pairs it with one that the game has.
pub(crate) fn read(
    description: &str,
    previous: &Schema,
    aliases: &[(String, String)],
    signatures: Signatures,
    purpose: Purpose,
) -> Result<Declared, String> {
    let mut exports: Vec<Export> =
        serde_json::from_str(description).map_err(|error| format!("a declaration is malformed: {error}"))?;
    let ids = TableIds::assign(&exports, previous)?;
    if ids.0.is_empty() {
        return Err("the game exports no table: write `export const player = table({ id: t.key() })`".into());
    }
    let reading = Reading { ids, purpose };
    // A table's columns depend on whether it has a new migration, and all else depends on the tables.
    exports
        .sort_by_key(|it| (!matches!(it.spec, Spec::Migration { .. }), !matches!(it.spec, Spec::Table(_))));
    let mut declared = Declared { signatures, ..Declared::default() };
    let kept: FastSet<_> = reading.ids.0.values().collect();
    for table in previous.tables.iter().filter(|table| !kept.contains(&table.id)) {
        declared.gone.push(table.id);
        declared.schema.tables.push(evolution::tombstone(table, previous));
    }
    let shared =
        exports.iter().filter(|export| export.is_shared).map(|export| reading.ids.get(export.number));
    let shared = shared.chain(declared.gone.iter().copied().filter(|id| previous.is_shared(*id)).map(Ok));
    crate::shared::declare(&mut declared.schema, shared.collect::<Result<_, _>>()?);
    for export in &exports {
        declared.add(export, &reading, previous).map_err(|reason| format!("`{}`: {reason}", export.name))?;
    }
    for (former, present) in aliases {
        let is_lacking = declared.handlers.iter().all(|handler| handler.name != *former);
        if let Some(export) = exports.iter().find(|export| is_lacking && export.name == *present) {
            declared
                .add_handler(former, export, &reading)
                .map_err(|reason| format!("`{former}`: {reason}"))?;
        }
    }
    if matches!(purpose, Purpose::Publish) {
        declared.signatures.fix_strings(previous, true)?;
        declared.signatures.fix_strings(&declared.schema, false)?;
    }
    declared.access.has_admit_hook = declared.admit.is_some();
    if declared.access != *Rules::NONE {
        declared.schema.extensions.push(Extension::Access(declared.access.clone()));
    }
    if declared.rooms != Rooms::default() {
        declared.schema.extensions.push(Extension::Rooms(std::mem::take(&mut declared.rooms)));
    }
    crate::shared::check(&declared.schema)?;
    Ok(declared)
}

impl Declared {
    pub fn handler(&self, name: &str) -> Option<&Handler> {
        self.handlers.iter().find(|it| it.name == name)
    }

    /// Does nothing unless the export is a handler or a request.
    fn add_handler(&mut self, name: &str, export: &Export, reading: &Reading) -> Result<(), String> {
        let (Spec::Handler(specs) | Spec::Request(specs)) = &export.spec else { return Ok(()) };
        let is_request = matches!(export.spec, Spec::Request(_));
        self.handlers.push(Handler {
            name: name.into(),
            export: export.name.clone(),
            number: export.number,
            params: by_id(params(&mut self.signatures, Role::Handler, name, specs, reading)?),
            is_request,
            parts: export.parts.clone(),
            text: export.text.as_deref().map(without_places).unwrap_or_default(),
        });
        if is_request && !self.schema.extensions.contains(&Extension::Requests) {
            self.schema.extensions.push(Extension::Requests);
        }
        Ok(())
    }

    fn add(&mut self, export: &Export, reading: &Reading, previous: &Schema) -> Result<(), String> {
        let (name, schema) = (export.name.clone(), &mut self.schema);
        let mut params = |role, specs| params(&mut self.signatures, role, &export.name, specs, reading);
        let required =
            |roles: &Option<_>| roles.clone().map(|roles| Requirement { name: export.name.clone(), roles });
        let code = export.text.as_deref().map(|text| crc32fast::hash(without_places(text).as_bytes()));
        match &export.spec {
            Spec::Table(specs) => {
                let id = reading.ids.get(export.number)?;
                let is_new = |name| previous.evolution(id).is_none_or(|past| !evolution::has_had(past, name));
                let migrates = self.migrations.keys().any(|(table, name)| *table == id && is_new(name));
                let (table, new_columns) =
                    table(id, &name, specs, &mut self.signatures, reading, previous, migrates)?;
                self.new_columns.insert(id, new_columns);
                let owners = specs.iter().flat_map(|spec| &spec.owners).map(|owner| reading.ids.get(*owner));
                let owners = Vec::from_iter(owners.collect::<Result<BTreeSet<_>, _>>()?);
                schema.extensions.extend((owners.len() > 1).then_some(Extension::Owners(id, owners)));
                let mut owners = schema.owners(&table).iter().filter_map(|owner| find(schema, *owner));
                if owners.any(|owner| !schema.owners(owner).is_empty()) {
                    return Err("its owner may itself be owned, and owners do not nest".into());
                }
                schema.extensions.extend(export.reach.map(|mm| Extension::VisibleAcross(table.id, mm)));
                let precisions = specs.iter().filter_map(|spec| spec.precision_mm);
                schema.extensions.extend(precisions.map(|mm| Extension::Precision(table.id, mm)));
                self.rooms.sizes.extend(export.room_size.map(|size| (id, size)));
                if let Some(rooms) = specs.iter().find_map(|spec| spec.rooms.as_ref()) {
                    let rooms: BTreeSet<_> =
                        rooms.iter().map(|room| reading.ids.get(*room)).collect::<Result<_, _>>()?;
                    self.rooms.contents.push(Contents {
                        table: id,
                        rooms: Vec::from_iter(rooms),
                        has_evict_hook: false,
                    });
                }
                schema.tables.push(table);
                schema.tables.sort_by_key(|table| table.id);
            }
            Spec::Call { table, params: specs, key, roles } => {
                self.access.calls.extend(required(roles));
                let params = by_id(params(Role::Call, specs)?);
                let key = key.as_deref().map(|key| address(&params, key)).transpose()?;
                let call = CallDef { name, params, table: reading.ids.get(*table)?, key };
                self.signatures.fix_address(&call, schema)?;
                schema.calls.push(call);
            }
            Spec::Handler(_) | Spec::Request(_) => self.add_handler(&name, export, reading)?,
            Spec::Query { params: specs, selects, roles } => {
                self.access.queries.extend(required(roles));
                let (query, conditions) =
                    queries::read(name, params(Role::Query, specs)?, selects, schema, reading)?;
                schema.queries.push(query);
                schema.extensions.extend(conditions.into_iter().map(|it| Extension::Conditions(it.into())));
            }
            Spec::Tick(_) | Spec::Migration { .. } if !self.run_by_name.insert(export.number) => {
                return Err("it is also exported under another name, and would run twice".into());
            }
            Spec::Migration { table, keeps } => {
                let table = reading.ids.get(*table)?;
                self.functions.push(Function {
                    name: name.clone(),
                    kind: FunctionKind::Migration(table),
                    code,
                });
                self.migrations.insert((table, name), keeps.clone());
            }
            Spec::Evict(table) => {
                let table = reading.ids.get(*table)?;
                crate::rooms::add_hook(&mut self.rooms, table)?;
                self.evictions.push((table, name));
            }
            Spec::Claims(names) => self.access.claims.extend_from_slice(names),
            Spec::Tick(spec) => {
                let schedule = match *spec {
                    TickSpec::Start => Schedule::ZoneStart,
                    TickSpec::Zone(interval) => Schedule::EveryZone(interval),
                    TickSpec::Row(table, interval) => Schedule::EveryRow(interval, reading.ids.get(table)?),
                };
                let tick = TickDef { name, schedule };
                self.functions.push(Function { code, ..Function::of_tick(&tick) });
                schema.extensions.push(Extension::Tick(tick));
            }
            Spec::Connect(table) | Spec::Disconnect(table) | Spec::Admit(table) => {
                let table = reading.ids.get(*table)?;
                let hook = match export.spec {
                    Spec::Connect(_) => &mut self.connect,
                    Spec::Disconnect(_) => &mut self.disconnect,
                    _ => &mut self.admit,
                };
                if hook.replace(name).is_some() || *schema.presence.get_or_insert(table) != table {
                    return Err(
                        "a game has at most one onAdmit, one onConnect and one onDisconnect, on the same table".into()
                    );
                }
            }
        }
        Ok(())
    }
}

/// Unlike `Schema::table`, this allows for a table that is missing, which is refused later with its name.
pub(crate) fn find(schema: &Schema, id: TableId) -> Option<&Table> {
    schema.tables.iter().find(|table| table.id == id)
}

fn address(params: &[Field], key: &str) -> Result<ColumnId, String> {
    let required = |param: &&Field| param.kind == Type::Key && !param.optional && param.default.is_none();
    let param = params.iter().filter(required).find(|param| param.name == key);
    param
        .map(|param| param.id)
        .ok_or_else(|| format!("it is addressed to `{key}`, which must be a required t.key()"))
}

/// Also returns the ids of the columns that are new. If the table `migrates`, a column whose new type cannot hold its old
/// values is one of those.
fn table(
    id: TableId,
    name: &str,
    specs: &[FieldSpec],
    signatures: &mut Signatures,
    reading: &Reading,
    previous: &Schema,
    migrates: bool,
) -> Result<(Table, ColumnSet), String> {
    evolution::check_former_names(
        &Vec::from_iter(specs.iter().map(|it| (&*it.name, it.was.as_deref()))),
        |name| previous.table(id).is_some_and(|old| old.column_named(name).is_some()),
    )?;
    let [FieldSpec { name: key_name, kind: Kind::Key, was: former_key, .. }, specs @ ..] = specs else {
        return Err("a table's first field is its key, as in { id: t.key(), ... }".into());
    };
    let mut table =
        Table { id, name: name.into(), key_name: key_name.clone(), columns: vec![], indexes: vec![] };
    let (old, mut added) = (previous.table(id), Vec::new());
    if previous.table_named(name).is_none() {
        signatures.take_table_name(name);
    }
    if let Some(old) = old {
        migrate::key_may_follow(old, &table, former_key.as_deref())?;
        signatures.rename(&old.name, name);
    }
    for spec in specs {
        let known =
            old.and_then(|old| old.column_named(&spec.name).or_else(|| old.column_named(spec.was.as_ref()?)));
        known.inspect(|old| {
            signatures.rename(&format!("{name}.{}", old.name), &format!("{name}.{}", spec.name))
        });
        let id = match spec.kind {
            Kind::Place { .. }
                if spec.optional || spec.default.is_some() || table.column(ColumnId::PLACE).is_some() =>
            {
                return Err(format!("`{}`: a row has one place, neither optional nor by default", spec.name));
            }
            Kind::Place { .. } => ColumnId::PLACE,
            _ => known.map_or(UNNUMBERED, |column| column.id),
        };
        if spec.indexed && matches!(spec.kind, Kind::Place { .. } | Kind::Point | Kind::List(_)) {
            return Err(format!(
                "`{}` cannot be indexed: places always are, and points and lists never",
                spec.name
            ));
        }
        let column = field(name, id, spec, signatures, reading)?;
        if spec.indexed && column.kind.has_fields() {
            return Err(format!(
                "`{}` has fields, so it cannot be indexed: make one of them a column",
                spec.name
            ));
        }
        if known.map_or(Ok(id != ColumnId::PLACE), |old| migrate::is_retyped(name, old, &column, migrates))? {
            added.push(table.columns.len());
        }
        table.columns.push(column);
    }
    let kept = table.columns.iter().enumerate().filter(|(index, _)| !added.contains(index));
    let used = old.map(|old| evolution::used_ids(old, previous)).unwrap_or_default();
    let mut free = evolution::free_ids(kept.map(|(_, column)| column.id).collect(), used);
    for &index in &added {
        table.columns[index].id = free.next().ok_or("a table may have 63 columns and a place")?;
    }
    let added = added.into_iter().map(|index| table.columns[index].id).collect();
    table
        .indexes
        .extend(specs.iter().zip(&table.columns).filter(|(spec, _)| spec.indexed).map(|(_, it)| it.id));
    table.columns.sort_by_key(|column| column.id);
    if table.is_event() && (table.column(ColumnId::PLACE).is_none() || !table.indexes.is_empty()) {
        return Err(
            "an event has no index, and needs a t.position() or a t.owner(table) to say who hears it".into(),
        );
    }
    Ok((table, added))
}

/// Returns the parameters in the order declared.
fn params(
    signatures: &mut Signatures,
    role: Role,
    name: &str,
    specs: &[FieldSpec],
    reading: &Reading,
) -> Result<Vec<Field>, String> {
    let numbers = signatures.number(role, name, specs.iter().map(|spec| spec.name.as_str()))?;
    if let Some(place) = specs.iter().find(|spec| matches!(spec.kind, Kind::Place { .. })) {
        return Err(format!("only tables have places: make `{}` a t.point() or a t.key()", place.name));
    }
    refuse_former_names(specs)?;
    numbers.into_iter().zip(specs).map(|(id, spec)| field(name, id, spec, signatures, reading)).collect()
}

/// For the parameters of a function, and the fields of a struct or a variant.
pub(crate) fn refuse_former_names(specs: &[FieldSpec]) -> Result<(), String> {
    match specs.iter().find(|spec| spec.was.is_some()) {
        Some(spec) => {
            Err(format!("`{}` cannot have a .was(): only tables and columns are renamed", spec.name))
        }
        None => Ok(()),
    }
}

/// Sorts parameters into the order in which their arguments are packed.
pub(crate) fn by_id(mut params: Vec<Field>) -> Vec<Field> {
    params.sort_by_key(|param| param.id);
    params
}

/// `owner` names the table, function or struct that has the field.
pub(crate) fn field(
    owner: &str,
    id: ColumnId,
    spec: &FieldSpec,
    signatures: &mut Signatures,
    reading: &Reading,
) -> Result<Field, String> {
    let kind = kind(&format!("{owner}.{}", spec.name), &spec.kind, signatures, reading)?;
    let wrong = || format!("the default of `{}` must be {}", spec.name, crate::convert::expected(&kind));
    if spec.has_item_options && reading.purpose == Purpose::Publish {
        return Err(format!(
            "the items of `{}` cannot be .optional() or .indexed(), or have a .default(): remove that, or say it of the list",
            spec.name
        ));
    }
    let default = spec.default.as_ref().and_then(|json| constant(json, &kind, reading.purpose));
    if default.is_none() && spec.has_default && reading.purpose == Purpose::Publish {
        return Err(wrong());
    }
    Ok(Field { id, name: spec.name.clone(), kind, optional: spec.optional, default })
}

fn kind(path: &str, spec: &Kind, signatures: &mut Signatures, reading: &Reading) -> Result<Type, String> {
    Ok(match *spec {
        Kind::Bool => Type::Bool,
        Kind::Int(min, max) => Type::Int { min, max },
        Kind::Float => Type::Float,
        Kind::String => Type::Text,
        Kind::Bytes => Type::Bytes,
        Kind::Key => Type::Key,
        Kind::Point => Type::Point,
        Kind::Place { position, owner } => {
            Type::Place { position, owner: owner.map(|owner| reading.ids.get(owner)).transpose()? }
        }
        Kind::List(ref item) => Type::List(Box::new(kind(path, item, signatures, reading)?)),
        Kind::Struct(ref spec) => Type::Struct(Box::new(spec.read(path, signatures, reading)?)),
        Kind::Enum(ref spec) => Type::Enum(Box::new(spec.read(path, signatures, reading)?)),
    })
}

pub(crate) fn constant(json: &Json, kind: &Type, purpose: Purpose) -> Option<Value> {
    let value = match kind {
        _ if !kind.is_storable() => return None,
        Type::Bool => Value::Bool(json.as_bool()?),
        Type::Int { .. } | Type::Key => Value::Int(json.as_i64()?),
        Type::Float => Value::Float(json.as_f64()?),
        Type::Text => Value::Text(json.as_str()?.into()),
        Type::Bytes => Value::Bytes(Vec::deserialize(json).ok()?),
        Type::Point | Type::Place { .. } if purpose == Purpose::Publish && json.as_object()?.len() != 2 => {
            return None;
        }
        Type::Point | Type::Place { .. } => {
            Value::Point(Point::from_metres(json["x"].as_f64()?, json["y"].as_f64()?)?)
        }
        Type::List(item) => Value::List(
            json.as_array()?.iter().map(|json| constant(json, item, purpose)).collect::<Option<_>>()?,
        ),
        Type::Struct(declared) => {
            Value::Struct(compound::struct_constant(&declared.fields, json.as_object()?, purpose)?)
        }
        Type::Enum(choices) => compound::enum_constant(choices, json, purpose)?,
    };
    kind.admits(&value).then_some(value)
}
