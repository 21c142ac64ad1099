//! Migrations: the marks that count them, held against each change of a row.
//!
//! A log cannot show that a row was missed, or that logic read one too early. The simulator checks those, with a game
//! whose rows record their own migrations.

use super::logs::Transaction;
use crate::{Promise, Verdict};
use zonedb_format::log::{Cause, Change};
use zonedb_model::{Cells, ColumnId};

/// M1. A row's mark never goes back. Only a migration or a load raises it, and a migration changes a row only together with
/// its mark, and moves none.
pub fn m1_migrated_once(transaction: &Transaction, verdict: &mut Verdict) {
    let is_migration = matches!(transaction.story.cause, Cause::Migration);
    let mark = |cells: &Cells| cells.view().marks().next().map_or(0, |(_, mark)| mark);
    for change in &transaction.txn.changes {
        let (old, new) = match change {
            Change::Update { old, new, .. } => (old, new),
            Change::Depart { transit, old: Some(old) } => (old, &transit.row.cells),
            _ => continue,
        };
        let what = if mark(new) < mark(old) {
            "a row lost the mark of a migration that it has had"
        } else if mark(new) > mark(old) && !is_migration && transaction.story.cause != Cause::Load {
            "a row was migrated by a run"
        } else if is_migration && mark(new) == mark(old) {
            "a row was migrated and not marked"
        } else if is_migration && new.view().columns().contains(ColumnId::PLACE) {
            "a migration moved a row"
        } else {
            continue;
        };
        verdict.add(transaction.breaks(Promise::M1, what).row(change.row()));
    }
}
