//! The node's part in finding rows without the homes of their keys: asking other nodes, and answering.

use super::Node;
use crate::context::NodeContext;
use crate::replica::Replica;
use crate::replicas::Replicas;
use zonedb_format::{Message, Peer};
use zonedb_model::{NodeId, RowId, ShardId};

/// The parts of a node that finding rows needs.
pub(super) struct RowSearch<'a> {
    context: &'a mut NodeContext,
    replicas: &'a mut Replicas,
}

impl Node {
    pub(super) fn row_search(&mut self) -> RowSearch<'_> {
        RowSearch { context: &mut self.context, replicas: &mut self.replicas }
    }
}

impl RowSearch<'_> {
    /// Takes the directory's word on which shards have stopped.
    pub(super) fn set_stopped(&mut self, stopped: Vec<ShardId>) {
        self.context.search.census = None;
        self.tell_writers(stopped);
    }

    /// At every tick while the directory is silent: finds out without it which shards have stopped, or are back.
    pub(super) fn take_census(&mut self) {
        let (now, me) = (self.context.now, self.context.me());
        let Some(map) = self.context.atlas.map() else { return };
        let census = self.context.search.census.get_or_insert_default();
        let Some(others) = census.take_round(now, map, me) else { return };
        let stopped = census.stopped(map);
        others.into_iter().for_each(|node| self.context.send(Peer::Node(node), Message::Ping(None)));
        stopped.into_iter().for_each(|stopped| self.tell_writers(stopped));
    }

    /// Tells every writer here which shards to send no messages through.
    fn tell_writers(&mut self, stopped: Vec<ShardId>) {
        if *self.context.search.stopped != stopped {
            self.context.search.stopped = stopped.into();
            for mut writing in self.replicas.iter_mut().filter_map(Replica::writing) {
                writing.learn_stopped(self.context);
            }
        }
    }

    /// At every tick: asks all nodes for the next few rows that parked messages are waiting for.
    pub(super) fn search(&mut self) {
        let rows = self.context.search.take_round();
        if rows.is_empty() {
            return;
        }
        let me = self.context.me();
        let others: Vec<NodeId> =
            self.context.map().nodes.keys().copied().filter(|node| *node != me).collect();
        for node in others {
            self.context.send(Peer::Node(node), Message::FindRows(rows.clone()));
        }
        self.on_rows_found(&self.find_rows(&rows));
    }

    pub(super) fn on_find_rows(&mut self, asker: Peer, rows: &[RowId]) {
        let found = self.find_rows(rows);
        if !found.is_empty() {
            self.context.send(asker, Message::RowsFound(found));
        }
    }

    fn find_rows(&self, rows: &[RowId]) -> Vec<(RowId, ShardId)> {
        self.replicas.iter().flat_map(|replica| replica.find_rows(self.context.now, rows)).collect()
    }

    pub(super) fn on_rows_found(&mut self, found: &[(RowId, ShardId)]) {
        let zones = self.context.atlas.map().map_or(0, |map| map.world.grid.zone_count());
        if found.is_empty() || found.iter().any(|(_, shard)| usize::from(shard.0) >= zones) {
            return;
        }
        for group in self.replicas.groups() {
            let writing = self.replicas.get_mut(group).and_then(Replica::writing);
            if writing.is_some_and(|mut writing| writing.on_rows_found(found)) {
                self.replicas.touch(group);
            }
        }
    }
}
