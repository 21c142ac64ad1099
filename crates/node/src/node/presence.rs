//! What gateways tell a node about their players, by their own links or through another node.
//!
//! One broken link between a gateway and a node must neither keep that node's players online nor hold back its kicks.

use super::Node;
use crate::context::NodeContext;
use crate::gateways::Detour;
use crate::replica::Replica;
use zonedb_format::replica::GroupId;
use zonedb_format::request::{Ask, Decline, Presence, PresenceAck, PresenceReport, Relay, Relayed, Request};
use zonedb_format::{Message, Peer};
use zonedb_model::access::Kick;
use zonedb_model::planted::Bug;
use zonedb_model::{NodeId, ShardId, rare};
use zonedb_shard::Shard;

impl Node {
    /// Returns the answer.
    pub(super) fn on_presence_report(
        &mut self,
        report: PresenceReport,
        relay: Option<NodeId>,
    ) -> PresenceAck {
        let (node, &PresenceReport { gateway, sent_at, .. }) = (&mut self.context, &report);
        let planner = self.replicas.touch(GroupId::DIRECTORY).and_then(Replica::planner);
        let is_renewed = planner
            .zip(node.atlas.map())
            .is_some_and(|(planner, map)| planner.renew_gateway(node.now, map, gateway));
        node.gateways.record(node.now, report, relay);
        let (node_clock, leaving) = (node.gateways.clock(node.now), node.gateways.leaving());
        PresenceAck { gateway, sent_at, node_time: node.wall, node_clock, is_renewed, leaving }
    }

    pub(super) fn on_relay(&mut self, from: Peer, relay: Relay) {
        let is_mine = relay.node == self.context.me();
        match from {
            Peer::Node(via) if is_mine => self.take_relayed(via, relay),
            Peer::Node(_) => self.context.send(Peer::Gateway(relay.gateway.process()), Message::Relay(relay)),
            Peer::Gateway(_) if !is_mine => self.context.send(Peer::Node(relay.node), Message::Relay(relay)),
            _ => {}
        }
    }

    fn take_relayed(&mut self, via: NodeId, Relay { node, gateway, content }: Relay) {
        match content {
            Relayed::Report(report, closings) => {
                rare!("node: a gateway's report came through another node");
                let content = Relayed::Ack(self.on_presence_report(report, Some(via)));
                self.context.send(Peer::Node(via), Message::Relay(Relay { node, gateway, content }));
                closings.into_iter().for_each(|news| self.closings.push(&mut self.context.time, news));
            }
            Relayed::KicksTaken(kicks) => self.context.gateways.on_kicks_taken(gateway, &kicks),
            Relayed::Ack(_) | Relayed::Kicks(_) => {}
        }
    }

    pub(super) fn take_closings(&mut self) {
        while let Some(news) = self.closings.pop(&self.context.time) {
            self.take_closing(news);
        }
    }

    /// Nobody waits for the answer, and no dispatch has its ticket. The gateway goes on sending the news.
    fn take_closing(&mut self, news: Presence) {
        let written = self.replicas.iter().filter_map(Replica::shard).filter(|shard| shard.is_writer());
        let holder = written.filter(|shard| shard.has_lease_for(&news)).map(|shard| shard.id()).min();
        if let Some(shard) = holder.filter(|_| !news.online) {
            let from = Peer::Gateway(news.gateway.process());
            self.on_request(from, &Request { ticket: 0, shard, awaiting: None, ask: Ask::Presence(news) });
        }
    }
}

impl NodeContext {
    /// Declines a request whose arrival may have been overtaken by the closing of its lease.
    #[inline]
    pub(crate) fn check_arrival(&self, request: &Request) -> Result<(), Decline> {
        let Some(expires) = request.ask.arrival().and_then(|news| news.expires) else { return Ok(()) };
        let clock = self.gateways.clock(self.now);
        if clock >= expires && !Bug::TakeExpiredArrivals.is_planted() {
            rare!("node: an arrival has expired");
            return Err(Decline::Late(clock));
        }
        Ok(())
    }

    /// Lets the gateways that an arrival's session has left close what may be left of its connections there.
    pub(crate) fn tell_of_reconnection(&mut self, shard: &Shard, arrival: &Presence) {
        let (player, session, number) = (arrival.row.key(), arrival.session, arrival.number);
        for gateway in shard.other_gateways(arrival) {
            self.send(Peer::Gateway(gateway.process()), Message::Reconnected { player, session, number });
        }
    }

    /// Sends a shard's kicks to the gateways that lack them. A gateway that goes on serving players for long hears a
    /// majority of each zone's replicas, so one of the others can reach it.
    pub(crate) fn send_kicks(&mut self, shard: ShardId, kicks: &[Kick]) {
        let Some(map) = self.atlas.map().filter(|_| !kicks.is_empty()) else { return };
        let node = self.me();
        let others: Vec<_> = map.placement(shard).nodes().filter(|other| *other != node).collect();
        for (gateway, kicks) in self.gateways.address_kicks(self.now, map, kicks) {
            let relays = match &self.gateways.detour_to(self.now, gateway) {
                Detour::Needless => Vec::new(),
                Detour::Through(via) => vec![*via],
                Detour::Unknown => others.clone(),
            };
            for via in relays {
                let content = Relayed::Kicks(kicks.clone());
                self.send(Peer::Node(via), Message::Relay(Relay { node, gateway, content }));
            }
            self.send(Peer::Gateway(gateway), Message::Kicks(kicks));
        }
    }
}
