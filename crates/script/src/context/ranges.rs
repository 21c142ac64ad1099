//! Searches of an index between two values.

use zonedb_model::logic::Paging;
use zonedb_model::schema::Type;
use zonedb_model::{Cells, Row, Value};

/// The rows whose column of this `kind` is from `min` to `max`. `search` finds those of a range in the index's own order.
///
/// An index orders variants by ids that the game cannot see, so each of them is searched for by itself.
pub(super) fn rows_between(
    kind: &Type,
    (min, max): (&Value, &Value),
    paging: Paging,
    search: impl Fn(&Value, &Value) -> Result<Vec<Row>, String>,
) -> Result<Vec<Row>, String> {
    match kind {
        _ if min == max => search(min, max),
        Type::Bool | Type::Int { .. } | Type::Float | Type::Text | Type::Bytes | Type::Key => {
            search(min, max)
        }
        Type::Enum(declared) if declared.is_plain() => {
            let variants =
                declared.variants.iter().map(|variant| Value::Variant(variant.id, Cells::default()));
            let values: Vec<_> =
                [Value::Null].into_iter().chain(variants).skip_while(|it| it != min).collect();
            let count = values.iter().position(|it| it == max).map_or(0, |last| last + 1);
            let mut rows = Vec::new();
            for value in &values[..count] {
                rows.extend(search(value, value)?);
            }
            rows.sort_unstable_by_key(|row| row.id);
            Ok(paging.select(rows.into_iter()))
        }
        _ => Err("this column's values have no order: use ctx.find".into()),
    }
}
