//! The order of an ordered query's rows, which gateways and clients must compute alike.

use crate::query::Operand;
use crate::schema::{Field, Table};
use crate::{Cells, RowId, Value};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Release 0.5 orders strings by only this many bytes of UTF-8.
const FORMERLY_ORDERED_BYTES: usize = 64;

/// A select's `.orderBy(...)` and `.limit(...)`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    /// The name of the key, or of a column that the select shows, in each of its tables.
    pub column: String,
    pub descending: bool,
    /// How many rows the result has at most. If it is absent or null, the order only tells clients how to sort.
    pub limit: Option<Operand>,
}

impl Order {
    /// How it sorts the rows of one of its select's tables.
    pub fn of(&self, table: &Table) -> SortKey {
        SortKey { column: table.column_named(&self.column).cloned(), descending: self.descending }
    }
}

/// What the rows of one table are sorted by.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SortKey {
    /// `None` stands for the row's key.
    pub column: Option<Field>,
    pub descending: bool,
}

/// A row's place in an order: by its value, with nulls last in either direction, and then by ascending key and table.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    /// The value, encoded so that comparing the bytes gives the order.
    value: SmallVec<[u8; 16]>,
    pub id: RowId,
}

impl Rank {
    /// Whether release 0.5 may put other rows before it. A shorter string is on the same side of every other for both.
    pub fn is_of_long_text(&self) -> bool {
        // A value also has a byte for its kind, and one that ends it.
        self.value.len() >= FORMERLY_ORDERED_BYTES + 2
    }
}

impl SortKey {
    /// The rank of a row that has these cells.
    pub fn rank(&self, id: RowId, cells: &Cells) -> Rank {
        let value = self.column.as_ref().map_or(Value::Int(id.key().0 as i64), |column| column.read(cells));
        self.rank_of_value(&value, id)
    }

    /// The rank that the row `id` would have with this value.
    pub fn rank_of_value(&self, value: &Value, id: RowId) -> Rank {
        let [number, text, null] = [0, 1, 2];
        let mut bytes = SmallVec::<[u8; 16]>::new();
        if let Some(float) = value.as_number() {
            // Adding zero turns -0 into 0. A game's integers are all exact as floats.
            let bits = (float + 0.0).to_bits();
            bytes.push(number);
            bytes.extend((if float < 0.0 { !bits } else { bits | 1 << 63 }).to_be_bytes());
        } else if let Value::Text(string) = value {
            // UTF-8 has no byte 255, so adding one frees the byte 0 to end the string.
            bytes.push(text);
            bytes.extend(string.bytes().map(|byte| byte + 1).chain([0]));
        } else {
            bytes.push(null);
        }
        if self.descending {
            bytes[1..].iter_mut().for_each(|byte| *byte = !*byte);
        }
        Rank { value: bytes, id }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_follow_values_in_either_direction_with_nulls_last() {
        let numbers = [-1e300, -2.5, -1.0, 0.0, 1e-300, 1.0, 9007199254740991.0].map(Value::Float);
        let texts =
            ["", "\0", "a", "a\0", "ab", "b", "\u{ffff}", "\u{10ffff}"].map(|it| Value::Text(it.into()));
        let long = ["", "a", "b"].map(|end| Value::Text("é".repeat(500) + end));
        for values in [&numbers[..], &texts, &long] {
            for descending in [false, true] {
                let key = SortKey { column: None, descending };
                let rank = |value| key.rank_of_value(value, RowId::default());
                assert!(values.windows(2).all(|pair| (rank(&pair[0]) > rank(&pair[1])) == descending));
                assert!(values.iter().all(|value| rank(value) < rank(&Value::Null)));
                assert_eq!(rank(&Value::Float(-0.0)), rank(&Value::Int(0)));
            }
        }
    }
}
