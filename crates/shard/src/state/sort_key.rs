//! The order of an index on a column.

use std::ops::RangeInclusive;
use zonedb_model::logic::Paging;
use zonedb_model::{RowId, Value};

/// So many of a search's rows are sorted before any is known to be wanted.
const FIRST_SORTED: usize = 16_384;

/// Orders numbers by value, text as JavaScript does, and bytes one by one. Other values are only equal or not.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SortKey {
    Null,
    Bool(bool),
    Number(i64),
    Bytes(Box<[u8]>),
}

/// The rows of an index whose keys are in `range`, in order, from about the cursor. `entries_from` reads the index.
///
/// The rows of one key are in order as they are, so those that the caller does not take cost nothing.
pub fn rows_in_order<'a, K: Ord + 'a, I: Iterator<Item = &'a (K, RowId)>>(
    entries_from: impl FnOnce((K, RowId)) -> I,
    range: RangeInclusive<K>,
    paging: Paging,
) -> impl Iterator<Item = RowId> {
    let (min, max) = range.into_inner();
    let is_one_key = min == max;
    let entries = entries_from((min, paging.start())).take_while(move |(key, _)| *key <= max);
    let mut rows = entries.map(|(_, id)| *id);
    let unsorted = if is_one_key { Vec::new() } else { rows.by_ref().collect() };
    ascending(unsorted).chain(is_one_key.then_some(rows).into_iter().flatten())
}

/// Sorts rows only as far as they are taken, since a search with a limit may match millions.
pub fn ascending(mut rows: Vec<RowId>) -> impl Iterator<Item = RowId> {
    let (mut next, mut sorted) = (0, 0);
    std::iter::from_fn(move || {
        if next == sorted {
            let (rest, count) = (&mut rows[next..], (4 * next).max(FIRST_SORTED));
            let first = if count < rest.len() { rest.select_nth_unstable(count).0 } else { rest };
            first.sort_unstable();
            sorted += first.len();
        }
        let row = *rows.get(next)?;
        next += 1;
        Some(row)
    })
}

/// UTF-16 puts U+E000 to U+FFFF after all higher characters, so their first bytes become two that UTF-8 leaves unused.
fn in_utf16_order(byte: u8) -> u8 {
    match byte {
        0xEE => 0xFE,
        0xEF => 0xFF,
        other => other,
    }
}

impl SortKey {
    pub fn of(value: &Value) -> Self {
        if let Some(number) = value.as_number() {
            // Adding zero makes the two zeros one. Negative floats sort backwards unless their bits are flipped.
            let bits = (number + 0.0).to_bits() as i64;
            return Self::Number(if bits < 0 { bits ^ i64::MAX } else { bits });
        }
        match value {
            Value::Null => Self::Null,
            Value::Bool(flag) => Self::Bool(*flag),
            Value::Text(text) => Self::Bytes(text.bytes().map(in_utf16_order).collect()),
            Value::Bytes(bytes) => Self::Bytes(bytes[..].into()),
            other => {
                let mut packed = Vec::new();
                other.pack(&mut packed);
                Self::Bytes(packed.into())
            }
        }
    }
}

#[test]
fn rows_come_in_order_however_many_there_are() {
    use zonedb_model::{Key, TableId};
    for count in [0, 1, FIRST_SORTED as u64, FIRST_SORTED as u64 + 1, 100_000] {
        let row = |key| RowId::new(TableId(0), Key(key));
        let shuffled = (0..count).map(|key| row(key * 7919 % count)).collect();
        assert!(ascending(shuffled).eq((0..count).map(row)));
    }
}
