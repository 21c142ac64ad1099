//! The news of players' comings and goings that this gateway still owes their shards.
//!
//! None is ever dropped: a lease that nobody closes would keep its player online for as long as this gateway
//! runs. So the bound is kept at the door. While `is_full`, the gateway takes no new connections. Nothing is owed for
//! a connection whose every arrival was refused, so the players who come while their zone is stopped add nothing.
//!
//! The gateway also tells every node which players' shards have not yet confirmed a connection. It cannot tell
//! just the node that has the player's row, since not finding that node may be the very cause of the delay.
//! A node that does not answer is also told through one that does.
//!
//! A connection that waits for the first verdict of `onAdmit` is an *applicant*. If it is refused, it has never counted
//! as a return, so a banned player cannot stay online by dialling again and again.

use crate::client_id::ClientId;
use crate::context::Context;
use crate::effects::ConnectionId;
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::map::{EDGE_HOLD, GATEWAY_HOLD, Map, PARTITION_HOLD, Placement, WELCOME_WAIT_MAX};
use zonedb_format::request::{NodeClock, Presence, PresenceAck, PresenceReport, Relay, Relayed};
use zonedb_model::{FastMap, FastSet, LEASE, Moment, NodeId, RowId, SessionId, Timestamp};

/// Each of these may be tried for seconds, so a shard that is down must not get all its players' at once.
const RETRIES_AN_UPKEEP: usize = 64;
/// A report quotes the answer to the one before, so what a node knows is up to two of these periods old.
const REPORT_EVERY: Duration = Duration::from_millis(500);
/// A node has missed a report if the last that it answered is this old when the next is due.
const MISSED_AFTER: Duration = REPORT_EVERY.saturating_mul(2);
/// The most closings that go with one report.
const CLOSINGS_A_REPORT: usize = 256;

pub type News = (ClientId, Presence);

/// The end of one lease of a connection that has closed.
pub struct Departure {
    pub news: News,
    /// Whether the shard had confirmed the connection. If not, the player is reported until the lease ends.
    pub is_confirmed: bool,
}

/// The connections that need each lease, counting those that have closed less than a `LEASE` ago.
#[derive(Default)]
pub struct LeaseHolders {
    /// `None` stands for all the row's sessions.
    leases: FastMap<(RowId, Option<SessionId>), Holders>,
    /// Each has one request under way, has not been welcomed, and may have closed. The moment is when it came.
    applicants: FastMap<ClientId, (Moment, RowId, SessionId)>,
}

struct Holders {
    since: Moment,
    connections: u32,
    /// How many of those are applicants, each with one opening. They hold back no closing, since that cannot undo so recent an arrival.
    applicants: u32,
    /// How many requests have opened the lease, or may have. With none there is nothing to close.
    openings: u64,
}

impl LeaseHolders {
    pub fn add(&mut self, now: Moment, row: RowId, session: SessionId) {
        for key in [(row, Some(session)), (row, None)] {
            let none = Holders { since: now, connections: 0, applicants: 0, openings: 0 };
            self.leases.entry(key).or_insert(none).connections += 1;
        }
    }

    fn of(&mut self, key: (RowId, Option<SessionId>)) -> &mut Holders {
        self.leases.get_mut(&key).expect("a connection is counted when it asks for a lease")
    }

    /// A connection that has just been added is an applicant.
    pub fn begin_application(&mut self, now: Moment, client: ClientId, row: RowId, session: SessionId) {
        self.applicants.insert(client, (now, row, session));
        for key in [(row, Some(session)), (row, None)] {
            self.of(key).applicants += 1;
        }
    }

    /// From now on this connection counts like any other. Returns its lease, if it was an applicant.
    pub fn end_application(&mut self, client: ClientId) -> Option<(RowId, SessionId)> {
        let (_, row, session) = self.applicants.remove(&client)?;
        for key in [(row, Some(session)), (row, None)] {
            self.of(key).applicants -= 1;
        }
        Some((row, session))
    }

