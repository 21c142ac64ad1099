//! Finds the tables of owners and rooms that no row's place names, so that a publish may drop them.
//!
//! A running game could make such a row at any time. An exported world runs nothing, once it has no work under way.

use super::export_holdings::Holdings;
use super::{blocking, export};
use anyhow::{Context, Result, ensure};
use zonedb_backup::{Location, Restored, Target};
use zonedb_format::map::Map;
use zonedb_model::schema::Game;
use zonedb_model::{Phase, Place, TableId};
use zonedb_server::access::Access;

/// Those of the tables that the next game drops which only each other's rows name. There are none unless the world is
/// exported. Only the compiler knows which tables go, so `compile` is asked for that game as if all were vacant.
pub(crate) async fn vacant_tables(
    access: &Access,
    map: &Map,
    compile: impl FnOnce(Vec<TableId>) -> Result<Game>,
) -> Result<Vec<TableId>> {
    if zonedb_script::phase_of(&map.game) != Phase::Exported {
        return Ok(Vec::new());
    }
    let schema = &map.game.schema;
    let all = Vec::from_iter(schema.declared_tables().map(|it| it.id));
    let next = compile(all.clone())?;
    let dropped = Vec::from_iter(all.into_iter().filter(|id| next.schema.is_dropped(*id)));
    let is_named = |id: &TableId| {
        schema
            .declared_tables()
            .any(|it| schema.owners(it).contains(id) || schema.rooms_for(it.id).contains(id))
    };
    if !dropped.iter().any(is_named) {
        return Ok(Vec::new());
    }
    let (store, version) = (export::copy_present(access).await?, map.game_version);
    let find = move || vacant_in(&Location::open(&*store, None)?.restore(Target::Latest)?, version, dropped);
    blocking(find).await.context("nothing was published")
}

fn vacant_in(world: &Restored, game_version: u64, dropped: Vec<TableId>) -> Result<Vec<TableId>> {
    ensure!(
        world.shards.iter().all(|shard| shard.game_version() == game_version)
            && Holdings::of(world).obstacles.is_empty(),
        "the world may still make rows that name a dropped table: run `zonedb export` until that succeeds"
    );
    let mut vacant = dropped.clone();
    for row in zonedb_shard::rows_at_cut(&world.shards).filter(|row| !dropped.contains(&row.id.table())) {
        if let Place::With(named) | Place::In(named, _) = row.cells.place() {
            vacant.retain(|id| *id != named.table());
        }
    }
    Ok(vacant)
}
