//! Checks promise L4: a client of a healthy edge keeps its connection while some gateway is usable.
//!
//! Health and usability are judged by the faults that the simulator has caused, and never by what the edge believes.

use crate::agenda::Host;
use crate::dice::millis;
use crate::gateways::GatewayThread;
use crate::network::node_index;
use crate::servers::Thread;
use crate::sim::Sim;
use std::time::Duration;
use zonedb_checker::ShardLog;
use zonedb_format::Message;
use zonedb_format::log::Change;
use zonedb_format::map::{GATEWAY_HOLD, Map};
use zonedb_gateway::Gateway;
use zonedb_model::access::KickId;
use zonedb_model::{FastMap, GatewayId, Key, Moment, NodeId, ShardId, Stamp};
use zonedb_protocol::{ErrorCode, ServerMessage};

/// A process or a link counts as healthy once its last fault has been over for this long.
const SETTLED_AFTER: Duration = millis(1_000);
/// A client dials again after a second of silence, and its link may take some of that.
const LONGEST_SILENCE: Duration = millis(600);
/// A gateway goes by a record of an admission only if it was known 35 s before the record's time. A record is renewed
/// every 10 s, and a connection that was let in by one waits another 10 s for its next.
const TRUSTS_RECORDS_AFTER: Duration = millis(35_000 + 2 * 10_000);

/// Since when a gateway thread has been able to take clients, and has known of each other gateway.
pub struct Fitness {
    /// When it was last unready, or last learned of a new game.
    unsettled_at: Moment,
    /// When it last needed each player's own shard to confirm that player.
    unknown_at: Moment,
    /// Whether its game has `onAdmit`, and when it was last not known to every node.
    has_admit_hook: bool,
    unheard_at: Moment,
    map_version: u64,
    pub game_version: u64,
    listed_since: FastMap<GatewayId, Moment>,
}

impl Fitness {
    pub fn new(now: Moment) -> Self {
        Self {
            unsettled_at: now,
            unknown_at: now,
            has_admit_hook: false,
            unheard_at: now,
            map_version: 0,
            game_version: 0,
            listed_since: FastMap::default(),
        }
    }

    /// Call it before the gateway's effects are carried out.
    pub fn observe(&mut self, now: Moment, core: &Gateway) {
        let has_hooks = core.map().is_some_and(|map| map.game.schema.presence.is_some());
        if !core.is_ready() {
            self.unsettled_at = now;
        }
        self.has_admit_hook = core.map().is_some_and(|map| map.game.schema.access().has_admit_hook);
        if has_hooks && !core.is_known_to_nodes() {
            self.unknown_at = now;
        }
        if !core.is_known_to_nodes() {
            self.unheard_at = now;
        }
        let Some(map) = core.map().filter(|map| map.version != self.map_version) else { return };
        self.map_version = map.version;
        if std::mem::replace(&mut self.game_version, map.game_version) != map.game_version {
            self.unsettled_at = now;
        }
        self.listed_since.retain(|id, _| map.gateways.contains_key(id));
        map.gateways.keys().for_each(|id| _ = self.listed_since.entry(*id).or_insert(now));
    }
}

/// Each player's latest kick, and when a writer first sent it, which is after its commit.
#[derive(Default)]
pub struct SentKicks(FastMap<Key, (Stamp, Moment)>);

impl SentKicks {
    pub fn overhear(&mut self, now: Moment, message: &Message) {
        let Message::Kicks(kicks) = message else { return };
        for KickId { player, stamp } in kicks.iter().map(|kick| kick.id) {
            if self.0.get(&player).is_none_or(|(latest, _)| *latest < stamp) {
                self.0.insert(player, (stamp, now));
            }
        }
    }

    /// Whether a kick can have come after the admission of a connection that was dialled then.
    fn may_end(&self, player: Key, dialled_at: Moment) -> bool {
        self.0.get(&player).is_some_and(|(_, sent)| dialled_at <= *sent)
    }
}

impl Sim {
    /// Call it when an edge closes a connection, with the last message.
    pub fn check_closing(&mut self, id: usize, message: &ServerMessage) {
        let host = self.connections[id].server;
        let may_redirect = matches!(host, Host::Gateway(_)) && self.scenario.edges.redirects;
        let must_learn_the_time = self.scenario.has_wrong_clocks()
            && matches!(message, ServerMessage::Goodbye(error) if error.message.contains("clocks differ"));
        let is_forbidden =
            matches!(message, ServerMessage::Goodbye(error) if error.code == ErrorCode::Forbidden);
        if may_redirect || must_learn_the_time || is_forbidden {
            return;
        }
        let (caller, is_new) = (self.connections[id].caller, !self.absences.is_welcomed(id));
        let was_kicked = self.sent_kicks.may_end(caller, self.connections[id].dialled_at);
        if let Some(gateway) = self
            .healthy_edge_of(id)
            .and_then(|edge| self.usable_gateway(host, edge, caller, is_new, was_kicked))
        {
            self.fail(format!(
                "{host:?} sent client {caller} away, though it could use {gateway:?}: {message:?} (L4)"
            ));
        }
    }

