//! What a game declares. It is plain data, so gateways and clients use it without running the script.

mod compound;
mod encoding;
mod evolution;
mod extension;
mod for_clients;
mod former_names;
mod functions;
mod owners;
mod rooms;
mod stored;
mod unrecorded_names;

pub use compound::{Enum, Struct, Variant, smallest};
pub use evolution::{Evolution, Migration, MigrationProgress, MinRevision, Revision};
pub use extension::Extension;
pub use former_names::{FormerName, is_tag};
pub use functions::{Function, FunctionHistory, FunctionKind};
pub use unrecorded_names::Traces;

use crate::query::QueryDef;
use crate::{Cells, ColumnId, ColumnSet, Key, Point, Row, RowId, TableId, Value};
use serde::{Deserialize, Serialize};

/// A published game. `stored.rs` has its encoding.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Game {
    pub schema: Schema,
    /// Whatever the runtime needs to run it. Never sent to clients.
    pub program: bytes::Bytes,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Schema {
    /// A table's id is its index here. Publishing only ever appends.
    pub tables: Vec<Table>,
    /// What clients may call. Message and timer handlers are not listed.
    pub calls: Vec<CallDef>,
    pub queries: Vec<QueryDef>,
    /// If the game has connect or disconnect hooks: the table whose row, of the caller's key, they run on.
    pub presence: Option<TableId>,
    /// All other declarations.
    pub extensions: Vec<Extension>,
}

impl Schema {
    /// The tables in which the game looks for a row of the caller's key, with repeats.
    pub fn players_tables(&self) -> impl Iterator<Item = TableId> {
        let addressed = self.calls.iter().filter(|call| call.key.is_none()).map(|call| call.table);
        addressed.filter(|table| !self.is_shared(*table)).chain(self.presence)
    }

    pub fn table(&self, id: TableId) -> Option<&Table> {
        self.tables.get(usize::from(id.0))
    }

    pub fn table_named(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name == name)
    }

    pub fn call_named(&self, name: &str) -> Option<&CallDef> {
        self.calls.iter().find(|call| call.name == name)
    }

    pub fn query_named(&self, name: &str) -> Option<&QueryDef> {
        self.queries.iter().find(|query| query.name == name)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    /// What the game calls the key, which is not one of the columns. It is empty for an event.
    pub key_name: String,
    /// Sorted by id. Column 0, if there is one, is of a `Type::Place`, and no other is.
    pub columns: Vec<Field>,
    /// Columns by which game logic can look up the rows of its own shard.
    pub indexes: Vec<ColumnId>,
}

impl Table {
    /// Whether this declares an event. An event is logged, queried and sent like a row, but has no key and is never stored.
    pub fn is_event(&self) -> bool {
        self.key_name.is_empty()
    }

    pub fn column(&self, id: ColumnId) -> Option<&Field> {
        self.columns.iter().find(|column| column.id == id)
    }

    pub fn column_named(&self, name: &str) -> Option<&Field> {
        self.columns.iter().find(|column| column.name == name)
    }

    /// The ids of all its columns.
    pub fn column_ids(&self) -> ColumnSet {
        self.columns.iter().map(|column| column.id).collect()
    }

    /// A row's new value, with the old cells wherever they read the same. An absent cell stands for its default, also
    /// inside a struct, so that one value can be stored in several ways.
    pub fn keeping_equal_cells(&self, old: &Cells, new: Cells) -> Cells {
        let (had, differing) = (old.view().columns(), old.view().differences(new.view()));
        let doubtful = differing.iter().filter_map(|id| self.column(id));
        let same = doubtful
            .filter(|it| {
                (!had.contains(it.id) || it.kind.is_compound()) && compound::reads_same(it, old, &new)
            })
            .fold(ColumnSet::default(), |all, it| all | ColumnSet::of(it.id));
        if same.is_empty() { new } else { new.view().replace(same, old.view().only(same).view()) }
    }
}

