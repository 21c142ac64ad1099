//! The renames and drops that release 0.3 has published. It did not record which names they gave up.
//!
//! Each still leaves a *trace* in its table's [`Evolution`]. A publish of this release notes the traces that it leaves, so
//! any others are that release's. Any name may then have had another meaning, so one tag stands for all of a table's.

use super::{Evolution, Schema, Table};
use crate::{TableId, codec};
use serde::{Deserialize, Serialize};

/// Such a tag is this and a checksum.
const TAG: &str = "release-0.3#";

/// Checksums of what renames and drops have left. Each is 0 if there were none. Schemas store them, so their form must stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traces {
    pub(super) of_table: u32,
    pub(super) of_columns: u32,
}

fn checksum<T: Serialize>(items: &[T]) -> u32 {
    if items.is_empty() { 0 } else { crc32fast::hash(&codec::encode(&items)).max(1) }
}

impl Evolution {
    /// A drop that came with a migration is left out, since exports name the migration.
    fn traces(&self, table: &Table) -> Traces {
        let own = (self.is_renamed || self.is_dropped).then_some((&table.name, &table.key_name));
        let renamed = table.columns.iter().filter(|it| self.renamed.contains(it.id));
        let drops = self.revisions.iter().filter(|it| it.migration.is_none()).map(|_| None);
        let mut columns = Vec::from_iter(renamed.map(|it| Some((it.id, &it.name))).chain(drops));
        columns.sort();
        Traces { of_table: checksum(own.as_slice()), of_columns: checksum(&columns) }
    }

    /// The traces as release 0.3 last changed them.
    pub fn unrecorded_traces(&self, table: &Table) -> Traces {
        let (now, noted, unrecorded) = (self.traces(table), self.noted_traces, self.unrecorded_traces);
        let latest = |part: fn(Traces) -> u32| part(if part(now) == part(noted) { unrecorded } else { now });
        Traces { of_table: latest(|it| it.of_table), of_columns: latest(|it| it.of_columns) }
    }

    /// Ends a publish whose names have been recorded. `unrecorded` are those from before it.
    pub fn note_traces(&mut self, table: &Table, unrecorded: Traces) {
        (self.noted_traces, self.unrecorded_traces) = (self.traces(table), unrecorded);
    }
}

impl Schema {
    /// The tag of a table in which a name may have had an unrecorded meaning. Only a table that was declared later, or that
    /// has been renamed, can have taken another's name.
    pub(super) fn tag_of_unrecorded(&self, id: TableId) -> Option<String> {
        let unrecorded = |it: &Evolution| Some(it.unrecorded_traces(self.table(it.table)?));
        let own = self.evolution(id);
        let givers = self.evolutions().filter(|it| it.table <= id || own.is_some_and(|own| own.is_renamed));
        let of_tables = givers.filter_map(unrecorded).map(|it| it.of_table);
        let all = of_tables.chain(own.and_then(unrecorded).map(|it| it.of_columns));
        let sum = checksum(&Vec::from_iter(all.filter(|trace| *trace != 0)));
        (sum != 0).then(|| format!("{TAG}{sum}"))
    }
}