    /// Ends the applications that a closing could undo if it were made now.
    fn end_old_applications(&mut self, now: Moment) {
        let old = self.applicants.iter().filter(|(_, (came, ..))| now - *came >= LEASE);
        for client in old.map(|(client, _)| *client).collect::<Vec<_>>() {
            self.end_application(client);
        }
    }

    fn has_applied_after(&self, client: ClientId, moment: Moment) -> bool {
        self.applicants.get(&client).is_some_and(|(came, ..)| *came > moment)
    }

    /// A request that began at `began` carries this arrival. Count 1 at its start, and -1 if it ends without effect.
    pub fn count_opening(&mut self, arrival: &Presence, began: Moment, count: i64) {
        for key in [(arrival.row, Some(arrival.session)), (arrival.row, None)] {
            if let Some(holders) = self.leases.get_mut(&key).filter(|holders| holders.since <= began) {
                holders.openings = holders.openings.saturating_add_signed(count);
            }
        }
    }

    /// Returns whether that was the last but for applicants, and the lease may be open.
    fn remove(&mut self, key: (RowId, Option<SessionId>)) -> bool {
        let holders = self.of(key);
        holders.connections -= 1;
        let is_to_close =
            holders.connections == holders.applicants && holders.openings > holders.applicants.into();
        if holders.connections == 0 {
            self.leases.remove(&key);
        }
        is_to_close
    }

    /// A connection has been closed for a `LEASE`. Returns the news of that, if it can close a lease that no other needs.
    fn release(&mut self, now: Moment, news: Presence) -> Option<Presence> {
        let is_last = self.remove((news.row, None));
        // Every connection that had this lease had asked for it by then, and any that will have it asks later.
        let connection = now.0.saturating_sub(LEASE.as_micros() as u64);
        let closes_own = self.remove((news.row, Some(news.session)));
        (closes_own || is_last).then_some(Presence { connection, is_last, ..news })
    }
}

/// The players that each node has said it is about to see off, with that answer's clock and when it came.
#[derive(Default)]
pub struct Warnings(FastMap<NodeId, (NodeClock, Moment, Vec<RowId>)>);

impl Warnings {
    /// An answer that has been overtaken is ignored. A node that has restarted may have an earlier clock, though.
    fn take(&mut self, now: Moment, node: NodeId, clock: NodeClock, leaving: Vec<RowId>) {
        if self.0.get(&node).is_none_or(|(last, came, _)| *last < clock || now - *came >= WELCOME_WAIT_MAX) {
            self.0.insert(node, (clock, now, leaving));
        }
    }

    /// Whether some node may see this player off now, on the strength of a report that lacked it.
    pub fn concern(&self, now: Moment, row: RowId) -> bool {
        self.0
            .values()
            .any(|(_, came, rows)| now - *came < WELCOME_WAIT_MAX && rows.binary_search(&row).is_ok())
    }

    fn taken_at(&self, node: NodeId) -> NodeClock {
        self.0.get(&node).map(|(clock, ..)| *clock).unwrap_or_default()
    }
}

/// How a node answers reports.
#[derive(Clone, Copy, Default)]
struct Answers {
    /// When the last report was sent that it has answered, and its wall clock then.
    sent_at: Moment,
    node_time: Timestamp,
    /// When the last report was sent that it has answered by its own link.
    direct: Option<Moment>,
    /// The last node that passed on an answer.
    relay: Option<NodeId>,
}

#[derive(Default)]
pub struct Presences {
    /// The connections that have closed here, and that their edges may still take for open.
    held_by_edges: FastMap<ConnectionId, Vec<Departure>>,
    /// Players whom their edges have released, and when each goes offline unless it has come back, in that order.
    leaving: VecDeque<(Moment, Departure)>,
    /// Those of both that were refused as applicants. They hold no lease.
    refused: FastSet<ClientId>,
    failed: VecDeque<News>,
    /// The closings that have failed, until they are answered. Each has when it last went with a report.
    overdue: BTreeMap<(RowId, SessionId, u64), (Moment, Presence)>,
    acks: FastMap<NodeId, Answers>,
    /// When the last report that the directory's writer has answered was sent.
    renewed_at: Moment,
    /// When the last answer came from any node.
    last_ack: Moment,
    /// An answer has come since `may_serve_until` was last worked out.
    has_new_acks: bool,
    next_report: Moment,
    /// How many it has made.
    reports: usize,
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

