//! Checks a game's queries against its tables, so that a gateway is never handed one that makes no sense.

use crate::convert::expected;
use crate::declare::{self, Number, Purpose, Reading};
use serde::Deserialize;
use zonedb_model::conditions::{Conditions, Cursor};
use zonedb_model::order::Order;
use zonedb_model::query::{Centre, Filter, Operand, QueryDef, Scope, Select, Source, Test};
use zonedb_model::schema::{Field, Schema, Table, Type};
use zonedb_model::{ColumnId, ColumnSet, FastSet, TableId, Value};

#[derive(Deserialize)]
pub(crate) struct SelectSpec {
    sources: Vec<SourceSpec>,
    only: Option<OperandSpec>,
    scope: ScopeSpec,
    /// Each is a list of alternatives.
    filters: Vec<Vec<FilterSpec>>,
    order: Option<OrderSpec>,
}

#[derive(Deserialize)]
struct OrderSpec {
    column: String,
    descending: bool,
    limit: Option<OperandSpec>,
    /// A value and a key.
    after: Option<(OperandSpec, OperandSpec)>,
}

#[derive(Deserialize)]
struct SourceSpec {
    table: Number,
    /// Whether `names` are the columns shown, or those hidden.
    shown: bool,
    names: Vec<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum ScopeSpec {
    Within { centre: CentreSpec, radius: OperandSpec, nearest: Option<OperandSpec> },
    Inside(OperandSpec, OperandSpec),
    Keys(OperandSpec),
    Owned(Number, OperandSpec),
    All,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum CentreSpec {
    Point(OperandSpec),
    Row(Number, OperandSpec),
}

#[derive(Deserialize)]
struct FilterSpec {
    column: String,
    test: String,
    value: OperandSpec,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum OperandSpec {
    Constant(serde_json::Value),
    /// By its place in the declaration.
    Param(u8),
    Caller,
    /// The constant of a test for null, or of a cursor.
    Null,
    /// A table, the key of one of its rows, and a column's name.
    Column(Number, Box<OperandSpec>, String),
}

pub(crate) fn read(
    name: String,
    params: Vec<Field>,
    specs: &[SelectSpec],
    schema: &Schema,
    reading: &Reading,
) -> Result<(QueryDef, Vec<Conditions>), String> {
    let reader = Reader { params: &params, schema, reading };
    let (mut selects, mut conditions) = (Vec::new(), Vec::new());
    for (index, spec) in specs.iter().enumerate() {
        let mut further = Conditions { query: name.clone(), select: index, clauses: Vec::new(), after: None };
        selects.push(reader.select(spec, &mut further)?);
        conditions.extend((!further.clauses.is_empty() || further.after.is_some()).then_some(further));
    }
    let mut seen = FastSet::default();
    if !selects.iter().flat_map(|select| &select.sources).all(|source| seen.insert(source.table))
        || seen.is_empty()
    {
        return Err("a query reads one table or more, and each only once".into());
    }
    Ok((QueryDef { name, params: declare::by_id(params), selects }, conditions))
}

struct Reader<'a> {
    params: &'a [Field],
    schema: &'a Schema,
    reading: &'a Reading,
}

impl Reader<'_> {
    fn table(&self, number: Number) -> Result<&Table, String> {
        Ok(declare::find(self.schema, self.reading.ids.get(number)?).expect("tables are read first"))
    }

    /// What a `Select` has no place for is added to `further`.
    fn select(&self, spec: &SelectSpec, further: &mut Conditions) -> Result<Select, String> {
        let tables: Vec<_> =
            spec.sources.iter().map(|source| self.table(source.table)).collect::<Result<_, _>>()?;
        let names = Type::List(Box::new(Type::Text));
        let mut scope = self.scope(&spec.scope, &tables)?;
        if let Some(OrderSpec { column, descending, limit, after }) = &spec.order {
            if let Some(event) = tables.iter().find(|table| table.is_event()) {
                return Err(format!(
                    "`{}` is an event, so it has no order or limit: read it in a select of its own",
                    event.name
                ));
            }
            let count = Type::Int { min: 0, max: i64::MAX };
            let limit = limit.as_ref().map(|limit| self.operand(".limit()", limit, &count)).transpose()?;
            if let Some(((value, key), table)) = after.as_ref().zip(tables.first()) {
                let kind = table.column_named(column).map_or(Type::Key, |column| compared_as(&column.kind));
                let part = |spec: &OperandSpec, kind| match spec {
                    OperandSpec::Null => Ok(Operand::Constant(Value::Null)),
                    _ => self.operand(".after()", spec, kind),
                };
                further.after = Some(Cursor { value: part(value, &kind)?, key: part(key, &Type::Key)? });
            }
            let order = Order { column: column.clone(), descending: *descending, limit };
            scope = Scope::Ordered { scope: Box::new(scope), order };
        }
        let mut filters = Vec::new();
        for clause in &spec.filters {
            let clause: Vec<_> =
                clause.iter().map(|it| self.filter(it, &tables)).collect::<Result<_, _>>()?;
            match &clause[..] {
                [plain] if plain.test != Test::In && !matches!(plain.value, Operand::Column { .. }) => {
                    filters.extend(clause)
                }
                _ => further.clauses.push(clause),
            }
        }
        Ok(Select {
            sources: spec
                .sources
                .iter()
                .zip(&tables)
                .map(|(spec, table)| source(spec, table))
                .collect::<Result<_, _>>()?,
            only: spec.only.as_ref().map(|only| self.operand(".only()", only, &names)).transpose()?,
            scope,
            filters,
        })
    }

    fn scope(&self, spec: &ScopeSpec, tables: &[&Table]) -> Result<Scope, String> {
        if let ScopeSpec::Within { .. } | ScopeSpec::Inside(..) = spec {
            tables.iter().try_for_each(|table| positioned(table).map(drop))?;
        }
        Ok(match spec {
            ScopeSpec::All => match tables.iter().find(|table| !self.schema.is_shared(table.id)) {
                Some(table) => {
                    return Err(format!(
                        ".all() is only for shared tables, and `{}` is spread over the zones",
                        table.name
                    ));
                }
                None => Scope::All,
            },
            ScopeSpec::Within { centre, radius, nearest } => {
                let count = Type::Int { min: 0, max: i64::MAX };
                let centre = match centre {
                    CentreSpec::Point(point) => Centre::Point(self.required(".of()", point, &Type::Point)?),
                    CentreSpec::Row(table, key) => Centre::Row {
                        table: positioned(self.table(*table)?)?,
                        key: self.required(".of()", key, &Type::Key)?,
                    },
                };
                let nearest = nearest.as_ref().map(|k| self.operand(".nearest()", k, &count)).transpose()?;
                Scope::Within { centre, radius: self.required(".within()", radius, &Type::Float)?, nearest }
            }
            ScopeSpec::Inside(min, max) => Scope::Rect {
                min: self.required(".inside()", min, &Type::Point)?,
                max: self.required(".inside()", max, &Type::Point)?,
            },
            ScopeSpec::Keys(keys) => {
                if let Some(event) = tables.iter().find(|table| table.is_event()) {
                    return Err(format!(
                        "`{}` is an event, so it has no key: use an area or .ownedBy()",
                        event.name
                    ));
                }
                let list = self.required(".keys()", keys, &Type::List(Box::new(Type::Key)));
                Scope::Keys(list.or_else(|_| self.required(".keys()", keys, &Type::Key))?)
            }
            ScopeSpec::Owned(owner, key) => {
                let owner = self.table(*owner)?;
                tables.iter().try_for_each(|table| self.schema.check_owner(table, owner.id))?;
                Scope::OwnedBy { table: owner.id, key: self.required(".ownedBy()", key, &Type::Key)? }
            }
        })
    }

    fn filter(&self, spec: &FilterSpec, tables: &[&Table]) -> Result<Filter, String> {
        let column = tables.iter().find_map(|table| table.column_named(&spec.column));
        let column = column.ok_or_else(|| format!("none of its tables has a column `{}`", spec.column))?;
        if tables.iter().filter_map(|table| table.column_named(&spec.column)).any(|it| it.kind.has_fields()) {
            return Err(format!(
                "`{}` has fields, so no filter can compare it: make one of them a column",
                spec.column
            ));
        }
        let test = match spec.test.as_str() {
            "==" => Test::Equal,
            "!=" => Test::NotEqual,
            "<" => Test::Less,
            "<=" => Test::AtMost,
            ">" => Test::Greater,
            "in" => Test::In,
            _ => Test::AtLeast,
        };
        if !matches!(test, Test::Equal | Test::NotEqual | Test::In)
            && self.reading.purpose == Purpose::Publish
        {
            tables.iter().try_for_each(|table| ordered(table, &spec.column))?;
        }
        let (name, kind) = (&spec.column, compared_as(&column.kind));
        let value = match (&spec.value, test) {
            (OperandSpec::Null, Test::Equal | Test::NotEqual) => {
                if !tables.iter().filter_map(|table| table.column_named(name)).any(|it| it.optional) {
                    return Err(format!("`{name}` is never null, since it is not .optional()"));
                }
                Operand::Constant(Value::Null)
            }
            (_, Test::In) if matches!(kind, Type::List(_)) => {
                return Err(format!("`{name}` is a list, and `in` looks for a column's one value in a list"));
            }
            (value, Test::In) => self.operand("`in`", value, &Type::List(kind.into()))?,
            (value, _) => self.operand(".where()", value, &kind)?,
        };
        Ok(Filter { column: name.clone(), test, value })
    }

    fn required(&self, user: &str, spec: &OperandSpec, kind: &Type) -> Result<Operand, String> {
        match self.operand(user, spec, kind)? {
            Operand::Param(id) if self.params.iter().any(|param| param.id == id && param.optional) => {
                Err(format!("{user} cannot take an optional argument: give it a default"))
            }
            operand => Ok(operand),
        }
    }

    fn operand(&self, user: &str, spec: &OperandSpec, kind: &Type) -> Result<Operand, String> {
        let fits = |given: &Type| match (given, kind) {
            (Type::List(given), Type::List(wanted)) => can_stand_for(given, wanted),
            _ => can_stand_for(given, kind),
        };
        let operand = match spec {
            OperandSpec::Constant(json) => {
                declare::constant(json, kind, self.reading.purpose).map(Operand::Constant)
            }
            OperandSpec::Param(id) => self
                .params
                .get(usize::from(*id))
                .filter(|param| fits(&param.kind))
                .map(|param| Operand::Param(param.id)),
            OperandSpec::Column(table, key, name) => {
                let (table, key) =
                    (self.table(*table)?, Box::new(self.required("q.row()", key, &Type::Key)?));
                let column = table.column_named(name).filter(|column| fits(&column.kind));
                column.map(|column| Operand::Column { table: table.id, key, column: column.id })
            }
            OperandSpec::Caller => fits(&Type::Key).then_some(Operand::Caller),
            OperandSpec::Null => None,
        };
        operand.ok_or_else(|| format!("{user} needs {}", expected(kind)))
    }
}

fn can_stand_for(given: &Type, wanted: &Type) -> bool {
    if let (Type::Enum(given), Type::Enum(wanted)) = (given, wanted) {
        return given.is_plain() && given.variants.iter().all(|it| wanted.variant(it.id).is_some());
    }
    given == wanted || matches!((given, wanted), (Type::Int { .. }, Type::Int { .. } | Type::Float))
}

/// The type of the values with which a column of this type can be compared.
fn compared_as(kind: &Type) -> Type {
    if let Type::Int { .. } = kind { Type::Float } else { kind.clone() }
}

/// Refuses a column whose values are never less or greater than any other.
fn ordered(table: &Table, column: &str) -> Result<(), String> {
    match table.column_named(column).map(|column| &column.kind) {
        None | Some(Type::Int { .. } | Type::Float | Type::Key | Type::Text) => Ok(()),
        Some(_) => Err(format!(
            "`{}.{column}` has no order, as only numbers and strings have: compare it with == or !=",
            table.name
        )),
    }
}

fn positioned(table: &Table) -> Result<TableId, String> {
    match table.column(ColumnId::PLACE).map(|column| &column.kind) {
        Some(Type::Place { position: true, .. }) => Ok(table.id),
        _ => Err(format!("`{}` has no t.position(), so it is in no area", table.name)),
    }
}

/// Only columns that exist are listed, so a column added later redefines the query.
fn source(spec: &SourceSpec, table: &Table) -> Result<Source, String> {
    if let Some(name) = spec.names.iter().find(|name| table.column_named(name).is_none()) {
        return Err(format!("`{}` has no column `{name}`", table.name));
    }
    let shown = table.columns.iter().filter(|column| spec.names.contains(&column.name) == spec.shown);
    Ok(Source {
        table: table.id,
        columns: shown.fold(ColumnSet::NONE, |set, column| set | ColumnSet::of(column.id)),
    })
}
