//! The signature of every call, query and handler that a world has ever had.
//!
//! Arguments travel and are stored by parameter number: in calls under way, subscriptions, resume tokens, timers,
//! messages and logs. Any of those may meet an older or a newer game. So a number always stands for the same
//! parameter name, and is never given to another, even after the parameter or its whole call has been removed.
//! The fields of structs and the variants of enums are numbered in the same way.
//!
//! A call's address never changes either. The record that makes a resent call run only once is kept with the
//! addressed row, so a call that was resent to another row would run again.

use crate::program;
use serde::{Deserialize, Serialize};
use zonedb_model::planted::Bug;
use zonedb_model::schema::{CallDef, Field, Game, Schema, Type};
use zonedb_model::{Cells, ColumnId, Value, VariantId};

/// Arguments have one bit for each parameter number, in a 64-bit word.
const NUMBERS_LIMIT: usize = 64;
const DROPPED: &str = "dropped:";

/// The parameter numbers and call addresses of a game and of all the games that were published before it.
/// They are listed in the order in which they were first declared, but a handler that returns goes to the end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Signatures(Vec<Signature>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Signature {
    role: Role,
    name: String,
    /// Parameter names, indexed by their numbers.
    params: Vec<String>,
    /// Only calls have one.
    address: Option<Address>,
}

/// Calls, queries and handlers are looked up separately, so each kind has its own names.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Role {
    Call,
    Query,
    Handler,
    /// The fields of a struct or a variant, named by where it is used.
    Fields,
    /// The one list of all variants' names.
    Variants,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Address {
    /// The table's present name, or [`DROPPED`] and its last name once another table has taken that.
    table: String,
    /// The parameter that gives the row's key, or `None` for the caller's row.
    key: Option<String>,
}

impl Signatures {
    /// Reads them without running the game. A game from before signatures were stored gives only its own calls
    /// and queries.
    pub fn of(game: &Game) -> Self {
        let stored = program::unpack(&game.program).ok().and_then(|(_, lineage)| lineage);
        stored.map_or_else(|| Self::listed_in(&game.schema), |lineage| lineage.signatures)
    }

    /// The name of a call's parameter, also if the parameter or the call has since been removed.
    pub fn call_param(&self, call: &str, id: ColumnId) -> Option<&str> {
        self.name(Role::Call, call, id.0.into())
    }

    /// The same for a handler or a request.
    pub fn handler_param(&self, handler: &str, id: ColumnId) -> Option<&str> {
        self.name(Role::Handler, handler, id.0.into())
    }

    /// The same for a field of the struct or variant at a path such as `handler.param.variant`.
    pub fn field_name(&self, path: &str, id: ColumnId) -> Option<&str> {
        self.name(Role::Fields, path, id.0.into())
    }

    /// The same for a variant of any enum.
    pub fn variant_name(&self, id: VariantId) -> Option<&str> {
        self.name(Role::Variants, "", id.0.into())
    }

    fn name(&self, role: Role, of: &str, number: usize) -> Option<&str> {
        self.0[self.position(role, of)?].params.get(number).map(String::as_str)
    }

    /// The number of a parameter, if any game has had it.
    pub(crate) fn param(&self, role: Role, name: &str, param: &str) -> Option<ColumnId> {
        let number = self.0[self.position(role, name)?].params.iter().position(|other| other == param)?;
        Some(ColumnId(number as u8))
    }

    /// Such a schema numbers its parameters from 0, without gaps.
    fn listed_in(schema: &Schema) -> Self {
        let signature = |role, name: &str, params: &[Field], address| Signature {
            role,
            name: name.into(),
            params: params.iter().map(|param| param.name.clone()).collect(),
            address,
        };
        let calls = schema.calls.iter();
        let calls =
            calls.map(|it| signature(Role::Call, &it.name, &it.params, Some(Address::of(it, schema))));
        let queries = schema.queries.iter().map(|it| signature(Role::Query, &it.name, &it.params, None));
        Self(calls.chain(queries).collect())
    }