    /// A client whose edge falls silent gives its connection up, so a healthy edge must not, even with no gateway.
    pub fn check_silences(&mut self) {
        let is_silent = |&id: &usize| {
            let connection = &self.connections[id];
            connection.blocked_since.is_none()
                && connection.told_at.is_some_and(|told| self.now - told > LONGEST_SILENCE)
                && self.healthy_edge_of(id).is_some()
        };
        if let Some(id) = self.clients.iter().filter_map(|client| client.connection).find(is_silent) {
            let (host, caller) = (self.connections[id].server, self.connections[id].caller);
            self.fail(format!("{host:?} has told client {caller} nothing for {LONGEST_SILENCE:?} (L4)"));
        }
    }

    /// The thread that holds a connection, if that thread is healthy and the client still uses the connection.
    fn healthy_edge_of(&self, id: usize) -> Option<&Thread> {
        let (connection, server) = (&self.connections[id], self.server(self.connections[id].server));
        let is_open = self.is_in_use(id) && connection.accepted == Some(server.process.life);
        let thread = is_open.then(|| &server.threads[server.thread_of(id)])?;
        self.is_healthy(connection.server, thread).then_some(thread)
    }

    fn is_healthy(&self, host: Host, thread: &Thread) -> bool {
        let server = self.server(host);
        server.stopping.is_none() && self.is_over(server.process.troubled_until.max(thread.paused_until))
    }

    fn is_over(&self, trouble: Moment) -> bool {
        self.now - trouble >= SETTLED_AFTER
    }

    /// A gateway that is healthy and ready, has the newest game, is on the map, and has a good link to this edge.
    /// One that some node may not know, must also be able to reach the player's own shard. With `onAdmit`, so must
    /// one for a client that `is_new`, one that remembers a kick if the connection `was_kicked`, and one that has been known
    /// for less than `TRUSTS_RECORDS_AFTER`. One for a client that `is_new` must also reach the homes of the keys that it claims.
    /// A gateway whose clock is far off takes a record of an admission for an expired one, and could not keep the client anyway.
    fn usable_gateway(
        &self,
        host: Host,
        edge: &Thread,
        player: Key,
        is_new: bool,
        was_kicked: bool,
    ) -> Option<Host> {
        let all =
            || self.gateways.iter().flat_map(|server| &server.threads).flat_map(|it| it.gateway.as_deref());
        // An edge learns of gateways from the maps of those that it is in touch with.
        let informants = || all().filter(|gateway| gateway.core.is_ready()).chain(edge.gateway.as_deref());
        let is_fit = |at: Host, gateway: &GatewayThread| {
            let is_listed = |other: &GatewayThread| {
                other.fitness.listed_since.get(&gateway.id).is_some_and(|since| self.is_over(*since))
            };
            let needs_verdict = gateway.fitness.has_admit_hook
                && (is_new
                    || was_kicked && gateway.core.remembers_kick_of(player)
                    || self.scenario.has_wrong_clocks()
                    || !self.is_over(gateway.fitness.unheard_at + TRUSTS_RECORDS_AFTER));
            self.is_over(gateway.fitness.unsettled_at)
                && gateway.fitness.game_version == self.newest_game
                && informants().all(is_listed)
                && (!is_new || self.keys_to_claim(player).all(|key| self.reaches_shard_of(at, key)))
                && (self.is_over(gateway.fitness.unknown_at) && !needs_verdict
                    || self.reaches_shard_of(at, player))
        };
        self.gateway_hosts().into_iter().find(|&other| {
            let mut threads = self.server(other).threads.iter();
            (other == host || self.is_over(self.network.troubled_until(host, other)))
                && threads.any(|it| {
                    self.is_healthy(other, it) && it.gateway.as_deref().is_some_and(|it| is_fit(other, it))
                })
        })
    }

