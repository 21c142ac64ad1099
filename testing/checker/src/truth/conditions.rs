//! A select's alternatives and its cursor, with its arguments filled in.

use super::lens::{Reference, key, passes};
use zonedb_model::conditions;
use zonedb_model::query::{Operand, Test};
use zonedb_model::schema::{Field, Schema, Table};
use zonedb_model::{Cells, Key, Value};

#[derive(Clone, Debug)]
enum Comparand {
    Given(Value),
    /// The value that the select's reference with this index leads to.
    Read(usize),
}

#[derive(Clone, Debug, Default)]
pub struct Conditions {
    clauses: Vec<Vec<(String, Test, Comparand)>>,
    pub references: Vec<Reference>,
    /// The value and the key after which its order begins.
    pub after: Option<(Value, Key)>,
}

/// The clauses as they are for one table.
#[derive(Clone, Debug)]
pub struct Clauses(Vec<Vec<(Field, Test, Comparand)>>);

impl Conditions {
    /// `None` if the arguments make no sense.
    pub fn of(
        schema: &Schema,
        declared: &conditions::Conditions,
        value: &impl Fn(&Operand) -> Value,
    ) -> Option<Self> {
        let mut conditions = Self::default();
        for declared in &declared.clauses {
            let mut clause = Vec::new();
            for filter in declared {
                let comparand = match &filter.value {
                    Operand::Param(_) if value(&filter.value) == Value::Null => continue,
                    Operand::Column { .. } => {
                        conditions.references.push(Reference::of(schema, &filter.value, None, value)?);
                        Comparand::Read(conditions.references.len() - 1)
                    }
                    given => Comparand::Given(value(given)),
                };
                clause.push((filter.column.clone(), filter.test, comparand));
            }
            conditions.clauses.extend(Some(clause).filter(|clause| !clause.is_empty()));
        }
        conditions.after =
            declared.after.as_ref().and_then(|it| Some((value(&it.value), key(&value(&it.key))?)));
        Some(conditions)
    }

    pub fn clauses_of(&self, table: &Table) -> Clauses {
        let with_field = |(name, test, comparand): &(String, Test, Comparand)| {
            Some((table.column_named(name)?.clone(), *test, comparand.clone()))
        };
        Clauses(self.clauses.iter().map(|clause| clause.iter().filter_map(with_field).collect()).collect())
    }
}

impl Clauses {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn fields(&self) -> impl Iterator<Item = &Field> {
        self.0.iter().flatten().map(|(field, ..)| field)
    }

    /// `read` has the value of each of the select's references.
    pub fn hold(&self, cells: &Cells, read: &[Value]) -> bool {
        let holds = |(field, test, comparand): &(Field, Test, Comparand)| match comparand {
            Comparand::Given(value) => passes(&field.read(cells), *test, value),
            Comparand::Read(index) => {
                read[*index] != Value::Null && passes(&field.read(cells), *test, &read[*index])
            }
        };
        self.0.iter().all(|clause| clause.iter().any(holds))
    }
}