    /// Takes the end of a dispatch of some news.
    pub fn on_finished(&mut self, client: ClientId, news: &Presence, is_done: bool) {
        let key = (news.row, news.session, news.connection);
        if !is_done {
            self.failed.push_back((client, news.clone()));
        }
        match (news.online, is_done) {
            (true, _) => {}
            (false, true) => _ = self.overdue.remove(&key),
            (false, false) => _ = self.overdue.entry(key).or_insert_with(|| (Moment(0), news.clone())),
        }
    }

    /// A connection has closed, and `onAdmit` has refused the only attempt at an arrival that can have taken effect.
    pub fn on_refused(&mut self, holders: &mut LeaseHolders, client: ClientId) {
        if let Some((row, session)) = holders.end_application(client) {
            for key in [(row, Some(session)), (row, None)] {
                holders.of(key).openings = holders.of(key).openings.saturating_sub(1);
                holders.remove(key);
            }
            self.refused.insert(client);
        }
    }

    /// Takes a node's answer to a report, which another node may have passed on.
    pub fn on_ack(&mut self, cx: &mut Context, node: NodeId, ack: PresenceAck, relay: Option<NodeId>) {
        cx.node_clocks.insert(node, (ack.node_clock, cx.now));
        cx.warnings.take(cx.now, node, ack.node_clock, ack.leaving);
        let answers = self.acks.entry(node).or_default();
        (answers.sent_at, answers.node_time) = (ack.sent_at, ack.node_time);
        match relay {
            Some(_) => answers.relay = relay,
            None => answers.direct = Some(ack.sent_at),
        }
        (self.last_ack, self.has_new_acks) = (cx.now, true);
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
            // The directory does not wait longer for a gateway that is cut off with an emptied node.
            let in_use = self.acks.iter().filter(|(node, _)| !cx.map().is_emptied(**node));
            let answered_by_any = in_use.map(|(_, it)| it.sent_at).fold(answered_by_all, Moment::max);
            let mut by_directory = (answered_by_any + GATEWAY_HOLD).min(self.renewed_at + PARTITION_HOLD);
            // A zone that cannot be heard may be running all the same, and kicking its players.
            if cx.schema.access().has_admit_hook && by_directory > answered_by_all + PARTITION_HOLD {
                by_directory = by_directory.min(self.answered_by_zones(cx.map()) + PARTITION_HOLD);
            }
            cx.may_serve_until = cx.may_serve_until.max(answered_by_all + GATEWAY_HOLD).max(by_directory);
        }
    }

    /// When the last report was sent that every node with a replica of a zone has answered.
    fn answered_by_all(&self, map: &Map) -> Option<Moment> {
        let nodes = map.placements.iter().flat_map(Placement::nodes);
        nodes.map(|node| self.acks.get(&node).map(|it| it.sent_at)).min().flatten()
    }

    /// When the last report was sent after which any zone's writer could have sent a kick here: that every replica of
    /// the zone has answered, or a majority by their own links.
    fn answered_by_zones(&self, map: &Map) -> Moment {
        let answered_by = |zone: &Placement| {
            let answers =
                || zone.replicas.iter().map(|(_, node)| self.acks.get(node).copied().unwrap_or_default());
            let mut direct: SmallVec<[_; 8]> = answers().map(|it| it.direct).collect();
            direct.sort_unstable_by(|one, other| other.cmp(one));
            answers().map(|it| it.sent_at).min().max(direct.get(direct.len() / 2).copied().flatten())
        };
        map.placements
            .iter()
            .take(map.world.grid.zone_count())
            .map(answered_by)
            .min()
            .flatten()
            .unwrap_or_default()
    }

    /// Has the next report sent at once.
    pub fn hasten_report(&mut self) {
        self.next_report = Moment(0);
    }

    /// Sends every node a report, if one is due. `unconfirmed` has the rows of the open connections.
    ///
    /// A node knows of a report only that it was made after the answer which it quotes. So the applicants that have come
    /// since the last answer can wait for the next report, by which time those that are refused have gone.
    pub fn report(
        &mut self,
        cx: &mut Context,
        unconfirmed: impl Iterator<Item = (ClientId, RowId)>,
        is_stopping: bool,
    ) {
        // A gateway that hears no node has sent its clients away. Its reports would keep nodes waiting for it.
        if cx.now < self.next_report || cx.map().game.schema.presence.is_none() || cx.cluster.is_cut_off() {
            return;
        }
        self.next_report = cx.now + REPORT_EVERY;
        let closed = self.held_by_edges.values().flatten().chain(self.leaving.iter().map(|(_, it)| it));
        let closed = closed.filter(|it| !it.is_confirmed).map(|it| (it.news.0, it.news.1.row));
        let counts = |(client, _): &(ClientId, RowId)| {
            !self.refused.contains(client) && !cx.lease_holders.has_applied_after(*client, self.last_ack)
        };
        let mut rows: Vec<_> = unconfirmed.chain(closed).filter(counts).map(|(_, row)| row).collect();
        rows.sort_unstable();
        rows.dedup();
        let report = PresenceReport {
            gateway: cx.config.id,
            made_after: Timestamp(0),
            warned_at: Timestamp(0),
            sent_at: cx.now,
            unconfirmed: rows,
            is_stopping,
        };
        self.send_report(cx, &report);
    }

    fn send_report(&mut self, cx: &mut Context, report: &PresenceReport) {
        let nodes: Vec<_> = cx.map().nodes.keys().copied().collect();
        let is_direct = |node: &NodeId| {
            self.acks.get(node).and_then(|it| it.direct).is_some_and(|sent| cx.now - sent < MISSED_AFTER)
        };
        let relays: Vec<_> = nodes.iter().copied().filter(is_direct).collect();
        let closings = if relays.len() < nodes.len() { self.next_closings(cx.now) } else { Vec::new() };
        self.reports += 1;
        for node in nodes {
            let answers = self.acks.get(&node).copied().unwrap_or_default();
            let (made_after, warned_at) = (answers.node_time, cx.warnings.taken_at(node));
            let report = PresenceReport { made_after, warned_at, ..report.clone() };
            if relays.binary_search(&node).is_err() && !relays.is_empty() {
                let proven = answers.relay.filter(|_| cx.now - answers.sent_at < MISSED_AFTER);
                let via = proven.unwrap_or(relays[self.reports % relays.len()]);
                let content = Relayed::Report(report.clone(), closings.clone());
                cx.effects.send(via, Message::Relay(Relay { node, gateway: report.gateway, content }));
            }
            cx.effects.send(node, Message::PresenceReport(report));
        }
    }

    /// The overdue closings whose turn it is to go with a report.
    fn next_closings(&mut self, now: Moment) -> Vec<Presence> {
        let mut all: Vec<_> = self.overdue.values_mut().collect();
        all.sort_by_key(|(sent, _)| *sent);
        all.truncate(CLOSINGS_A_REPORT);
        all.iter_mut().for_each(|(sent, _)| *sent = now);
        all.into_iter().map(|(_, news)| news.clone()).collect()
    }

    /// What to send at this upkeep. No arrival is sent again for a connection that has closed.
    pub fn take_due(&mut self, cx: &mut Context, mut is_open: impl FnMut(ClientId) -> bool) -> Vec<News> {
        cx.lease_holders.end_old_applications(cx.now);
        let left = self.leaving.drain(..self.leaving.partition_point(|(until, _)| *until <= cx.now));
        let left = left.filter(|(_, it)| !self.refused.remove(&it.news.0));
        let closings = left.filter_map(|(_, Departure { news: (client, news), .. })| {
            Some((client, cx.lease_holders.release(cx.now, news)?))
        });
        let failed = std::iter::from_fn(|| self.failed.pop_front());
        let retries = failed.filter(|(client, news)| !news.online || is_open(*client));
        closings.chain(retries.take(RETRIES_AN_UPKEEP)).collect()
    }
}
