//! `--focus upgrade`: servers go to the next release and back under faults, while the operator keeps trying to finalize.
//!
//! Each process plays its own release whenever it runs, so an old one cannot decode the new record or message. The simulated
//! network has no handshake. In its place, an old process stops at the first message that reaches it after the finalizing.

use crate::agenda::{Event, Host};
use crate::dice::millis;
use crate::network::node_index;
use crate::sim::{Phase, Sim, trace};
use zonedb_format::Message;
use zonedb_format::operator::{DirectoryOrder, Order};
use zonedb_format::rehearsal::{NEXT, VERSION, play_in_thread};
use zonedb_format::versions::Release;
use zonedb_model::{FastSet, GatewayId, codec};

#[derive(Default)]
pub struct Upgrade {
    /// The hosts that will run the next release from their next start on.
    installed: FastSet<Host>,
    /// Those that run it now, and those that ever have.
    running: FastSet<Host>,
    have_run: FastSet<Host>,
    pub is_finalized: bool,
}

impl Sim {
    pub fn release_of(&self, host: Host) -> Release {
        if self.upgrade.running.contains(&host) { NEXT } else { Release::BUILT }
    }

    /// Handles an event as the release of the process that it is for. The simulator's own tools are of the next release.
    pub fn as_release_of(&mut self, host: Option<Host>, work: impl FnOnce(&mut Self)) {
        self.as_release(host.map_or(NEXT, |host| self.release_of(host)), work);
    }

    pub fn as_release(&mut self, release: Release, work: impl FnOnce(&mut Self)) {
        if !self.scenario.upgrades {
            return work(self);
        }
        let former = play_in_thread(Some(release));
        work(self);
        play_in_thread(former);
    }

    /// A process is starting on this host.
    pub fn choose_release(&mut self, host: Host) {
        let Upgrade { installed, running, have_run, .. } = &mut self.upgrade;
        if installed.contains(&host) {
            running.insert(host);
            have_run.insert(host);
        } else {
            running.remove(&host);
        }
    }

    /// Returns whether the event is a message that its receiver is too old to be sent.
    pub fn shuts_out(&mut self, event: &Event) -> bool {
        let Event::Deliver { to, message, .. } = event else { return false };
        if !self.scenario.upgrades || !self.runs_old_release(*to) {
            return false;
        }
        if self.upgrade.is_finalized {
            trace!(self, "{to:?} stops, because it is too old");
            self.upgrade.installed.insert(*to);
            match *to {
                Host::Node(index) => self.stop_node(index, self.now + millis(100)),
                host => self.stop_server(host, self.now + millis(100), false),
            }
        } else if codec::decode::<Message>(&codec::encode(message)).is_err() {
            self.fail(format!("{to:?} runs the old release, and cannot read {message:?}"));
        }
        self.upgrade.is_finalized
    }

    fn runs_old_release(&self, host: Host) -> bool {
        !self.upgrade.running.contains(&host)
            && match host {
                Host::Node(index) => self.nodes[index].core.is_some(),
                Host::Gateway(_) | Host::Edge(_) => self.server(host).is_running(),
                Host::Operator => false,
            }
    }

    /// Once a round.
    pub fn look_after_upgrade(&mut self) {
        if !self.scenario.upgrades || self.phase == Phase::Founding {
            return;
        }
        let is_stormy = self.storm_ends().is_some();
        let goes_back = is_stormy && self.dice.chance(0.15);
        let is_due = |host: &Host| {
            if goes_back { self.upgrade.running.contains(host) } else { self.runs_old_release(*host) }
        };
        let hosts = Vec::from_iter([self.servers(), self.edge_hosts()].concat().into_iter().filter(is_due));
        if self.dice.chance(0.3)
            && let Some(host) = self.dice.pick_any(hosts)
        {
            trace!(self, "{host:?} is restarted with the {} release", if goes_back { "old" } else { "next" });
            if goes_back {
                self.upgrade.installed.remove(&host)
            } else {
                self.upgrade.installed.insert(host)
            };
            self.restart(host, self.now + millis(100));
        }
        if !self.upgrade.is_finalized {
            let order = Order::Directory(DirectoryOrder::Finalize(VERSION));
            (0..self.nodes.len()).for_each(|node| self.order_once(node, order.clone()));
        }
    }

    /// After a node's turn. A server may go back while its last report is still believed, but none that is in use may be overlooked.
    pub fn check_finalizing(&mut self, index: usize) {
        let map = self.nodes[index].core.as_ref().and_then(|core| core.map());
        let Some(map) = map.filter(|map| map.cluster_version == VERSION && !self.upgrade.is_finalized) else {
            return;
        };
        let holders = map.groups().flat_map(|(_, it)| it.nodes()).map(|node| Host::Node(node_index(node)));
        let serves = |host: &Host| {
            let server = self.server(*host);
            server.is_running()
                && server.stopping.is_none()
                && map.gateways.contains_key(&GatewayId(server.id))
        };
        let overlooked = holders
            .chain(self.gateway_hosts().into_iter().filter(serves))
            .find(|host| !self.upgrade.have_run.contains(host));
        trace!(self, "the upgrade is finalized");
        self.upgrade.is_finalized = true;
        if let Some(host) = overlooked {
            self.fail(format!("the upgrade was finalized, though {host:?} has never run the next release"));
        }
    }
}
