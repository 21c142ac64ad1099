//! The directory's writer: it runs the planner, and proposes what that decides.

use super::Replica;
use crate::context::NodeContext;
use crate::machine::Machine;
use zonedb_directory::{Directory, Effect, Planner};
use zonedb_format::map::GatewayCapacities;
use zonedb_format::operator::{DirectoryOrder, Response};
use zonedb_format::record::Payload;
use zonedb_format::versions::ClusterVersion;
use zonedb_format::{Message, Peer};
use zonedb_model::{Moment, Stamp, TimelineId};

impl Replica {
    pub(super) fn start_planning(&mut self, node: &mut NodeContext) {
        if matches!(self.machine, Machine::Directory(None)) && node.map().is_first() {
            self.propose(node, &Payload::Founding(&Directory::new(node.map().clone()).snapshot()));
        }
        tracing::info!(term = self.consensus.term(), "now the directory's writer");
        let mut planner = Planner::new(node.config.planning.clone(), node.now);
        planner.recall(self.machine.commands());
        planner.recall_gateway_capacities(node.now, &node.gateway_capacities);
        if node.lists_vacated_replicas() {
            // No gateway has been given this cluster's map yet, so those on it may be serving the original of a copy.
            planner.dismiss_gateways();
        }
        self.planner = Some(Box::new(planner));
    }

    /// `None` unless this replica writes the directory, and will go on doing so.
    pub fn planner(&mut self) -> Option<&mut Planner> {
        if self.is_handing_over() { None } else { self.planner.as_deref_mut() }
    }

    /// Whether its planner has heard of a gateway that the committed map lacks.
    pub fn has_gateway_to_list(&self, node: &NodeContext) -> bool {
        self.planner.as_ref().is_some_and(|planner| planner.has_gateway_to_list(node.map()))
    }

    /// Its term, if this replica writes the directory.
    pub fn planning_term(&self) -> Option<u64> {
        self.planner.is_some().then_some(self.consensus.term())
    }

    /// Proposes a start of the logical clock. Returns false if this replica takes no new entry just now.
    pub fn propose_timeline(
        &mut self,
        node: &mut NodeContext,
        id: TimelineId,
        floor: Stamp,
        ends: Vec<Stamp>,
    ) -> bool {
        let may_propose = self.planner().is_some() && !node.writes.has_failed();
        if may_propose {
            self.propose(node, &Payload::Timeline(id, floor, ends));
        }
        may_propose
    }

    /// The answer to an order that the record of commands settles without the planner.
    pub fn answer_from_commands(&self, order: &DirectoryOrder) -> Option<Response> {
        match order {
            DirectoryOrder::Commands if self.planner.is_some() => {
                Some(Response::Commands(self.machine.commands().to_vec()))
            }
            DirectoryOrder::Record(command) => {
                let recorded = self.machine.commands().iter().find(|known| known.id == command.id)?;
                Some(Response::Done { map_version: recorded.map_version })
            }
            _ => None,
        }
    }

    /// Returns when the planner next has something to do.
    pub(super) fn plan(&mut self, node: &mut NodeContext) -> Option<Moment> {
        let frozen = self.is_handing_over() || node.writes.has_failed() || self.machine.is_behind_map(node);
        let (Some(planner), Machine::Directory(Some(directory)), false) =
            (&mut self.planner, &self.machine, frozen)
        else {
            return None;
        };
        planner.set_wall(node.wall, node.is_time_confirmed());
        let next = planner.poll(node.now, directory.map());
        let effects = Vec::from_iter(planner.effects());
        if effects.iter().any(|effect| matches!(effect, Effect::Propose(_))) {
            share_capacities(node, planner.gateway_capacities());
        }
        for effect in effects {
            match effect {
                Effect::Propose(command) => self.propose(node, &Payload::Command(&command)),
                // A node learns that it has joined from the map.
                Effect::Respond { to, .. } if to == Peer::Node(node.me()) => {}
                Effect::Respond { to, ticket, response } => {
                    node.send(to, Message::Response { ticket, response })
                }
            }
        }
        Some(next)
    }
}

/// Sends the directory's followers any lowered capacities ahead of the plan that rests on them. A successor would otherwise undo that plan.
fn share_capacities(node: &mut NodeContext, capacities: GatewayCapacities) {
    if capacities.threads.is_empty() && node.gateway_capacities.threads.is_empty()
        || node.map().cluster_version < ClusterVersion::FOURTH
    {
        return;
    }
    for follower in Vec::from_iter(node.map().directory.nodes().filter(|it| *it != node.me())) {
        node.send(Peer::Node(follower), Message::GatewayCapacities(capacities.clone().into()));
    }
    node.gateway_capacities = capacities;
}
