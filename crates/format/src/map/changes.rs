//! How a map changes, and how the changes spread. A whole map is sent only to one who has none, or a very old one.

use super::{GatewayEntry, Group, Issuers, Map, Member, Placement, Share};
use crate::command::Command;
use crate::versions::ClusterVersion;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;
use zonedb_model::schema::Game;
use zonedb_model::{GatewayId, HistoryId, NodeId, ShardId, Timestamp};

/// An atlas keeps deltas until they hold this many edits in all. More would be dearer than a whole map.
const EDITS_KEPT_MAX: usize = 4096;
/// A game counts as this many edits.
const EDITS_IN_A_GAME: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MapUpdate {
    Whole(Box<Map>),
    /// Consecutive, oldest first.
    Deltas(Vec<Delta>),
}

/// The step from the map of `version - 1` to that of `version`. It is also the directory's log entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    pub history: HistoryId,
    pub version: u64,
    pub edits: Vec<Edit>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edit {
    Node(NodeId, Member),
    /// `None` takes it off the map.
    Gateway(GatewayId, Option<GatewayEntry>),
    Placement(Group, Placement),
    /// No shares means any gateway.
    Region(ShardId, Vec<Share>),
    Game(Arc<Game>),
    /// It changes nothing in the map. The directory adds it to its record of commands.
    Command(Command),
    /// It changes only a map that has no such time.
    TicksFrom(Timestamp),
    /// Finalizes an upgrade. The rest of its delta is still of the version before.
    ClusterVersion(ClusterVersion),
    /// Reserved for tests of upgrades. It changes nothing.
    Rehearsal(crate::rehearsal::Novelty),
    Issuers(Issuers),
}

impl Delta {
    fn size(&self) -> usize {
        let size = |edit: &Edit| if matches!(edit, Edit::Game(_)) { EDITS_IN_A_GAME } else { 1 };
        1 + self.edits.iter().map(size).sum::<usize>()
    }
}

impl Map {
    /// Returns whether the map changed. An update that does not fit is ignored.
    pub fn update(map: &mut Option<Self>, update: MapUpdate) -> bool {
        match (update, map) {
            (MapUpdate::Whole(whole), map) => {
                let newer = map.as_ref().is_none_or(|old| {
                    old.world.history == whole.world.history && old.version < whole.version
                });
                if newer {
                    *map = Some(*whole);
                }
                newer
            }
            (MapUpdate::Deltas(deltas), Some(map)) => {
                deltas.iter().filter(|delta| map.apply(delta)).count() > 0
            }
            (MapUpdate::Deltas(_), None) => false,
        }
    }

    /// Returns false, and changes nothing, unless `delta` is this map's next.
    pub fn apply(&mut self, delta: &Delta) -> bool {
        let fits = delta.history == self.world.history && delta.version.checked_sub(1) == Some(self.version);
        if fits {
            self.version = delta.version;
            delta.edits.iter().cloned().for_each(|edit| self.edit(edit));
        }
        fits
    }

    /// Makes one edit, and leaves the version alone.
    pub fn edit(&mut self, edit: Edit) {
        match edit {
            Edit::Node(id, member) => {
                self.nodes.insert(id, member);
                super::name_machines(&mut self.nodes);
            }
            Edit::Gateway(id, Some(entry)) => _ = self.gateways.insert(id, entry),
            Edit::Gateway(id, None) => _ = self.gateways.remove(&id),
            Edit::Placement(Group::Directory, placement) => self.directory = placement,
            Edit::Placement(Group::Shard(shard), placement) => {
                if let Some(slot) = self.placements.get_mut(usize::from(shard.0)) {
                    *slot = placement;
                } else if shard == self.world.grid.shared_shard() {
                    self.placements.push(placement);
                }
            }
            Edit::Region(zone, shares) if shares.is_empty() => _ = self.regions.remove(&zone),
            Edit::Region(zone, shares) => _ = self.regions.insert(zone, shares),
            Edit::Command(_) | Edit::Rehearsal(_) => {}
            Edit::ClusterVersion(version) => {
                self.cluster_version = version.converted();
                // The result must equal what release 0.4 stored after this edit. The planner then goes by the record of commands.
                if version == ClusterVersion::SECOND {
                    self.issuers = Issuers::Unexamined;
                }
            }
            Edit::Issuers(issuers) => self.issuers = issuers,
            Edit::TicksFrom(time) => _ = self.ticks_from.get_or_insert(time),
            Edit::Game(game) => {
                self.game_version += 1;
                self.game = game;
            }
        }
    }
}

/// A map with its latest deltas, for one who passes it on.
#[derive(Clone, Debug, Default)]
pub struct Atlas {
    map: Option<Map>,
    /// Consecutive. The last led to `map`.
    recent: VecDeque<Delta>,
    recent_size: usize,
}

impl Atlas {
    pub fn new(map: Map) -> Self {
        Self { map: Some(map), ..Self::default() }
    }

    pub fn map(&self) -> Option<&Map> {
        self.map.as_ref()
    }

    /// 0 without a map.
    pub fn version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }

    /// Returns whether the map changed. An update that does not fit is ignored.
    pub fn update(&mut self, update: MapUpdate) -> bool {
        let before = self.version();
        match update {
            MapUpdate::Deltas(deltas) => deltas.into_iter().for_each(|delta| self.apply(delta)),
            whole => {
                if Map::update(&mut self.map, whole) {
                    self.recent.clear();
                    self.recent_size = 0;
                }
            }
        }
        self.version() != before
    }

    fn apply(&mut self, delta: Delta) {
        if self.map.as_mut().is_some_and(|map| map.apply(&delta)) {
            self.recent_size += delta.size();
            self.recent.push_back(delta);
        }
        while self.recent_size > EDITS_KEPT_MAX
            && let Some(oldest) = self.recent.pop_front()
        {
            self.recent_size -= oldest.size();
        }
    }

    /// The answer to `Message::MapWanted`: `None` if there is nothing later than `have`.
    pub fn since(&self, have: u64) -> Option<MapUpdate> {
        let map = self.map.as_ref().filter(|map| map.version > have)?;
        Some(match (self.recent.len() as u64).checked_sub(map.version - have) {
            Some(known) if have > 0 => {
                MapUpdate::Deltas(self.recent.range(known as usize..).cloned().collect())
            }
            _ => MapUpdate::Whole(Box::new(map.clone())),
        })
    }
}
