//! Faults of the nodes' clocks, the operator who answers them, and the check that no timer fires early.
//!
//! Most runs with wrong clocks keep to no fault model: any clock may be set to anything, and the operator accepts whatever
//! most of them show. Calls must still run once and in order. `--focus clocks` keeps to the model of C9, and holds every
//! transaction's time against the true one.

use crate::agenda::Host;
use crate::dice::{Dice, millis};
use crate::faults::What;
use crate::network::node_index;
use crate::operator::OPERATOR;
use crate::scenario::Scenario;
use crate::sim::{EPOCH, Sim, trace};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_checker::Event as Recorded;
use zonedb_format::Message;
use zonedb_format::log::Cause;
use zonedb_format::operator::Order;
use zonedb_model::clocks::CLOCKS_AGREE_WITHIN;
use zonedb_model::{CallId, Moment, Timestamp};
use zonedb_protocol::ClientMessage;

/// Within the fault model, no transaction's time is further than this from the true one.
pub const TIME_ERROR_MAX: Duration = CLOCKS_AGREE_WITHIN.saturating_mul(2);
/// So long after the faults, the operator corrects a clock that still keeps its node from writing.
const CORRECT_AFTER: Duration = Duration::from_secs(3);
const DAY_MICROS: i64 = 86_400_000_000;

#[derive(Clone, Debug, PartialEq)]
pub enum ClockModel {
    /// Any clock may be off by up to `Scenario::clock_error`.
    None,
    /// Only these machines' clocks step, start wrong, are paused or miscount a suspension. Any machine may be suspended.
    Minority(Vec<usize>),
    /// Most clocks step alike, or all machines are suspended. No node restarts.
    Majority,
}

impl ClockModel {
    pub fn draw(dice: &mut Dice, machines: usize) -> Self {
        let first = dice.roll(0..machines);
        match dice.chance(0.75) {
            true => Self::Minority((0..(machines - 1) / 2).map(|next| (first + next) % machines).collect()),
            false => Self::Majority,
        }
    }
}

/// What a machine's wall clock does while the machine stands still.
#[derive(Clone, Copy, Debug)]
pub enum Stillness {
    /// It stands still too.
    Paused,
    /// It makes up for that time afterwards, and then steps by so many microseconds.
    Suspended(i64),
}

impl Scenario {
    fn machine_count(&self) -> usize {
        self.machines.iter().max().map_or(0, |last| last + 1)
    }

    fn nodes_on_any(&self, machines: impl Iterator<Item = usize>) -> Vec<usize> {
        machines.flat_map(|machine| self.nodes_on(machine)).collect()
    }
}

impl Sim {
    /// A machine's nodes share its clock, so each of these faults strikes them all.
    pub fn draw_clock_fault(&mut self, node: usize) -> What {
        let (scenario, dice) = (&self.scenario, &mut self.dice);
        let (own, count) = (scenario.nodes_on(scenario.machines[node]), scenario.machine_count());
        // Only a pause of over `TIME_ERROR_MAX` could do more harm than the model allows.
        let lasts = if dice.chance(0.3) { dice.span(2_000, 10_000) } else { dice.span(10_500, 14_000) };
        let (what, corrected) = match &scenario.clock_model {
            ClockModel::None => {
                let error = scenario.clock_error.as_micros() as i64;
                let nodes = if dice.chance(0.5) { own } else { scenario.nodes_on_any(0..count) };
                return What::SetClocks(nodes, dice.roll(-error..=error));
            }
            ClockModel::Minority(faulty) => {
                let chosen = if dice.chance(0.5) { faulty.clone() } else { vec![dice.pick(faulty)] };
                let nodes = scenario.nodes_on_any(chosen.into_iter());
                let error = dice.pick(&[-3600, -40, -12, 12, 40, 3600, 3 * 86_400]) * 1_000_000;
                match dice.roll(0..6) {
                    0 | 1 => (What::SetClocks(nodes.clone(), error), nodes),
                    2 | 3 => (What::StandStill(nodes.clone(), Stillness::Paused), nodes),
                    4 => (What::StandStill(nodes.clone(), Stillness::Suspended(error)), nodes),
                    _ => (What::StandStill(own, Stillness::Suspended(0)), Vec::new()),
                }
            }
            ClockModel::Majority if dice.chance(0.3) => {
                (What::StandStill(scenario.nodes_on_any(0..count), Stillness::Suspended(0)), Vec::new())
            }
            ClockModel::Majority => {
                let (first, most) = (dice.roll(0..count), dice.roll(count / 2 + 1..=count));
                let nodes = scenario.nodes_on_any((first..first + most).map(|machine| machine % count));
                (What::SetClocks(nodes.clone(), dice.pick(&[-DAY_MICROS, 3_600_000_000, DAY_MICROS])), nodes)
            }
        };
        let wrong_for =
            if let What::StandStill(..) = what { lasts + dice.span(500, 6_000) } else { lasts / 2 };
        self.schedule(Duration::ZERO, what, lasts);
        self.schedule(wrong_for, What::SetClocks(corrected, 0), Duration::ZERO);
        What::SetClocks(Vec::new(), 0)
    }

    /// Returns whether any clock has changed.
    pub fn set_clocks(&mut self, nodes: &[usize], skew_micros: i64) -> bool {
        let set = |node: &&usize| {
            std::mem::replace(&mut self.nodes[**node].process.skew_micros, skew_micros) != skew_micros
        };
        nodes.iter().filter(set).count() > 0
    }

