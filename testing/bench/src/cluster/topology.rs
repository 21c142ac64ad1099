//! Which server processes a cluster has, on which hosts, and with how many cores each.

use crate::plan::Plan;
use crate::trade::Trade;
use std::ops::Range;

/// A process may be limited to 20,000 open files, and a server turns away clients beyond 19,000.
/// Clients are dealt at random, so the plan stays a little below that.
const CONNECTIONS_PER_PROCESS: usize = 18_000;
/// Each server listens on its port and on the next.
pub const PORTS_PER_SERVER: u16 = 2;

/// Cores that fail together, and that all run servers of one kind.
#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    pub name: String,
    pub trade: Trade,
    pub cores: usize,
}

/// One server process.
#[derive(Clone, Debug, PartialEq)]
pub struct Instance {
    /// Such as `node3`. It names the process in reports, and its files.
    pub name: String,
    /// From 1, among the processes of its kind.
    pub number: usize,
    pub trade: Trade,
    pub host: String,
    /// Which of its host's cores it runs on. It has a thread for each.
    pub cores: Range<usize>,
    /// The name or IP address at which others reach it.
    pub hostname: String,
    pub port: u16,
    pub takes_clients: bool,
    /// Whether its clients use TLS.
    pub secure: bool,
}

impl Instance {
    /// As on the cluster's map: a node's `HOST:PORT`, or the URL of a gateway or an edge.
    pub fn address(&self) -> String {
        let scheme = match self.trade {
            Trade::Node => "",
            _ if self.secure => "wss://",
            _ => "ws://",
        };
        format!("{scheme}{}:{}", self.hostname, self.port)
    }

    /// Where it serves `/metrics`, and whether it does so with TLS.
    pub fn metrics_address(&self) -> (String, bool) {
        match self.trade {
            Trade::Gateway => (format!("{}:{}", self.hostname, self.port), self.secure),
            _ => (self.second_address(), false),
        }
    }

    /// Where a node or an edge serves its metrics, and where a gateway listens for edges.
    pub fn second_address(&self) -> String {
        format!("{}:{}", self.hostname, self.port + 1)
    }
}

/// Every server process of a cluster.
#[derive(Clone, Debug, Default)]
pub struct Topology {
    pub instances: Vec<Instance>,
    /// Some bots run on their edge's machine, and must stay with that edge.
    pub has_bots_beside_edges: bool,
}

impl Topology {
    /// The hosts that a workload's `[cluster]` asks for: those of nodes, then of gateways, then of edges.
    pub fn hosts_of(plan: &Plan) -> Vec<Host> {
        let cluster = &plan.workload.cluster;
        let kinds = [
            (Trade::Node, cluster.machines - cluster.gateways),
            (Trade::Gateway, cluster.gateways - cluster.edges),
            (Trade::Edge, cluster.edges),
        ];
        let hosts = kinds.into_iter().flat_map(|(trade, cores)| {
            (0..cores.div_ceil(cluster.host_cores)).map(move |index| Host {
                name: format!("{}-host{}", trade.name(), index + 1),
                trade,
                cores: cluster.host_cores.min(cores - index * cluster.host_cores) as usize,
            })
        });
        hosts.collect()
    }

    /// Divides each host into processes. `place` gives the hostname and port of a host's n-th process.
    pub fn new<E>(
        plan: &Plan,
        hosts: &[Host],
        mut place: impl FnMut(&Host, usize) -> Result<(String, u16), E>,
    ) -> Result<Self, E> {
        let front = if hosts.iter().any(|it| it.trade == Trade::Edge) { Trade::Edge } else { Trade::Gateway };
        // The others must have room for the clients of a host that fails.
        let survivors = hosts.iter().filter(|host| host.trade == front).count().saturating_sub(1).max(1);
        let needed = (plan.bot_count() as usize).div_ceil(survivors * CONNECTIONS_PER_PROCESS).max(1);
        let mut instances = Vec::<Instance>::new();
        for host in hosts {
            let takes_clients = host.trade == front;
            let processes = match host.trade {
                Trade::Node => host.cores,
                // Each address gets the same share of the clients, so each process gets the same cores.
                _ if takes_clients => {
                    (needed..host.cores).find(|count| host.cores % count == 0).unwrap_or(host.cores)
                }
                _ => 1,
            };
            let threads = host.cores / processes;
            for index in 0..processes {
                let number = 1 + instances.iter().filter(|other| other.trade == host.trade).count();
                let (hostname, port) = place(host, index)?;
                instances.push(Instance {
                    name: format!("{}{number}", host.trade.name()),
                    number,
                    trade: host.trade,
                    host: host.name.clone(),
                    cores: index * threads..(index + 1) * threads,
                    hostname,
                    port,
                    takes_clients,
                    secure: takes_clients && plan.workload.cluster.tls,
                });
            }
        }
        Ok(Self { instances, has_bots_beside_edges: false })
    }

