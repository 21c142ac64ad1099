//! Carries packed arguments from one history to another, where the same names may have other ids.

use zonedb_model::schema::{Field, Schema, Type};
use zonedb_model::{Cells, Value};

/// The schemas of the history that the client knew, and of the one that has welcomed it.
#[derive(Clone, Copy)]
pub(super) struct Renumbering<'a> {
    pub from: &'a Schema,
    pub to: &'a Schema,
}

impl Renumbering<'_> {
    /// `None` if the name of one of the arguments, or of a field or a variant within them, is gone.
    pub fn call(self, name: &str, args: &Cells) -> Option<Cells> {
        let [from, to] = [self.from, self.to].map(|it| it.call_named(name).map_or(&[][..], |it| &it.params));
        cells(args, from, to)
    }

    /// The same for a query.
    pub fn query(self, name: &str, args: &Cells) -> Option<Cells> {
        let [from, to] = [self.from, self.to].map(|it| it.query_named(name).map_or(&[][..], |it| &it.params));
        cells(args, from, to)
    }
}

fn cells(given: &Cells, from: &[Field], to: &[Field]) -> Option<Cells> {
    let cell = |(id, given)| {
        let old = from.iter().find(|field| field.id == id)?;
        let new = to.iter().find(|field| field.name == old.name)?;
        Some((new.id, value(given, &old.kind, &new.kind)?))
    };
    given.view().iter().map(cell).collect::<Option<Vec<_>>>().map(Cells::new)
}

/// A value that holds no id stays as it is, and the server checks its type.
fn value(given: Value, from: &Type, to: &Type) -> Option<Value> {
    Some(match (given, from, to) {
        (Value::List(items), Type::List(from), Type::List(to)) => {
            Value::List(items.into_iter().map(|item| value(item, from, to)).collect::<Option<_>>()?)
        }
        (Value::Struct(given), Type::Struct(from), Type::Struct(to)) => {
            Value::Struct(cells(&given, &from.fields, &to.fields)?)
        }
        (Value::Variant(id, given), Type::Enum(from), Type::Enum(to)) => {
            let old = from.variant(id)?;
            let new = to.variant_named(&old.name)?;
            Value::Variant(new.id, cells(&given, &old.fields, &new.fields)?)
        }
        (Value::List(_) | Value::Struct(_) | Value::Variant(..) | Value::Row(_), ..) => return None,
        (plain, ..) => plain,
    })
}
