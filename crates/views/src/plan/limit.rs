//! The limit of an ordered selection, and the parts of the mirrors' sorted indexes that it reads.

use super::Rule;
use crate::mirror::SortedBy;
use serde::Serialize;
use zonedb_model::order::{Order, Rank};
use zonedb_model::query::Test;
use zonedb_model::schema::Table;
use zonedb_model::{Cells, RowId, Value};

/// How many rows a selection keeps, and by which order.
#[derive(Clone, Serialize)]
pub struct Limit {
    pub count: usize,
    /// One for each of the selection's tables.
    pub ranges: Vec<IndexRange>,
}

/// The part of a sorted index that has every row of one table that can pass the selection's filters.
#[derive(Clone, Serialize)]
pub struct IndexRange {
    pub by: SortedBy,
    /// The group of the rows that pass the filters that test for equality.
    pub group: u64,
    /// What those filters test for, in the order of the index's columns.
    #[serde(skip)]
    values: Vec<Value>,
    /// The bounds that filters on the ordering column give. Both are included.
    pub first: Rank,
    pub last: Option<Rank>,
}

impl IndexRange {
    pub(super) fn new(order: &Order, table: &Table, rule: &Rule) -> Self {
        let key = order.of(table);
        let equal = rule.filters.iter().filter(|(_, test, _)| *test == Test::Equal);
        let cursor = rule.conditions.as_ref().and_then(|it| it.after.as_ref()).map(|(_, rank)| rank.clone());
        let (mut first, mut last) = (cursor.unwrap_or_default(), None::<Rank>);
        for (_, test, value) in rule.filters.iter().filter(|(field, ..)| Some(field) == key.column.as_ref()) {
            match (test, key.descending) {
                (Test::Equal | Test::NotEqual | Test::In, _) => {}
                (Test::Greater | Test::AtLeast, false) | (Test::Less | Test::AtMost, true) => {
                    first = first.max(key.rank_of_value(value, RowId::default()));
                }
                _ => last = last.into_iter().chain([key.rank_of_value(value, RowId::LAST)]).min(),
            }
        }
        let values: Vec<_> = equal.clone().map(|(_, _, value)| value.clone()).collect();
        let group = SortedBy::group_of(values.iter().cloned());
        let grouped_by = equal.map(|(field, ..)| field.clone()).collect();
        Self { by: SortedBy { table: table.id, grouped_by, key }, group, values, first, last }
    }

    /// Keeps only its order. The rest follows from the selection's filters.
    pub(super) fn forget_filters(&mut self) {
        (self.by.grouped_by, self.group, self.first, self.last) = Default::default();
    }

    /// The part of an index with only some of these columns that has all the same rows.
    pub fn within(&self, by: SortedBy) -> Self {
        let place = |column| self.by.grouped_by.iter().position(|it| it == column).expect("it is coarser");
        let values: Vec<_> = by.grouped_by.iter().map(|column| self.values[place(column)].clone()).collect();
        let group = SortedBy::group_of(values.iter().cloned());
        Self { by, group, values, first: self.first.clone(), last: self.last.clone() }
    }
}

impl Limit {
    /// The rank of a row of one of the selection's tables.
    pub fn rank(&self, id: RowId, cells: &Cells) -> Rank {
        let range = self.ranges.iter().find(|range| range.by.table == id.table());
        range.expect("the table is read").by.key.rank(id, cells)
    }
}