    /// It does not strike a machine on which some node is down or paused, since its nodes' clocks would then differ.
    pub fn stand_still(&mut self, nodes: &[usize], stillness: Stillness, until: Moment) -> bool {
        let runs =
            |node: &usize| self.nodes[*node].core.is_some() && self.nodes[*node].process.pause.is_none();
        let has_struck = nodes.iter().all(runs);
        for &node in nodes.iter().filter(|_| has_struck) {
            self.pause(Host::Node(node), until);
            let process = &mut self.nodes[node].process;
            process.still = Some((self.now.max(process.busy_until), stillness));
        }
        has_struck
    }

    /// When the faults end, clocks that can be far off are set right, and the rest stay wrong. A pause that ends then leaves
    /// none behind.
    pub fn correct_clocks(&mut self) {
        for process in self.nodes.iter_mut().map(|node| &mut node.process) {
            if self.scenario.clock_error >= TIME_ERROR_MAX {
                process.skew_micros = 0;
            }
            process.still.iter_mut().for_each(|(_, stillness)| *stillness = Stillness::Suspended(0));
        }
    }

    /// Follows the runbook for a node that is not confirmed, if its clock does disagree with another. Clocks that disagree
    /// without stopping a node are left so, and a false doubt gets no help.
    fn correct_disputed_clock(&mut self, index: usize) {
        let skew = self.nodes[index].process.skew_micros;
        let gaps =
            self.nodes.iter().map(|node| Duration::from_micros(node.process.skew_micros.abs_diff(skew)));
        if gaps.max() > Some(CLOCKS_AGREE_WITHIN) {
            trace!(self, "the operator corrects the clock of node {index}");
            self.set_clocks(&self.scenario.nodes_on(self.scenario.machines[index]), 0);
        }
    }

    /// Every round. Within a fault model, the operator accepts the time only while every clock is right.
    pub fn look_after_clocks(&mut self) {
        self.has_left_clock_model |= self.has_faulty_jury();
        let is_right =
            |node: &crate::nodes::SimNode| node.process.skew_micros == 0 && node.process.still.is_none();
        let is_careful = self.scenario.clock_model != ClockModel::None;
        if self.scenario.clock_error.is_zero() || is_careful && !self.nodes.iter().all(is_right) {
            return;
        }
        for index in 0..self.nodes.len() {
            let node = &self.nodes[index];
            if node.process.pause.is_none()
                && node.core.as_ref().is_some_and(|core| !core.is_time_confirmed())
            {
                if self.calm_since().is_some_and(|since| self.now >= since + CORRECT_AFTER) {
                    self.correct_disputed_clock(index);
                }
                // It is given at once, so that it cannot arrive after the next step.
                let wall = self.nodes[index].process.wall(self.now);
                self.with_node(index, |core, now| {
                    core.read_clocks(now, wall);
                    core.on_message(now, OPERATOR, Message::Order { ticket: 0, order: Order::AcceptTime });
                });
            }
        }
    }

    /// A jury leaves out the machines that hold no replica, so the faulty ones may come to be half of it.
    fn has_faulty_jury(&self) -> bool {
        let ClockModel::Minority(faulty) = &self.scenario.clock_model else { return false };
        self.nodes.iter().filter_map(|node| node.core.as_ref()?.map()).any(|map| {
            let holders = map.groups().flat_map(|(_, placement)| placement.nodes());
            let jury = BTreeSet::from_iter(holders.map(|node| self.scenario.machines[node_index(node)]));
            2 * jury.iter().filter(|machine| faulty.contains(machine)).count() >= jury.len()
        })
    }

    /// The checker holds each timer to its due time by the transactions' own times. This holds those to the true time: none
    /// is far after its commit, and none is far before its call was made or its shard's last transaction.
    pub fn check_times(&self) -> Result<(), String> {
        if self.scenario.clock_model == ClockModel::None || self.has_left_clock_model {
            return Ok(());
        }
        let (made, true_time) = (self.calls_made(), |at: Moment| EPOCH + (at - Moment(0)));
        for log in &self.auditor.logs {
            let mut latest = Timestamp(0);
            for (batch, (_, committed)) in log.batches.iter().zip(&log.commit_times) {
                for story in batch.stories().flatten() {
                    let call = if let Cause::Call { id, .. } = &story.cause { made.get(id) } else { None };
                    let earliest = latest.max(call.map_or(Timestamp(0), |at| true_time(*at)));
                    let (ahead, behind) = (story.time - true_time(*committed), earliest - story.time);
                    if ahead.max(behind) > TIME_ERROR_MAX {
                        let (shard, first, cause) = (log.shard, batch.first, &story.cause);
                        return Err(format!(
                            "the batch {shard}@{first} has a time {ahead:?} ahead and {behind:?} behind for {cause:?}, so \
                             timers can fire early (C9)"
                        ));
                    }
                    latest = latest.max(story.time);
                }
            }
        }
        Ok(())
    }

    /// When each call was first sent.
    fn calls_made(&self) -> BTreeMap<CallId, Moment> {
        let mut made = BTreeMap::new();
        for transcript in self.transcripts.iter().chain(self.clients.iter().map(|client| &client.transcript))
        {
            for (at, event) in transcript.events() {
                if let Recorded::Sent(message) = event
                    && let ClientMessage::Call(call) = &*message
                {
                    let id = CallId {
                        caller: transcript.caller,
                        session: transcript.session,
                        number: call.number,
                    };
                    made.entry(id).or_insert(at);
                }
            }
        }
        made
    }
}

impl crate::sim::Process {
    /// At the end of a pause, takes the time for which it has stood still off its clocks.
    pub fn move_again(&mut self, now: Moment) {
        let Some((since, stillness)) = self.still.take() else { return };
        let span = (now - since).as_micros() as u64;
        self.origin -= span;
        self.skew_micros += match stillness {
            Stillness::Paused => -(span as i64),
            Stillness::Suspended(error) => error,
        };
    }
}

/// More than a process can stand still for in any run.
pub const STILL_MAX: Duration = millis(1_000_000);