/// A column, a parameter or a field of a struct. It keeps its id through every publish, and lists of fields are sorted by id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    pub id: ColumnId,
    pub name: String,
    pub kind: Type,
    /// Whether it may be null.
    pub optional: bool,
    /// What an absent cell stands for. Without one, an optional field's is null, and others must be present.
    pub default: Option<Value>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Type {
    Bool,
    Int {
        min: i64,
        max: i64,
    },
    /// Finite. It also holds integers, which are what was stored before a publish widened the type.
    Float,
    Text,
    Bytes,
    Key,
    Point,
    /// A `Value::Point` if `position`, or a `Value::Row` of one of [`Schema::owners`], of which `owner` is one. A position
    /// may also be a `Value::InRoom`, where [`Schema::check_in_room`] allows that.
    Place {
        position: bool,
        owner: Option<TableId>,
    },
    /// Of anything but lists and places.
    List(#[serde(deserialize_with = "crate::codec::nested")] Box<Type>),
    Struct(#[serde(deserialize_with = "crate::codec::nested")] Box<Struct>),
    Enum(#[serde(deserialize_with = "crate::codec::nested")] Box<Enum>),
}

impl Type {
    pub fn admits(&self, value: &Value) -> bool {
        let sane =
            |point: &Point| point.x.unsigned_abs().max(point.y.unsigned_abs()) <= Point::LIMIT_MM as u32;
        match (self, value) {
            (Self::Bool, Value::Bool(_)) | (Self::Text, Value::Text(_)) | (Self::Bytes, Value::Bytes(_)) => {
                true
            }
            (Self::Int { min, max }, Value::Int(int)) => (min..=max).contains(&int),
            (Self::Float, Value::Float(float)) => float.is_finite(),
            (Self::Float, Value::Int(int)) => int.unsigned_abs() < Key::LIMIT,
            (Self::Key, Value::Int(key)) => (0..Key::LIMIT as i64).contains(key),
            (Self::Point | Self::Place { position: true, .. }, Value::Point(point)) => sane(point),
            (Self::Place { position: true, .. }, Value::InRoom(_, point)) => sane(point),
            (Self::Place { owner, .. }, Value::Row(_)) => owner.is_some(),
            (Self::List(item), Value::List(items)) => items.iter().all(|value| item.admits(value)),
            (Self::Struct(declared), Value::Struct(cells)) => compound::admits(&declared.fields, cells),
            (Self::Enum(choices), Value::Variant(id, cells)) => {
                choices.variant(*id).is_some_and(|variant| compound::admits(&variant.fields, cells))
            }
            _ => false,
        }
    }
}

impl Field {
    pub fn admits(&self, value: &Value) -> bool {
        self.kind.admits(value) || (self.optional && *value == Value::Null)
    }

    /// This field's value in `cells`, or its default.
    pub fn read(&self, cells: &Cells) -> Value {
        cells.get(self.id).or_else(|| self.default.clone()).unwrap_or_default()
    }

    /// Whether it has the same value in both. Unlike `==`, this tells -0.0 from 0.0.
    pub fn reads_same(&self, one: &Cells, other: &Cells) -> bool {
        compound::reads_same(self, one, other)
    }
}

/// Checks a whole row or a whole set of arguments. The error is a sentence for the game's developer.
pub fn check(fields: &[Field], cells: &Cells) -> Result<(), String> {
    if Row::is_oversized(cells) {
        return Err(format!("it takes more than {} bytes", Row::LIMIT_BYTES));
    }
    if let Some(stray) = cells.view().columns().iter().find(|id| fields.iter().all(|field| field.id != *id)) {
        return Err(format!("there is no field number {stray}"));
    }
    match fields.iter().find(|field| !field.admits(&field.read(cells))) {
        Some(field) if field.kind.is_compound() => {
            Err(format!("`{}` is missing, or does not fit its type", field.name))
        }
        Some(field) => Err(format!("`{}` is missing, or is not a valid {:?}", field.name, field.kind)),
        None => Ok(()),
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallDef {
    pub name: String,
    pub params: Vec<Field>,
    /// The call runs in the shard that holds a row of this table, or in its key's home if there is none.
    pub table: TableId,
    /// The parameter that gives that row's key. `None` means the caller's.
    pub key: Option<ColumnId>,
}

impl CallDef {
    /// The row that a call with these arguments is addressed to, or `None` if its key argument is not a key.
    pub fn row(&self, caller: Key, args: &Cells) -> Option<RowId> {
        let Some(param) = self.params.iter().find(|param| Some(param.id) == self.key) else {
            return Some(RowId::new(self.table, caller));
        };
        let key = u64::try_from(param.read(args).as_int()?).ok().filter(|key| *key < Key::LIMIT)?;
        Some(RowId::new(self.table, Key(key)))
    }
}
