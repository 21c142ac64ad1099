//! A game whose every publish changes its tables, and the check that no row is missed (M1).
//!
//! Each migration adds a letter to a row's `trail`, so the game can tell a row that has had one twice or not yet (M2). Each
//! revision also drops a column of a full table and adds another, which takes over its id (M3).

use crate::game::Edition;
use crate::sim::Sim;
use std::sync::Arc;
use zonedb_format::FeedFilter;
use zonedb_model::schema::Game;
use zonedb_script::{Consent, Sources};

const REVISIONS: usize = 12;
/// The game logs this if it reads a row that is not as its own migrations leave one.
pub const WRONG_ROW: &str = "a run read a row that was not migrated exactly once";

/// Compiles the revisions, each of which is `base` with more appended.
pub fn compile_sequence(base: &str) -> Vec<Arc<Game>> {
    let mut games = Vec::<Arc<Game>>::new();
    for revision in 0..REVISIONS {
        let sources =
            Sources::single(&[base, &declarations(revision), include_str!("migrating.ts")].concat());
        let drops =
            Vec::from_iter(revision.checked_sub(1).map(|last| format!("pilgrim{}.slot{last}", revision / 2)));
        let previous = games.last().map(|it| &**it);
        let past = previous.iter().flat_map(|game| game.schema.evolutions());
        let spent = past.flat_map(|evolution| evolution.migrations().cloned()).collect();
        let game =
            zonedb_script::compile_with(&sources, previous, &Consent { drops, spent, vacant: Vec::new() });
        games.push(game.expect("the simulator's game compiles").into());
    }
    games
}

/// Every other revision renames the pilgrims' table, and every third has no migration but its drop.
fn declarations(revision: usize) -> String {
    let letters =
        (1..=revision).filter(|number| number % 3 != 0).map(|number| char::from(b'a' + number as u8));
    let (trail, name) = (String::from_iter(letters), revision / 2);
    let migrations = trail.chars().map(|letter| {
        format!(
            "export const pilgrims_{letter} = migrate(PILGRIM, (row) => ({{ trail: row.trail + '{letter}', steps: 0 }}));
             export const relics_{letter} = migrate(relic, (row) => ({{ trail: row.trail + '{letter}' }}));
             export const cairns_{letter} = migrate(cairn, (row) => ({{ trail: row.trail + '{letter}' }}));
             export const players_{letter} = migrate(player, (row) => ({{ hp: (row.hp + 7) % 100 + 1 }}));\n"
        )
    });
    let padding: String = (0..60).map(|index| format!("pad{index}: t.u8().optional(), ")).collect();
    let former = name.checked_sub(1).map(|last| format!(".was('pilgrim{last}')")).unwrap_or_default();
    format!(
        "import {{ everyRow, everyZone, migrate, onZoneStart }} from 'zonedb';
         const [REVISION, SLOT, TRAIL, WRONG_ROW] = [{revision}, 'slot{revision}', '{trail}', '{WRONG_ROW}'];
         const trail = t.string().default(TRAIL).indexed();
         export const pilgrim{name} = table({{
           id: t.key(), at: t.position(), trail, steps: t.u8().default(0), {padding} [SLOT]: t.u8().default(REVISION),
         }}).visibleAcross(12){former};
         const PILGRIM = pilgrim{name};
         export const relic = table({{ id: t.key(), at: t.owner(PILGRIM), trail }});
         export const cairn = table({{ id: t.key(), at: t.position(), trail }});
         {}",
        String::from_iter(migrations)
    )
}

impl Sim {
    /// Fails until no replica has a row that is behind the latest game.
    pub fn rows_are_migrated(&self) -> Result<(), String> {
        let Some(map) = self.newest_map().filter(|_| self.scenario.edition == Edition::Migrating) else {
            return Ok(());
        };
        for (node, shard) in self.nodes.iter().flat_map(|node| map.shards().map(move |shard| (node, shard))) {
            let snapshot = node.core.as_ref().and_then(|core| core.feed_snapshot(shard, FeedFilter::ALL));
            for row in snapshot.into_iter().flat_map(|(_, rows)| rows) {
                if map.game.schema.evolution(row.id.table()).is_some_and(|it| it.is_behind(&row.cells)) {
                    return Err(format!("{:?} in shard {shard} has not been migrated (M1)", row.id));
                }
            }
        }
        Ok(())
    }
}