    /// Whether a player's shard could have confirmed a connection at this gateway for all of a `GATEWAY_HOLD`.
    ///
    /// That takes the row's home, and each shard that has had the row meanwhile. A row that has all its leases taken,
    /// as only the runs with extra sessions make it, confirms no more connections.
    fn reaches_shard_of(&self, gateway: Host, player: Key) -> bool {
        let Some(map) = self.newest_map().filter(|_| self.scenario.extra_sessions == 0) else { return false };
        let is_calm = |trouble: Moment| self.now - trouble >= GATEWAY_HOLD;
        let is_reachable = |node: NodeId| {
            let (index, host) = (node_index(node), Host::Node(node_index(node)));
            self.nodes.get(index).is_some_and(|it| it.core.is_some() && is_calm(it.process.troubled_until))
                && is_calm(self.network.troubled_until(gateway, host))
        };
        let is_committing = |log: &ShardLog| {
            let times = log.commit_times.iter().rev().map(|(_, time)| *time);
            let steps = std::iter::once(self.now).chain(times.clone()).zip(times);
            let mut recent = steps.take_while(|(later, _)| !is_calm(*later));
            !log.commit_times.is_empty() && recent.all(|(later, earlier)| later - earlier < SETTLED_AFTER)
        };
        let has_had_row = |log: &ShardLog| {
            let changes = log.batches.iter().zip(&log.commit_times).rev().find_map(|(batch, (_, time))| {
                let changes = batch.txns().flatten().flat_map(|txn| txn.changes);
                let last = changes
                    .filter(|it| !matches!(it, Change::Tombstone(_) | Change::Give(_) | Change::Land(_)))
                    .filter(|it| {
                        Some(it.row().table()) == map.game.schema.presence && it.row().key() == player
                    })
                    .last()?;
                Some((matches!(last, Change::Release(_)), *time))
            });
            changes.is_some_and(|(has_left, time)| !has_left || !is_calm(time))
        };
        if self.was_long_in_transit(map, player) {
            return false;
        }
        let mut logs = self
            .auditor
            .logs
            .iter()
            .filter(|log| log.shard == map.world.grid.home(player) || has_had_row(log));
        let has_twin_led =
            |shard: ShardId| self.twin_led_at.get(&shard.into()).is_some_and(|at| !is_calm(*at));
        // Transactions from before an outage may be fed only during it, and then look like new commits.
        let is_stopped = |shard: ShardId| {
            self.outages
                .record
                .iter()
                .any(|it| it.shard == Some(shard) && (it.from..it.until).contains(&self.now))
        };
        logs.all(|log| {
            is_committing(log)
                && !is_stopped(log.shard)
                && !has_twin_led(log.shard)
                && map.placement(log.shard).nodes().all(is_reachable)
        })
    }

    /// Whether a move of the player's row has lately been held up. Meanwhile no shard could confirm a connection of it.
    fn was_long_in_transit(&self, map: &Map, player: Key) -> bool {
        let mut steps = Vec::new();
        for (batch, (_, time)) in
            self.auditor.logs.iter().flat_map(|log| log.batches.iter().zip(&log.commit_times))
        {
            for txn in batch.txns().flatten() {
                let own = txn.changes.iter().filter(|it| {
                    Some(it.row().table()) == map.game.schema.presence && it.row().key() == player
                });
                let moves = own.filter(|it| matches!(it, Change::Depart { .. } | Change::Arrive(_)));
                steps.extend(moves.map(|it| (txn.stamp, *time, matches!(it, Change::Depart { .. }))));
            }
        }
        steps.sort_unstable();
        let ends = steps.iter().skip(1).map(|(_, time, _)| *time).chain([self.now]);
        steps.iter().zip(ends).any(|(&(_, start, departs), end)| {
            departs && end - start >= SETTLED_AFTER && self.now - end < GATEWAY_HOLD
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::access::Kick;

    #[test]
    fn a_kick_excuses_no_connection_that_was_dialled_after_it_however_often_it_is_repeated() {
        let (mut sent, player) = (SentKicks::default(), Key(1));
        let kick = Kick { id: KickId { player, stamp: Stamp(7) }, reason: String::new() };
        for now in [100, 300] {
            sent.overhear(Moment(now), &Message::Kicks(vec![kick.clone()]));
        }
        assert_eq!([50, 200].map(|dialled_at| sent.may_end(player, Moment(dialled_at))), [true, false]);
        assert!(!sent.may_end(Key(2), Moment(50)));
    }

    /// The bug x-sent-away-for-a-verdict.
    #[test]
    fn a_shard_is_not_reached_during_its_outage_whatever_has_just_been_fed() {
        let mut sim =
            Sim::new(1, crate::Options { focus: Some(crate::Focus::TimedKicks), ..Default::default() });
        sim.run();
        sim.now = sim.now + millis(10_000);
        let (now, player) = (sim.now, Key(1));
        sim.auditor.logs.iter_mut().flat_map(|log| &mut log.commit_times).for_each(|(_, time)| *time = now);
        let shard = Some(sim.scenario.grid.home(player));
        for (until, is_reached) in [(now, true), (now + millis(1), false)] {
            sim.outages.record.push(zonedb_checker::Outage { shard, from: Moment(0), until });
            assert_eq!(sim.reaches_shard_of(Host::Gateway(0), player), is_reached);
        }
    }
}
