//! Makes a load's rooms before their contents, since a zone deletes a row that comes to a room which does not exist.
//!
//! Rows may be in any order in their file, and a room and its contents are often made by different zones. So a job that has
//! both sends each of its parts twice, first with those rooms and then with its other rows. All of the first round commits
//! before the second begins.

use crate::{Error, Operator, Result};
use std::collections::{BTreeMap, BTreeSet};
use zonedb_format::map::Map;
use zonedb_format::request::{AroundLoad, Load, Outcome};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::{FastSet, NewRow, Phase, RowId, ShardId, TableId, Value};

/// How many rooms one request asks about.
const ROOMS_A_REQUEST: usize = 1000;
/// It is set in the ids of the second round's parts, so that the ids of a job still rise.
const SECOND_ROUND: u64 = 1 << 63;

/// The rooms that a load's rows are in.
#[derive(Default)]
pub(crate) struct NamedRooms {
    /// Those that the load makes itself.
    own: FastSet<RowId>,
    others: Vec<RowId>,
}

/// Which rows of each part are sent.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Round {
    All,
    Rooms,
    Rest,
}

impl NamedRooms {
    /// `loaded` has every row of the load that has a key.
    pub fn new(named: FastSet<RowId>, loaded: &FastSet<RowId>) -> Self {
        let (own, others): (Vec<_>, _) = named.into_iter().partition(|room| loaded.contains(room));
        Self { own: own.into_iter().collect(), others }
    }

    pub fn rounds(&self) -> &'static [Round] {
        if self.own.is_empty() { &[Round::All] } else { &[Round::Rooms, Round::Rest] }
    }

    /// What is sent of a part in one round, if anything.
    pub fn narrow(&self, round: Round, mut part: Load) -> Option<Load> {
        if round != Round::All {
            let is_room =
                |row: &NewRow| row.key.is_some_and(|key| self.own.contains(&RowId::new(row.table, key)));
            part.rows.retain(|row| is_room(row) == (round == Round::Rooms));
            part.id |= if round == Round::Rest { SECOND_ROUND } else { 0 };
        }
        (!part.rows.is_empty()).then_some(part)
    }
}

impl Operator {
    /// Fails if some rows would be stranded, because neither their load nor the world has their room. In a pause a later
    /// load may still bring those rooms, so their tables are returned instead.
    pub(crate) async fn check_rooms(
        &self,
        map: &Map,
        phase: Phase,
        rooms: &NamedRooms,
    ) -> Result<BTreeSet<TableId>> {
        let tables = |rooms: &[RowId]| rooms.iter().map(|room| room.table()).collect();
        if phase != Phase::Playing && map.cluster_version < ClusterVersion::FOURTH {
            // A zone of release 0.5 would not say which are missing.
            return Ok(tables(&rooms.others));
        }
        let mut by_home = BTreeMap::<ShardId, Vec<RowId>>::new();
        for &room in &rooms.others {
            by_home.entry(map.world.grid.home(room.key())).or_default().push(room);
        }
        let steps = by_home.iter().flat_map(|(home, rooms)| {
            rooms.chunks(ROOMS_A_REQUEST).map(|some| (*home, AroundLoad::FindMissingRooms(some.to_vec())))
        });
        let mut missing = Vec::new();
        for (shard, outcome) in self.ask_all(Vec::from_iter(steps).into_iter()).await? {
            let Outcome::Committed(Value::List(rooms)) = outcome else {
                return Err(Error::Failed(format!("shard {shard} has answered a load with {outcome:?}")));
            };
            missing.extend(
                rooms.into_iter().filter_map(|it| if let Value::Row(room) = it { Some(room) } else { None }),
            );
        }
        let Some(first) = missing.iter().min().filter(|_| phase == Phase::Playing) else {
            return Ok(tables(&missing));
        };
        let table = map.game.schema.table(first.table()).map_or("room", |table| &table.name);
        Err(Error::Failed(format!(
            "some rows are in rooms that neither this file nor the world has, and would be deleted or evicted. There are \
             {} such rooms, of which the first is {table} {}. Load the rooms first, or load the files in any order \
             after `zonedb publish --pause`",
            missing.len(),
            first.key()
        )))
    }
}
