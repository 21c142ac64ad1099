//! A table's conditions beyond plain filters: clauses of alternatives, and a cursor.

use super::{Arguments, Reference, bad, holds, key};
use serde::Serialize;
use zonedb_model::conditions::{self, Cursor};
use zonedb_model::order::{Order, Rank, SortKey};
use zonedb_model::query::{Operand, Test};
use zonedb_model::schema::{Field, Table};
use zonedb_model::{Cells, RowId, Value};
use zonedb_protocol::{Error, ErrorCode};

#[derive(Clone, Serialize)]
pub(super) struct Conditions {
    /// A row must pass one alternative of each.
    clauses: Vec<Vec<(Field, Test, Comparand)>>,
    /// A row must have a later rank in this order.
    pub after: Option<(SortKey, Rank)>,
}

/// What an alternative compares a cell with.
#[derive(Clone, Serialize)]
enum Comparand {
    Given(Value),
    /// One of the projection's [`Readings`].
    Read(usize),
}

/// The values that a projection's alternatives have read from other rows.
#[derive(Clone, PartialEq, Serialize)]
pub(super) enum Readings {
    /// An alternative fails if its value is null, or is not there.
    Known(Vec<Value>),
    /// Every such alternative holds.
    Any,
}

/// A select's conditions with its arguments filled in, for any of its tables.
pub(super) struct Given<'a> {
    clauses: Vec<Vec<(&'a str, Test, Comparand)>>,
    after: Option<(Value, zonedb_model::Key)>,
    /// Where each of the readings comes from.
    pub references: Vec<Reference>,
}

impl Arguments<'_> {
    pub(super) fn conditions<'a>(&self, declared: &'a conditions::Conditions) -> Result<Given<'a>, Error> {
        let (mut clauses, mut references) = (Vec::new(), Vec::new());
        for declared in &declared.clauses {
            let mut clause = Vec::new();
            for filter in declared {
                let comparand = match (&filter.value, self.value(&filter.value)) {
                    (Operand::Param(_), Value::Null) => continue,
                    (Operand::Column { .. }, _) => {
                        references.push(self.read_from(&filter.value, None)?);
                        Comparand::Read(references.len() - 1)
                    }
                    (_, value) => Comparand::Given(self.within_limit(value)?),
                };
                clause.push((&filter.column[..], filter.test, comparand));
            }
            clauses.extend((!clause.is_empty()).then_some(clause));
        }
        let cursor =
            declared.after.as_ref().map(|Cursor { value, key }| (self.value(value), self.value(key)));
        let after = match cursor {
            None | Some((Value::Null, Value::Null)) => None,
            Some((_, Value::Null)) => return Err(bad("a cursor that has a value needs its row's key too")),
            Some((value, last)) => Some((value, key(&last)?)),
        };
        Ok(Given { clauses, after, references })
    }

    /// Each row is compared with each item of a list.
    fn within_limit(&self, value: Value) -> Result<Value, Error> {
        let limit = self.planner.limits.keys_a_query;
        if matches!(&value, Value::List(items) if items.len() > limit) {
            return Err(Error::new(ErrorCode::Limit, format!("a filter's list has at most {limit} values")));
        }
        Ok(value)
    }
}

impl Given<'_> {
    /// `None` if every row passes. An alternative fails for a table that lacks its column.
    pub fn of(&self, table: &Table, order: Option<&Order>) -> Option<Box<Conditions>> {
        let bind = |(column, test, comparand): &(&str, Test, Comparand)| {
            Some((table.column_named(column)?.clone(), *test, comparand.clone()))
        };
        let clauses = Vec::from_iter(self.clauses.iter().map(|it| it.iter().filter_map(bind).collect()));
        let after = self.after.as_ref().zip(order).map(|((value, key), order)| {
            let sort_key = order.of(table);
            let rank = sort_key.rank_of_value(value, RowId::new(table.id, *key));
            (sort_key, rank)
        });
        (!clauses.is_empty() || after.is_some()).then(|| Conditions { clauses, after }.into())
    }
}

impl Conditions {
    #[inline(never)]
    pub fn admit(&self, id: RowId, cells: &Cells, readings: &Readings) -> bool {
        let passes = |(field, test, comparand): &(Field, Test, Comparand)| match (comparand, readings) {
            (Comparand::Given(value), _) => holds(&field.read(cells), *test, value),
            (Comparand::Read(index), Readings::Known(values)) => values
                .get(*index)
                .is_some_and(|it| *it != Value::Null && holds(&field.read(cells), *test, it)),
            (Comparand::Read(_), Readings::Any) => true,
        };
        self.clauses.iter().all(|clause| clause.iter().any(passes))
            && self.after.as_ref().is_none_or(|(key, rank)| key.rank(id, cells) > *rank)
    }

    /// The columns that it tests.
    pub fn fields(&self) -> impl Iterator<Item = &Field> {
        let tested = self.clauses.iter().flatten().map(|(field, ..)| field);
        tested.chain(self.after.iter().flat_map(|(key, _)| &key.column))
    }

    pub fn fields_mut(&mut self) -> impl Iterator<Item = &mut Field> {
        let tested = self.clauses.iter_mut().flatten().map(|(field, ..)| field);
        tested.chain(self.after.iter_mut().flat_map(|(key, _)| &mut key.column))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Value> {
        self.clauses.iter_mut().flatten().filter_map(|(.., comparand)| match comparand {
            Comparand::Given(value) => Some(value),
            Comparand::Read(_) => None,
        })
    }
}
