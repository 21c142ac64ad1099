//! The news of players' comings and goings that this gateway still owes their shards.
//!
//! None is ever dropped: a lease that nobody closes would keep its player online for as long as this gateway
//! runs. So the bound is kept at the door. While `is_full`, the gateway takes no new connections.
//!
//! The gateway also tells every node which players' shards have not yet confirmed a connection. It cannot tell
//! just the node that has the player's row, since not finding that node may be the very cause of the delay.

use crate::connection::ClientId;
use crate::context::Context;
use crate::effects::ConnectionId;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_model::map::{EDGE_HOLD, GATEWAY_HOLD, LEASE, Map, PARTITION_HOLD, Placement};
use zonedb_model::request::{Presence, PresenceAck, PresenceReport};
use zonedb_model::{FastMap, Message, Moment, NodeId, RowId};

/// Each of these may be tried for seconds, so a shard that is down must not get all its players' at once.
const RETRIES_AN_UPKEEP: usize = 64;
/// A report quotes the answer to the one before, so what a node knows is up to two of these periods old.
const REPORT_EVERY: Duration = Duration::from_millis(500);

pub type News = (ClientId, Presence);

/// The end of one lease of a connection that has closed.
pub struct Departure {
    pub news: News,
    /// Whether the shard had confirmed the connection. If not, the player is reported until the lease ends.
    pub is_confirmed: bool,
}

#[derive(Default)]
pub struct Presences {
    /// The connections that have closed here, and that their edges may still take for open.
    held_by_edges: FastMap<ConnectionId, Vec<Departure>>,
    /// Players whom their edges have released, and when each goes offline unless it has come back, in that order.
    leaving: VecDeque<(Moment, Departure)>,
    failed: VecDeque<News>,
    /// Each node's last answer to a report.
    acks: FastMap<NodeId, PresenceAck>,
    /// When the last report that the directory's writer has answered was sent.
    renewed_at: Moment,
    /// An answer has come since `may_serve_until` was last worked out.
    has_new_acks: bool,
    next_report: Moment,
}

impl Presences {
    /// For a gateway that starts at `now`. If it is ever on the map, the directory has heard it since.
    pub fn new(now: Moment) -> Self {
        Self { renewed_at: now, ..Self::default() }
    }

    pub fn is_full(&self, limit: usize) -> bool {
        self.held_by_edges.len() + self.leaving.len() + self.failed.len() >= limit
    }

    /// A connection has closed. The player's time away does not begin before `release`.
    pub fn leave(&mut self, id: ConnectionId, departure: Departure) {
        self.held_by_edges.entry(id).or_default().push(departure);
    }

    /// The edge no longer counts on this connection. Unless the client has left it, the edge may serve it a little longer.
    pub fn release(&mut self, now: Moment, id: ConnectionId, has_left: bool) {
        let until = now + LEASE + if has_left { Duration::ZERO } else { EDGE_HOLD };
        for departure in self.held_by_edges.remove(&id).into_iter().flatten() {
            self.leaving
                .insert(self.leaving.partition_point(|(other, _)| *other <= until), (until, departure));
        }
    }

    pub fn retry(&mut self, news: News) {
        self.failed.push_back(news);
    }

    /// Takes a node's answer to a report.
    pub fn on_ack(&mut self, node: NodeId, ack: PresenceAck) {
        self.acks.insert(node, ack);
        self.has_new_acks = true;
        if ack.is_renewed {
            self.renewed_at = self.renewed_at.max(ack.sent_at);
        }
    }

    /// A node may forget a gateway that is not on the map, so the answers from such a time prove nothing.
    pub fn forget_answers(&mut self) {
        self.acks.clear();
    }

    /// Extends the time for which the gateway may serve any player, if the nodes' answers allow that.
    pub fn renew(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.has_new_acks)
            && cx.map().gateways.contains_key(&cx.config.id)
            && let Some(answered_by_all) = self.answered_by_all(cx.map())
        {
            let answered_by_any =
                self.acks.values().map(|ack| ack.sent_at).fold(answered_by_all, Moment::max);
            let by_directory = (answered_by_any + GATEWAY_HOLD).min(self.renewed_at + PARTITION_HOLD);
            cx.may_serve_until = cx.may_serve_until.max(answered_by_all + GATEWAY_HOLD).max(by_directory);
        }
    }

    /// When the last report was sent that every node with a replica of a zone has answered.
    fn answered_by_all(&self, map: &Map) -> Option<Moment> {
        let nodes = map.placements.iter().flat_map(Placement::nodes);
        nodes.map(|node| self.acks.get(&node).map(|ack| ack.sent_at)).min().flatten()
    }

    /// Sends every node a report, if one is due. `unconfirmed` has the rows of the open connections.
    pub fn report(&mut self, cx: &mut Context, unconfirmed: impl Iterator<Item = RowId>) {
        // A gateway that hears no node has sent its clients away. Its reports would keep nodes waiting for it.
        if cx.now < self.next_report || cx.map().game.schema.presence.is_none() || cx.cluster.is_cut_off() {
            return;
        }
        self.next_report = cx.now + REPORT_EVERY;
        let closed = self.held_by_edges.values().flatten().chain(self.leaving.iter().map(|(_, it)| it));
        let closed = closed.filter(|it| !it.is_confirmed).map(|it| it.news.1.row);
        let mut rows: Vec<_> = unconfirmed.chain(closed).collect();
        rows.sort_unstable();
        rows.dedup();
        for &node in cx.cluster.map().into_iter().flat_map(|map| map.nodes.keys()) {
            let made_after = self.acks.get(&node).map(|ack| ack.node_time).unwrap_or_default();
            let report = PresenceReport {
                gateway: cx.config.id,
                made_after,
                sent_at: cx.now,
                unconfirmed: rows.clone(),
            };
            cx.effects.send(node, Message::PresenceReport(report));
        }
    }

    /// What to send at this upkeep.
    pub fn take_due(&mut self, now: Moment) -> impl Iterator<Item = News> {
        let left = self.leaving.drain(..self.leaving.partition_point(|(until, _)| *until <= now));
        let retries = self.failed.drain(..self.failed.len().min(RETRIES_AN_UPKEEP));
        left.map(|(_, departure)| departure.news).chain(retries)
    }
}