    /// Gives each parameter the number that its name has always had, or else the next unused one.
    pub(crate) fn number<'a>(
        &mut self,
        role: Role,
        name: &str,
        params: impl Iterator<Item = &'a str>,
    ) -> Result<Vec<ColumnId>, String> {
        let known = &mut self.entry(role, name).params;
        if Bug::NumberParametersByPosition.is_planted() {
            known.clear();
        }
        let number = |param: &str| {
            let number = known.iter().position(|other| other == param).unwrap_or_else(|| {
                known.push(param.into());
                known.len() - 1
            });
            (number < NUMBERS_LIMIT).then_some(ColumnId(number as u8))
        };
        params.map(number).collect::<Option<_>>().ok_or_else(|| {
            format!(
                "it has more than {NUMBERS_LIMIT} parameters, counting those that earlier versions had: \
                 use fewer, or export it under a new name"
            )
        })
    }

    /// A variant's number depends on its name alone, so a filter can compare an argument with a column of another enum.
    pub(crate) fn variant(&mut self, name: &str) -> Result<VariantId, String> {
        let known = &mut self.entry(Role::Variants, "").params;
        let number = known.iter().position(|other| other == name).unwrap_or_else(|| {
            known.push(name.into());
            known.len() - 1
        });
        number
            .try_into()
            .map(VariantId)
            .map_err(|_| "a world's enums may use 65,536 different names: use a table".into())
    }

    /// Records a call's address, or refuses it if the call has ever had another.
    pub(crate) fn fix_address(&mut self, call: &CallDef, schema: &Schema) -> Result<(), String> {
        let new = Address::of(call, schema);
        let old = self.entry(Role::Call, &call.name).address.get_or_insert_with(|| new.clone());
        if *old == new || Bug::AcceptChangedAddress.is_planted() {
            return Ok(());
        }
        Err(format!(
            "it was published addressed to {old}, and is now addressed to {new}. A call that a client sends again \
             would run on both rows: export the changed call under a new name"
        ))
    }

    /// Records which parameters of a game's calls and queries are text and which are bytes, or refuses one that has ever
    /// been the other. A game that `is_running` corrects the record instead, since release 0.3 does not keep it.
    pub(crate) fn fix_strings(&mut self, schema: &Schema, is_running: bool) -> Result<(), String> {
        let calls = schema.calls.iter().map(|it| ("call", &it.name, &it.params));
        for (role, name, params) in
            calls.chain(schema.queries.iter().map(|it| ("query", &it.name, &it.params)))
        {
            for (path, is_bytes) in params.iter().flat_map(Field::strings) {
                let [kind, other] = if is_bytes { ["bytes", "text"] } else { ["text", "bytes"] };
                // No struct has such a name, and earlier releases can decode the entry.
                let known = &mut self.entry(Role::Fields, &format!("strings of {role} {name}")).params;
                let contrary = format!("{other} {path}");
                if is_running {
                    known.retain(|noted| *noted != contrary);
                } else if known.contains(&contrary) {
                    return Err(format!(
                        "`{name}`: `{path}` was published as {other}, and is now {kind}. JSON writes both as strings, so \
                         an older client's argument would be misread: give it a new name"
                    ));
                }
                let noted = format!("{kind} {path}");
                if !known.contains(&noted) {
                    known.push(noted);
                }
            }
        }
        Ok(())
    }

    /// Notes that a table takes a name which the previous game lacked. Any call that has been addressed to that name has
    /// its records in a table that was dropped.
    pub(crate) fn take_table_name(&mut self, name: &str) {
        let addresses = self.0.iter_mut().flat_map(|signature| &mut signature.address);
        addresses.filter(|it| it.table == name).for_each(|it| it.table.insert_str(0, DROPPED));
    }

    /// Moves all that is known of a table, or of a column as `table.column`, to its new name.
    pub(crate) fn rename(&mut self, old: &str, new: &str) {
        if old == new {
            return;
        }
        let is_within = |it: &Signature, path: &str| {
            let rest = it.name.strip_prefix(path).filter(|_| it.role == Role::Fields);
            rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
        };
        self.0.retain(|signature| !is_within(signature, new));
        for signature in &mut self.0 {
            if is_within(signature, old) {
                signature.name.replace_range(..old.len(), new);
            }
            signature.address.iter_mut().filter(|it| it.table == old).for_each(|it| it.table = new.into());
        }
    }

    /// Makes this the newest name of a handler.
    pub(crate) fn introduce_handler(&mut self, name: &str) {
        if let Some(index) = self.position(Role::Handler, name) {
            self.0[index..].rotate_left(1);
        }
    }

    /// Rises with the order in which names were introduced.
    pub(crate) fn position(&self, role: Role, name: &str) -> Option<usize> {
        self.0.iter().position(|signature| signature.role == role && signature.name == name)
    }

    fn entry(&mut self, role: Role, name: &str) -> &mut Signature {
        let index = self.position(role, name).unwrap_or_else(|| {
            self.0.push(Signature { role, name: name.into(), params: Vec::new(), address: None });
            self.0.len() - 1
        });
        &mut self.0[index]
    }
}

/// Packs arguments again for another name of their handler, which has its own numbers for parameters and their fields.
/// `None` if one of them is no longer declared.
pub(crate) fn renumber(cells: &Cells, old: &[Field], new: &[Field]) -> Option<Cells> {
    let cell = |(id, value)| {
        let old = old.iter().find(|field| field.id == id)?;
        let new = new.iter().find(|field| field.name == old.name)?;
        Some((new.id, renumber_value(value, old.kind.item(), new.kind.item())?))
    };
    cells.view().iter().map(cell).collect::<Option<Vec<_>>>().map(Cells::new)
}

fn renumber_value(value: Value, old: &Type, new: &Type) -> Option<Value> {
    Some(match (value, old, new) {
        (Value::List(items), ..) => {
            Value::List(items.into_iter().map(|item| renumber_value(item, old, new)).collect::<Option<_>>()?)
        }
        (Value::Struct(cells), Type::Struct(old), Type::Struct(new)) => {
            Value::Struct(renumber(&cells, &old.fields, &new.fields)?)
        }
        (Value::Variant(id, cells), Type::Enum(old), Type::Enum(new)) => {
            Value::Variant(id, renumber(&cells, &old.variant(id)?.fields, &new.variant(id)?.fields)?)
        }
        (value, ..) => value,
    })
}

impl Address {
    fn of(call: &CallDef, schema: &Schema) -> Self {
        let table = schema.tables.iter().find(|table| table.id == call.table);
        let key = call.params.iter().find(|param| Some(param.id) == call.key);
        Self {
            table: table.map(|table| table.name.clone()).unwrap_or_default(),
            key: key.map(|param| param.name.clone()),
        }
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let table = match self.table.strip_prefix(DROPPED) {
            Some(name) => format!("dropped `{name}`"),
            None => format!("`{}`", self.table),
        };
        match &self.key {
            Some(key) => write!(f, "the {table} that the argument `{key}` names"),
            None => write!(f, "the caller's {table}"),
        }
    }
}
