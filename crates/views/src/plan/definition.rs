//! What tells whether a publish has changed a query.

use super::Selection;
use siphasher::sip::SipHasher13;
use std::sync::Arc;
use zonedb_model::query::QueryDef;
use zonedb_model::schema::Schema;
use zonedb_model::{Key, Value, codec};

/// If two plans have the same, they match the same rows and show the same columns in the same order.
///
/// Tokens have its fingerprint, so a change to its encoding resets every stream that crosses a rolling upgrade.
#[derive(Clone)]
pub struct Definition {
    /// Clients cannot compute it.
    pub fingerprint: u64,
    /// What the fingerprint is a hash of. A token that is sealed with another key needs it hashed with that.
    pub bytes: Arc<[u8]>,
}

impl Definition {
    pub(super) fn new(
        selections: &[Selection],
        query: &QueryDef,
        schema: &Schema,
        secret: &[u8; 16],
    ) -> Self {
        let mut bytes = codec::encode(&selections);
        // A client decodes structs and enums by their types, so it needs its rows again when those, or any names, change.
        schema.compound_types_shown(query).for_each(|kind| codec::append(kind, &mut bytes));
        schema.new_names_shown(query).for_each(|name| codec::append(&name, &mut bytes));
        // So it does when their order changes. A limit has its order in it already.
        for (index, select) in query.selects.iter().enumerate() {
            if let Some(order) = select.scope.order().filter(|_| selections[index].limit.is_none()) {
                codec::append(&(index, &order.column, order.descending), &mut bytes);
            }
        }
        // Release 0.5 ties such a cursor with longer texts, and so has other rows after it.
        let rules = selections.iter().flat_map(|selection| &selection.projection.rules);
        let cursors = rules.filter_map(|rule| rule.conditions.as_ref()?.after.as_ref());
        bytes.extend(cursors.filter(|(_, rank)| rank.is_of_long_text()).map(|_| 1));
        Self { fingerprint: SipHasher13::new_with_key(secret).hash(&bytes), bytes: bytes.into() }
    }
}

/// A selection without what cannot change its result. It is good only for encoding.
pub(super) fn normalized(selection: &Selection) -> Selection {
    let mut selection = selection.clone();
    // A publish gives a column a default only if no row lacks the cell, and never changes it.
    selection.fields_read().for_each(|field| field.default = None);
    for rule in &mut Arc::make_mut(&mut selection.projection).rules {
        rule.filters.iter_mut().for_each(|(_, _, value)| narrow(value));
        rule.conditions.iter_mut().flat_map(|it| it.values_mut()).for_each(narrow);
        rule.filters.sort_by_cached_key(codec::encode);
    }
    selection.limit.iter_mut().flat_map(|limit| &mut limit.ranges).for_each(|range| range.forget_filters());
    selection
}

/// Makes whole numbers integers.
fn narrow(value: &mut Value) {
    match value {
        Value::Float(number) if number.fract() == 0.0 && number.abs() < Key::LIMIT as f64 => {
            *value = Value::Int(*number as i64)
        }
        Value::List(items) => items.iter_mut().for_each(narrow),
        _ => {}
    }
}
