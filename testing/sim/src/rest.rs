//! The phases of a run, and what it means for the cluster to have come to rest after its faults.
//!
//! At rest, every shard has taken a new write and every client has had a new call acknowledged. Nothing is
//! under way between shards, and every stream is at the end of its shards' logs. Every group has all its
//! replicas, on machines that exist, and each of them has shown the same state as the log leads to.

use crate::agenda::Event;
use crate::clients::Client;
use crate::faults::Mishap;
use crate::network::{node_id, node_index};
use crate::operator::Task;
use crate::sim::{NEVER, Phase, Sim, trace};
use crate::ticking::delay_by_clocks;
use std::time::Duration;
use zonedb_format::feed::RETENTION_SLACK;
use zonedb_format::map::{Group, Map};
use zonedb_format::operator::{Order, StallCause};
use zonedb_format::request::{Ask, Load};
use zonedb_model::Moment;

const FOUNDING_LIMIT: Duration = Duration::from_secs(20);
const HEALING_LIMIT: Duration = Duration::from_secs(28);
/// By then the operator has concluded that a destroyed machine will not come back.
const OVERRIDE_AFTER: Duration = Duration::from_secs(3);

impl Sim {
    pub fn advance_phase(&mut self) {
        match self.phase {
            Phase::Founding if self.storm_ends().is_some() => {}
            Phase::Founding if self.operator.is_idle() && self.auditor.under_way == 0 => self.begin_storm(),
            Phase::Founding if self.now - self.began > self.founding_limit() => {
                self.fail("the world was never loaded".into())
            }
            Phase::Stormy { until } if self.now >= until => self.heal(),
            Phase::Healed { since } => self.await_rest(since),
            Phase::Parting => self.watch_parting(),
            _ => {}
        }
    }

    /// `None` while no faults strike.
    pub fn storm_ends(&self) -> Option<Moment> {
        match self.phase {
            Phase::Founding => Some(Moment(0) + self.scenario.stormy_founding).filter(|&end| self.now < end),
            Phase::Stormy { until } => Some(until),
            Phase::Healed { .. } | Phase::Parting | Phase::Over => None,
        }
    }

    /// When the faults ended or will end, in a phase that waits for the world to come to rest.
    pub fn calm_since(&self) -> Option<Moment> {
        match self.phase {
            Phase::Founding => Some(self.began + self.scenario.stormy_founding),
            Phase::Healed { since } => Some(since),
            Phase::Stormy { .. } | Phase::Parting | Phase::Over => None,
        }
    }

    fn begin_storm(&mut self) {
        trace!(self, "the storm begins");
        self.phase = Phase::Stormy { until: self.now + self.scenario.stormy_for };
        for index in 0..self.scenario.clients {
            self.clients.push(Client::new(self.scenario.caller(index), &self.scenario, &mut self.dice));
            self.agenda.add(self.now, Event::Act(index));
        }
        self.agenda.add(self.now + self.dice.up_to(self.scenario.fault_gap), Event::DrawFault);
        self.agenda.add(self.now + self.dice.up_to(self.scenario.edge_fault_gap), Event::DrawEdgeFault);
        if self.scenario.is_timed {
            self.draw_outage();
        }
        self.scenario.episode.into_iter().for_each(|episode| self.stage_episode(episode));
    }

    fn founding_limit(&self) -> Duration {
        let storm = self.scenario.stormy_founding;
        if storm.is_zero() { FOUNDING_LIMIT } else { storm + HEALING_LIMIT }
    }

    fn heal(&mut self) {
        trace!(self, "the storm is over");
        self.phase = Phase::Healed { since: self.now };
        self.nodes.iter_mut().for_each(|node| node.doomed = None);
        self.correct_clocks();
        if self.scenario.has_wrong_clocks() {
            // A client reads the time from a gateway when it connects.
            for index in 0..self.clients.len() {
                self.befall(index, Mishap::Away, self.now);
            }
        }

        for shard in self.scenario.shards() {
            self.operator.add(Task::Ask(shard, Ask::Load(Load { id: self.dice.bits(), rows: Vec::new() })));
        }
    }

    fn await_rest(&mut self, since: Moment) {
        let waited = self.now - since;
        let destroyed = (0..self.nodes.len()).filter(|&index| self.is_destroyed(index));
        let without: Vec<_> = destroyed.map(node_id).collect();
        if waited >= OVERRIDE_AFTER && !without.is_empty() {
            // A machine that is destroyed while another is demoted needs the operator, even if no node has restarted.
            let mut stalls = self.nodes.iter().flat_map(|node| &node.core).flat_map(|core| core.stalls());
            let is_demoted = stalls.any(|(_, it)| matches!(it.cause, StallCause::Demoted { .. }));
            if is_demoted || !self.scenario.is_unattended {
                let node = self.dice.roll(0..self.nodes.len());
                self.order_once(
                    node,
                    if is_demoted { Order::OverrideForGood { without } } else { Order::Override { without } },
                );
            }
        }
        if self.operator.is_idle() {
            self.undrain();
            if self.is_game_paused() {
                self.publish();
            }
        }
        let unrest = self.unrest();
        self.auditor.wants_feed_snapshots |= unrest.is_ok();
        if unrest.is_ok() {
            self.first_rest.get_or_insert(self.now);
        }
        match unrest.and_then(|()| self.missing_feed_snapshot()).and_then(|()| self.timers_had_time()) {
            Ok(()) => {
                self.healing_took = self.healing_took.max(waited);
                if let Err(why) = self.check_safety() {
                    self.fail(why);
                } else if !self.begin_parting() {
                    self.phase = Phase::Over;
                }
            }
            Err(why) if waited > HEALING_LIMIT + delay_by_clocks(self, since) => {
                let besides = self.check_safety().err().map(|what| format!("\n{what}")).unwrap_or_default();
                self.fail(format!("{waited:.0?} after the last fault, {why} (L1){besides}"))
            }
            Err(why) => trace!(self, "not at rest: {why}"),
        }
    }

