//! The games in a backup, which name the tables and columns of its transactions.

use super::log_selection::NamedTables;
use super::log_tables;
use anyhow::{Result, bail};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use zonedb_backup::Location;
use zonedb_model::schema::Schema;
use zonedb_script::Signatures;

/// The agent uploads a game beside the segments, so it may come later than its first transactions.
const GAME_WITHIN: Duration = Duration::from_secs(30);
const ASK_EVERY: Duration = Duration::from_millis(200);
const GAMES_KEPT: usize = 8;

/// The agent may be unable to store a game for any length of time.
#[derive(Debug)]
pub struct MissingGame(u64);

impl std::fmt::Display for MissingGame {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "the backup lacks version {} of the game", self.0)
    }
}

/// What is needed to print the transactions of one game.
pub struct Names {
    pub version: u64,
    pub schema: Schema,
    pub signatures: Signatures,
}

impl Names {
    /// The game as a member of a line's `games`.
    pub fn describe(&self) -> Json {
        json!({ "version": self.version, "tables": self.describe_tables(&NamedTables::default()) })
    }

    /// All that the lines of the `wanted` tables take from the game. Their places name the tables of owners and rooms.
    pub fn describe_for(&self, wanted: &NamedTables) -> (Json, Vec<&str>) {
        let schema = &self.schema;
        let tables = schema.declared_tables().filter(|table| wanted.has(table.id));
        let named = tables.flat_map(|table| schema.owners(table).iter().chain(schema.rooms_for(table.id)));
        (self.describe_tables(wanted), named.filter_map(|id| Some(&*schema.table(*id)?.name)).collect())
    }

    fn describe_tables(&self, wanted: &NamedTables) -> Json {
        let tables = self.schema.declared_tables().filter(|table| wanted.has(table.id));
        tables.map(|table| log_tables::describe(&self.schema, table)).collect()
    }
}

/// By the version that was asked for. If the backup lacks that game, the next one stands in for it.
#[derive(Default)]
pub struct Games(BTreeMap<u64, Names>);

impl Games {
    /// A game that has been fetched since the last call of `make_room`.
    pub fn get(&self, version: u64) -> &Names {
        &self.0[&version]
    }

    pub fn make_room(&mut self) {
        if self.0.len() > GAMES_KEPT {
            self.0.clear();
        }
    }

    pub fn fetch(&mut self, location: &Location, wanted: u64) -> Result<&Names> {
        let began = Instant::now();
        while !self.0.contains_key(&wanted) {
            if let Some((version, game)) = location.game(wanted)? {
                self.0.insert(
                    wanted,
                    Names { version, signatures: Signatures::of(&game), schema: game.schema },
                );
            } else if began.elapsed() > GAME_WITHIN {
                bail!(MissingGame(wanted));
            } else {
                std::thread::sleep(ASK_EVERY);
            }
        }
        Ok(self.get(wanted))
    }

    /// Looks the names up in each game from version `first` through `last`. Returns the notes for the operator.
    pub fn look_up(
        &mut self,
        location: &Location,
        tables: &mut NamedTables,
        first: u64,
        last: u64,
    ) -> Result<Vec<String>> {
        let mut notes = Vec::new();
        for version in first..=last {
            self.make_room();
            notes.extend(tables.look_up(version, &self.fetch(location, version)?.schema));
        }
        Ok(notes)
    }
}
