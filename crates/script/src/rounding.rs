//! Keeps working the worlds whose games were compiled by the first versions of zonedb, which could misread the
//! last digits of a float constant. Such a game's stored schema differs slightly from what its program declares.

use zonedb_model::query::{Centre, Operand, Scope};
use zonedb_model::schema::Schema;
use zonedb_model::{ColumnId, TableId, Value};

/// A column whose schema keeps a misread default, for the rows that have no value of their own.
/// New rows are given `value`, which is what the game declares.
pub(crate) struct ExactDefault {
    pub table: TableId,
    pub column: ColumnId,
    pub value: Value,
}

/// Puts back the column defaults that `previous` misread, so that publishing the same source changes no row.
pub(crate) fn keep_column_defaults(
    schema: &mut Schema,
    exact_defaults: &mut Vec<ExactDefault>,
    previous: &Schema,
) {
    for table in &mut schema.tables {
        for column in &mut table.columns {
            let old = previous.table(table.id).and_then(|old| old.column(column.id)?.default.as_ref());
            if let Some((old, new)) = old.zip(column.default.as_mut())
                && old != new
                && is_near(old, new)
            {
                let value = std::mem::replace(new, old.clone());
                exact_defaults.push(ExactDefault { table: table.id, column: column.id, value });
            }
        }
    }
}

/// Puts back every constant that `stored` misread. Gateways and clients go by the stored schema, so logic must too.
pub(crate) fn keep_constants(schema: &mut Schema, stored: &Schema) {
    for (new, old) in constants(schema).zip(constants(&mut stored.clone())) {
        if is_near(old, new) {
            *new = old.clone();
        }
    }
}

/// The old parser rounded at most three times, each by half a unit in the last place.
fn is_near(old: &Value, new: &Value) -> bool {
    match (old, new) {
        (Value::Float(old), Value::Float(new)) => old.to_bits().abs_diff(new.to_bits()) <= 4,
        // A coordinate that is halfway between two millimetres could go to either.
        (Value::Point(old), Value::Point(new)) => old.x.abs_diff(new.x).max(old.y.abs_diff(new.y)) <= 1,
        (Value::List(old), Value::List(new)) => {
            old.len() == new.len() && old.iter().zip(new).all(|(old, new)| is_near(old, new))
        }
        _ => old == new,
    }
}

fn constants(schema: &mut Schema) -> impl Iterator<Item = &mut Value> {
    let mut fields: Vec<_> = schema.tables.iter_mut().flat_map(|table| &mut table.columns).collect();
    fields.extend(schema.calls.iter_mut().flat_map(|call| &mut call.params));
    let mut operands = Vec::new();
    for query in &mut schema.queries {
        fields.extend(&mut query.params);
        for select in &mut query.selects {
            operands.extend(select.filters.iter_mut().map(|filter| &mut filter.value));
            match &mut select.scope {
                Scope::Within { centre: Centre::Point(centre), radius, .. } => {
                    operands.extend([centre, radius])
                }
                Scope::Within { radius, .. } => operands.push(radius),
                Scope::Rect { min, max } => operands.extend([min, max]),
                Scope::Keys(_) | Scope::OwnedBy { .. } | Scope::Ordered { .. } | Scope::All => {}
            }
        }
    }
    let operands = operands.into_iter().filter_map(|operand| match operand {
        Operand::Constant(value) => Some(value),
        Operand::Param(_) | Operand::Caller | Operand::Column { .. } => None,
    });
    fields.into_iter().filter_map(|field| field.default.as_mut()).chain(operands)
}
