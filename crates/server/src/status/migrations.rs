//! The part of the summary that says how far migrations have come.

use crate::printing::one_line;
use serde::Serialize;
use zonedb_model::Key;
use zonedb_model::schema::MigrationProgress;
use zonedb_operator::Status;

#[derive(Serialize)]
pub struct MigrationSummary {
    /// The tables that have rows which are not migrated.
    tables: Vec<Behind>,
    /// How many shards those figures leave out.
    uncounted_shards: usize,
}

#[derive(Serialize)]
struct Behind {
    table: String,
    waiting: u64,
    failed: u64,
    /// One of the rows that have failed, and why.
    failed_key: Option<Key>,
    error: Option<String>,
}

impl MigrationSummary {
    pub fn of(status: &Status) -> Self {
        let behind = |MigrationProgress { table, waiting, failed, failure }| {
            let table = status.map.game.schema.table(table).map(|it| it.name.clone()).unwrap_or_default();
            let (failed_key, error) = failure.unzip();
            Behind { table, waiting, failed, failed_key, error }
        };
        let tables = status.migrations().into_iter().map(behind).collect();
        Self { tables, uncounted_shards: status.uncounted_in_migrations().len() }
    }

    /// `None` if no row is known to be behind.
    pub fn text(&self) -> Option<String> {
        let mut text = String::from("MIGRATIONS:");
        for Behind { table, waiting, failed, failed_key, error } in &self.tables {
            text += &format!("\n  {table}: {waiting} rows to go, {failed} failed");
            text.extend(failed_key.zip(error.as_deref().map(one_line)).map(|(key, error)| {
                format!(
                    ", and are kept as they were until a corrected migration is published. Key {key}: {error}"
                )
            }));
        }
        if self.uncounted_shards > 0 {
            text += &format!(
                "\n  Not counted: {} shards that have no writer with this game.",
                self.uncounted_shards
            );
        }
        (!self.tables.is_empty()).then_some(text)
    }
}