    /// The simulator's own checks of the logs, which need no rest. The checker judges every run, however it ends.
    fn check_safety(&self) -> Result<(), String> {
        self.auditor.pauses.check()?;
        self.check_times()?;
        self.check_arrivals()?;
        self.check_absences()?;
        self.check_appraisals()
    }

    /// The checker holds a timer to be lost a grace period after it was due. That period must not begin during a fault.
    fn timers_had_time(&self) -> Result<(), String> {
        let has_passed = self.first_rest.is_some_and(|first| self.now - first >= zonedb_checker::TIMER_GRACE);
        if has_passed { Ok(()) } else { Err("overdue timers have not yet had time to fire".into()) }
    }

    pub fn is_destroyed(&self, node: usize) -> bool {
        self.nodes[node].process.down_until == NEVER
    }

    fn unrest(&self) -> Result<(), String> {
        for (index, node) in self.nodes.iter().enumerate().filter(|(index, _)| !self.is_destroyed(*index)) {
            if node.stopping.is_some() || !node.core.as_ref().is_some_and(|core| core.is_ready()) {
                return Err(format!("Node({index}) is not ready"));
            }
        }
        let mut hosts = self.gateway_hosts().into_iter().chain(self.edge_hosts());
        if let Some(host) = hosts.find(|host| self.server(*host).stopping.is_some()) {
            return Err(format!("{host:?} is still stopping"));
        }
        self.misplaced(self.newest_map().ok_or("no node has a map")?)?;
        if !self.operator.is_idle() {
            return Err("the operator has not been answered".into());
        }
        if self.scenario.upgrades && !self.upgrade.is_finalized {
            return Err("the upgrade is not finalized".into());
        }
        self.ticks_have_finished()?;
        self.hoards_are_whole()?;
        self.rows_are_migrated()?;
        self.auditor.rooms.check()?;
        if matches!(self.phase, Phase::Healed { since } if !self.backup_has_passed(since)) {
            return Err("the backup has no moment since the faults ended".into());
        }
        if self.auditor.under_way != 0 {
            return Err(format!("{} rows and letters are under way", self.auditor.under_way));
        }
        self.clients.iter().try_for_each(|client| {
            self.client_unrest(client).map_or(Ok(()), |why| Err(format!("client {} {why}", client.caller)))
        })
    }

    fn misplaced(&self, map: &Map) -> Result<(), String> {
        for (group, placement) in map.groups() {
            if !placement.leaving.is_empty()
                || placement.nodes().any(|node| self.is_destroyed(node_index(node)))
            {
                return Err(format!("{group} is still being moved or repaired: {placement:?}"));
            }
        }
        Ok(())
    }

    fn client_unrest(&self, client: &Client) -> Option<&'static str> {
        let core = &client.core;
        // Upkeep need never end, and a stream passes it about a second late. It must pass all up to the first rest.
        let overdue = Moment(self.now.0.saturating_sub(RETENTION_SLACK.as_micros() as u64));
        let due = self.first_rest.map_or(overdue, |first| first.max(overdue));
        let reasons = [
            (core.queue_place().is_some(), "is in the queue of logins, and is never let in"),
            (!core.is_connected(), "is not connected"),
            (!client.has_probed, "has had no call acknowledged"),
            (!core.is_ready() || core.is_resuming(), "is waiting for a snapshot or a resume"),
            (!core.stalled_on().is_empty(), "is told that it is stalled"),
            (
                core.frontier()
                    .iter()
                    .any(|(shard, position)| !self.auditor.is_idle_after(shard, position, due)),
                "is behind",
            ),
        ];
        reasons.into_iter().find(|(applies, _)| *applies).map(|(_, why)| why)
    }

    fn missing_feed_snapshot(&self) -> Result<(), String> {
        for (group, placement) in self.newest_map().into_iter().flat_map(Map::groups) {
            let Group::Shard(shard) = group else { continue };
            let mut nodes = placement.nodes().map(node_index);
            if let Some(node) = nodes.find(|&node| !self.auditor.has_whole_feed_snapshot(node, shard)) {
                return Err(format!("Node({node}) does not show all of {group}"));
            }
        }
        Ok(())
    }
}
