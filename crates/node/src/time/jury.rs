//! Which machines' clocks judge a node's, and how their votes are counted.

use std::collections::BTreeSet;
use zonedb_format::map::{Map, Member};
use zonedb_format::replication::ClockSource;
use zonedb_model::NodeId;

/// A jury is filled up to so many machines, if there are as many. Those that share a group with the node all sit.
const JURY_SIZE: usize = 9;

/// A machine. It has one vote, however many nodes it has. Those may have clocks of their own, as in a rack.
pub struct Juror {
    pub machine: String,
    /// Those of its nodes that hold replicas, since any other may be gone for good, and the node that is judged.
    pub nodes: Vec<NodeId>,
}

/// The node that is judged, and what it knows of its own machine.
pub struct Home {
    pub node: NodeId,
    pub clock_source: Option<ClockSource>,
    machine: String,
    kernel: Option<String>,
    /// The kernel under which the map first listed this process. After a reboot, the map has some of a machine's containers
    /// under its old kernel and some under the new, and so takes it for two machines.
    listed_kernel: Option<String>,
}

pub fn sits(jurors: &[Juror], node: NodeId) -> bool {
    jurors.iter().any(|juror| juror.nodes.contains(&node))
}

impl Home {
    pub fn new(node: NodeId, machine: String, kernel: Option<String>) -> Self {
        Self { node, clock_source: None, machine, kernel, listed_kernel: None }
    }

    /// Names the clock that the node reads.
    pub fn reading(self, clock_source: Option<ClockSource>) -> Self {
        Self { clock_source, ..self }
    }

    /// The node's jury, whose first is its own machine.
    pub fn seat_jury(&mut self, map: &Map, waived: &BTreeSet<NodeId>) -> Vec<Juror> {
        let (me, mut holders, mut partners) = (self.node, BTreeSet::new(), BTreeSet::from([self.node]));
        for (_, placement) in map.groups() {
            holders.extend(placement.nodes());
            if placement.nodes().any(|node| node == me) {
                partners.extend(placement.nodes());
            }
        }
        holders.retain(|node| *node != me && !waived.contains(node));

        let entry = map.nodes.get(&me);
        if self.listed_kernel.is_none() {
            self.listed_kernel = entry.and_then(|it| Some(it.host.as_ref()?.kernel.clone()));
        }
        let (listed, kernels) =
            (entry.map_or(&self.machine, |it| &it.machine), [&self.kernel, &self.listed_kernel]);
        let is_here = |other: &Member| {
            let has = |kernel: &String| other.host.as_ref().is_some_and(|host| host.kernel == *kernel);
            other.machine == self.machine || kernels.into_iter().flatten().any(has)
        };
        let mut machines = vec![Juror { machine: listed.clone(), nodes: vec![me] }];
        for (node, member) in map.nodes.iter().filter(|(node, _)| holders.contains(node)) {
            let machine = if is_here(member) { listed } else { &member.machine };
            match machines.iter_mut().find(|juror| juror.machine == *machine) {
                Some(juror) => juror.nodes.push(*node),
                None => machines.push(Juror { machine: machine.clone(), nodes: vec![*node] }),
            }
        }
        let (mut jurors, mut others): (Vec<_>, Vec<_>) =
            machines.into_iter().partition(|juror| juror.nodes.iter().any(|node| partners.contains(node)));
        // Vacant seats go to the next machines in the ring of ids, so that none sits on every jury.
        others.sort_by_key(|juror| juror.nodes[0].0.wrapping_sub(me.0));
        let vacant = JURY_SIZE.saturating_sub(jurors.len());
        jurors.extend(others.into_iter().take(vacant));
        jurors
    }
}

/// The votes of a machine's nodes, or of a jury's machines.
#[derive(Default)]
struct Tally {
    seats: usize,
    agreeing: usize,
    disagreeing: usize,
}

/// How many of the seats must agree.
#[derive(Clone, Copy, PartialEq)]
pub enum Quorum {
    Half,
    Most,
}

impl Tally {
    /// Each seat agrees, disagrees or has no vote.
    fn of(votes: impl Iterator<Item = Option<bool>>) -> Self {
        votes.fold(Self::default(), |sum, vote| Self {
            seats: sum.seats + 1,
            agreeing: sum.agreeing + usize::from(vote == Some(true)),
            disagreeing: sum.disagreeing + usize::from(vote == Some(false)),
        })
    }

    /// Whether they agree or disagree as a whole, if they do either.
    fn verdict(&self, quorum: Quorum) -> Option<bool> {
        let is_enough = 2 * self.agreeing + usize::from(quorum == Quorum::Half) > self.seats;
        match self.agreeing > self.disagreeing {
            true => is_enough.then_some(true),
            false => (self.disagreeing > self.agreeing).then_some(false),
        }
    }
}

impl Juror {
    pub fn verdict(&self, quorum: Quorum, vote: impl Fn(NodeId) -> Option<bool>) -> Option<bool> {
        Tally::of(self.nodes.iter().copied().map(vote)).verdict(quorum)
    }
}

/// Counts the votes of each machine's nodes, and then those of the machines.
pub fn agrees(jurors: &[Juror], quorum: Quorum, vote: impl Fn(NodeId) -> Option<bool>) -> bool {
    Tally::of(jurors.iter().map(|juror| juror.verdict(quorum, &vote))).verdict(quorum) == Some(true)
}