    pub fn of(&self, trade: Trade) -> impl Iterator<Item = &Instance> {
        self.instances.iter().filter(move |instance| instance.trade == trade)
    }

    pub fn on_host(&self, host: &str) -> impl Iterator<Item = &Instance> {
        self.instances.iter().filter(move |instance| instance.host == host)
    }

    /// The process with this address, as the cluster's map writes it.
    pub fn at(&self, address: &str) -> Option<&Instance> {
        self.instances.iter().find(|instance| instance.address() == address)
    }

    /// The processes of the host with this name, or the one with this address.
    pub fn named(&self, name: &str) -> impl Iterator<Item = &Instance> {
        self.on_host(name).chain(self.at(name))
    }

    /// The processes that clients connect to: the edges, or the gateways if there are no edges.
    pub fn front(&self) -> impl Iterator<Item = &Instance> {
        self.instances.iter().filter(|instance| instance.takes_clients)
    }

    pub fn has_edges(&self) -> bool {
        self.of(Trade::Edge).next().is_some()
    }

    pub fn node_addresses(&self) -> Vec<String> {
        self.of(Trade::Node).map(Instance::address).collect()
    }

    /// How many gateways the cluster's map will have. Each thread counts as one.
    pub fn gateway_threads(&self) -> usize {
        self.of(Trade::Gateway).map(|gateway| gateway.cores.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{Options, Source};

    /// Each process as `name host cores`, with its scheme if it takes clients.
    fn processes(text: &str, options: Options) -> Vec<String> {
        let plan = Plan::new(Source { text: text.to_owned(), options }).unwrap();
        let place = |_: &Host, _| Ok::<_, ()>(("h".to_owned(), 1));
        let topology = Topology::new(&plan, &Topology::hosts_of(&plan), place).unwrap();
        let describe = |it: &Instance| {
            let url = if it.takes_clients { it.address() } else { String::new() };
            format!("{} {} {:?} {url}", it.name, it.host, it.cores).trim().to_owned()
        };
        topology.instances.iter().map(describe).collect()
    }

    #[test]
    fn cores_are_grouped_into_hosts_and_the_last_has_the_rest() {
        let (machines, gateways, edges, host_cores) = (Some(10), Some(5), Some(2), Some(2));
        let options = Options { machines, gateways, edges, host_cores, tls: true, ..Options::default() };
        assert_eq!(
            processes(include_str!("../../../../workloads/smoke.toml"), options),
            [
                "node1 node-host1 0..1",
                "node2 node-host1 1..2",
                "node3 node-host2 0..1",
                "node4 node-host2 1..2",
                "node5 node-host3 0..1",
                "gateway1 gateway-host1 0..2",
                "gateway2 gateway-host2 0..1",
                "edge1 edge-host1 0..2 wss://h:1",
            ]
        );
    }

    #[test]
    fn an_edge_is_split_when_one_process_could_not_hold_its_clients() {
        let (machines, gateways, edges, host_cores) = (Some(28), Some(10), Some(6), Some(6));
        let options = Options { machines, gateways, edges, host_cores, ..Options::default() };
        assert_eq!(
            processes(include_str!("../../../../workloads/world.toml"), options)[19..],
            ["edge1 edge-host1 0..3 ws://h:1", "edge2 edge-host1 3..6 ws://h:1"]
        );
    }
}
