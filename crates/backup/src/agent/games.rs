//! Storing every game that has been published, so that each transaction can be read by the game that ran it.
//!
//! Games are stored one at a time, oldest first. So a reader that finds a later game knows that an earlier one will not come.
//! A game that was replaced before the agent saw it is asked of the directory's replicas, whose logs still have it.

use super::upload::Object;
use super::{ANSWER_WITHIN, Agent};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use zonedb_format::backup::BackupOrder;
use zonedb_format::backup::objects::GameRef;
use zonedb_format::map::Map;
use zonedb_format::versions::ClusterVersion;
use zonedb_model::schema::Game;
use zonedb_model::{Moment, NodeId, codec, rare};

#[derive(Default)]
pub struct Games {
    /// The latest version that is due or has been stored, by this agent or an earlier one.
    latest: Option<u64>,
    /// By version: those that have yet to be stored. A game that the agent has not seen is `None`.
    due: BTreeMap<u64, Option<Arc<Game>>>,
    /// The first of those, once it is with the driver.
    storing: Option<GameRef>,
    /// By version: those that this agent has stored.
    stored: BTreeMap<u64, GameRef>,
    /// The request for the first that is due.
    request: Option<Request>,
    /// The nodes that lack that game, and those that have left any such request unanswered.
    lacking: BTreeSet<NodeId>,
    silent: BTreeSet<NodeId>,
}

struct Request {
    node: NodeId,
    ticket: u64,
    deadline: Moment,
}

impl Games {
    /// For a backup that has the games up to this version, if it has any.
    pub fn after(latest: Option<u64>) -> Self {
        Self { latest, ..Self::default() }
    }

    /// Makes the map's game due, after those that have been missed.
    pub fn meet(&mut self, map: &Map) {
        let version = map.game_version;
        self.due.extend((self.latest.map_or(version, |it| it + 1)..version).map(|missed| (missed, None)));
        if !self.stored.contains_key(&version) {
            self.due.entry(version).or_insert_with(|| Some(map.game.clone()));
        }
        self.latest = self.latest.max(Some(version));
    }

    /// The game of this version, once this agent has stored it.
    pub fn stored(&self, version: u64) -> Option<GameRef> {
        self.stored.get(&version).copied()
    }

    /// Whether this agent will never store the game of this version.
    pub fn is_missed(&self, version: u64) -> bool {
        !self.stored.contains_key(&version) && self.stored.range(version..).next().is_some()
    }

    pub fn is_asking(&self) -> bool {
        self.request.is_some()
    }

    /// A large answer is coming from the node, so a request that was made after the ticket `answered` gets more time.
    pub fn wait_for(&mut self, node: NodeId, answered: u64, deadline: Moment) {
        let waiting = self.request.iter_mut().filter(|it| it.node == node && it.ticket > answered);
        waiting.for_each(|request| request.deadline = deadline);
    }

    pub fn on_answer(&mut self, ticket: u64, game: Option<(u64, Arc<Game>)>) {
        let Some(request) = self.request.take_if(|it| it.ticket == ticket) else { return };
        match game.and_then(|(version, game)| Some((self.due.get_mut(&version)?, game))) {
            Some((due, game)) => {
                rare!("backup: a game that the agent had missed was fetched");
                *due = Some(game);
                self.lacking.clear();
            }
            None => _ = self.lacking.insert(request.node),
        }
    }

    pub fn on_stored(&mut self, name: GameRef) {
        if self.storing.take_if(|it| *it == name).is_some() {
            self.due.remove(&name.version);
            self.stored.insert(name.version, name);
        }
    }
}

impl Agent {
    /// Stores the next game that is due, or asks for it.
    pub(super) fn store_games(&mut self) {
        let (now, may_ask) = (self.now, self.cluster_version() >= ClusterVersion::FOURTH);
        let unanswered = self.games.request.take_if(|it| now >= it.deadline);
        self.games.silent.extend(unanswered.map(|it| it.node));
        while self.games.storing.is_none() && !self.games.is_asking() {
            let Games { due, lacking, silent, .. } = &mut self.games;
            let Some((&version, game)) = due.first_key_value() else { return silent.clear() };
            let is_untried = |node: &NodeId| may_ask && !lacking.contains(node) && !silent.contains(node);
            let untried = self.map.directory.nodes().find(is_untried);
            if let Some(game) = game.clone() {
                let name = GameRef { version, checksum: crc32fast::hash(&codec::encode(&game)) };
                self.games.storing = Some(name);
                self.upload(Object::Game(name, game));
            } else if let Some(node) = untried {
                let ticket = self.order(node, BackupOrder::ReadGame(version));
                self.games.request = Some(Request { node, ticket, deadline: now + ANSWER_WITHIN });
            } else {
                tracing::warn!(
                    "no node gives version {version} of the game, so a later one names its transactions"
                );
                due.remove(&version);
                lacking.clear();
            }
        }
    }

    /// The game may be far older than any snapshot, and a store may have a rule that expires old objects.
    pub(super) fn store_game_again(&mut self) {
        if let Some(name) = self.games.stored(self.map.game_version) {
            self.upload(Object::Game(name, self.map.game.clone()));
        }
    }
}
