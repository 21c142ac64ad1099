//! The list of hosts: which machines a run has, and what each of them runs.

use crate::cluster::{Host, PORTS_PER_SERVER, Topology};
use crate::plan::Plan;
use crate::trade::Trade;
use crate::workload::Options;
use anyhow::{Context, Result, bail, ensure};

/// One line of the list.
#[derive(Clone, Debug, PartialEq)]
pub struct Machine {
    /// A host name or an IPv4 address, at which every other machine reaches it.
    pub name: String,
    /// Which kind of server it runs, on how many cores.
    pub servers: Option<(Trade, usize)>,
    pub has_bots: bool,
    /// Further flags for each of its servers.
    pub flags: Vec<String>,
}

impl Machine {
    fn parse(line: &str) -> Result<Self> {
        let mut words = line.split_whitespace().map(str::to_owned);
        let (name, kind) = words.next().zip(words.next()).context("write HOST KIND [CORES] [FLAGS]")?;
        let (trade, has_bots) = match kind.as_str() {
            "nodes" => (Some(Trade::Node), false),
            "gateways" => (Some(Trade::Gateway), false),
            "edges" => (Some(Trade::Edge), false),
            "edges+bots" => (Some(Trade::Edge), true),
            "bots" => (None, true),
            _ => bail!("`{kind}` is none of nodes, gateways, edges, edges+bots and bots"),
        };
        let servers = trade.map(|trade| {
            let cores = words.next().and_then(|cores| cores.parse().ok()).filter(|cores| *cores > 0);
            anyhow::Ok((trade, cores.context("say how many cores its servers get")?))
        });
        let (servers, flags): (_, Vec<_>) = (servers.transpose()?, words.collect());
        ensure!(servers.is_some() || flags.is_empty(), "a machine of bots takes no cores and no flags");
        Ok(Self { name, servers, has_bots, flags })
    }

    /// As the list writes it.
    pub fn kind(&self) -> String {
        let servers = self.servers.map(|(trade, _)| format!("{}s", trade.name()));
        servers.into_iter().chain(self.has_bots.then(|| "bots".to_owned())).collect::<Vec<_>>().join("+")
    }
}

/// All the machines of a run. Those with bots are its parts, in order, and the first of them coordinates it.
#[derive(Clone, Debug)]
pub struct Hosts {
    pub machines: Vec<Machine>,
    /// Each machine's bench listens here, and its servers on the ports that follow.
    port: u16,
}

impl Hosts {
    pub fn parse(text: &str, port: u16) -> Result<Self> {
        let mut machines = Vec::<Machine>::new();
        for (number, line) in (1..).zip(text.lines()) {
            let line = line.split('#').next().unwrap_or_default().trim();
            if !line.is_empty() {
                let machine = Machine::parse(line).with_context(|| format!("in line {number}"))?;
                ensure!(
                    machines.iter().all(|it| it.name != machine.name),
                    "{} is listed twice",
                    machine.name
                );
                machines.push(machine);
            }
        }
        ensure!(machines.iter().any(|machine| machine.has_bots), "no machine has bots");
        Ok(Self { machines, port })
    }

    pub fn index_of(&self, name: &str) -> Result<usize> {
        let index = self.machines.iter().position(|machine| machine.name == name);
        index.with_context(|| format!("{name} is not in the list of hosts"))
    }

    /// The indexes of the machines with bots.
    pub fn parts(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|index| self.machines[*index].has_bots).collect()
    }

    pub fn coordinator(&self) -> usize {
        self.parts()[0]
    }

    /// Where a machine's bench listens.
    pub fn address(&self, index: usize) -> (String, u16) {
        (self.machines[index].name.clone(), self.port)
    }

    /// Makes the workload's counts of cores those of this list.
    pub fn override_cores(&self, options: &mut Options) -> Result<()> {
        let Options { machines, gateways, edges, host_cores, .. } = options;
        ensure!(
            [*machines, *gateways, *edges, *host_cores] == [None; 4],
            "the list of hosts says how many cores there are, so no option may"
        );
        let cores =
            |trade| self.servers().filter(move |host| host.trade == trade).map(|host| host.cores as u32);
        let [of_nodes, of_gateways, of_edges] =
            [Trade::Node, Trade::Gateway, Trade::Edge].map(|trade| cores(trade).sum::<u32>());
        (*machines, *gateways) = (Some(of_nodes + of_gateways + of_edges), Some(of_gateways + of_edges));
        (*edges, *host_cores) = (Some(of_edges), cores(Trade::Node).min());
        Ok(())
    }

    pub fn topology(&self, plan: &Plan) -> Result<Topology> {
        let topology = Topology::new(plan, &self.servers().collect::<Vec<_>>(), |host, index| {
            let port = usize::from(self.port) + (index + 1) * usize::from(PORTS_PER_SERVER);
            ensure!(port < usize::from(u16::MAX), "--port leaves too few ports above it");
            Ok((host.name.clone(), port as u16))
        })?;
        let has_bots_beside_edges = self.machines.iter().any(|it| it.has_bots && it.servers.is_some());
        Ok(Topology { has_bots_beside_edges, ..topology })
    }

    fn servers(&self) -> impl Iterator<Item = Host> {
        self.machines.iter().filter_map(|machine| {
            machine.servers.map(|(trade, cores)| Host { name: machine.name.clone(), trade, cores })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_list_gives_the_cores_and_the_parts() {
        let list = "# four kinds\na nodes 6 --shortest-round=2\n\nb gateways 4\nc edges+bots 3 # and\nd bots";
        let (hosts, mut options) = (Hosts::parse(list, 7400).unwrap(), Options::default());
        hosts.override_cores(&mut options).unwrap();
        assert_eq!((options.machines, options.gateways, options.edges), (Some(13), Some(7), Some(3)));
        assert_eq!((hosts.parts(), hosts.machines[2].kind()), (vec![2, 3], "edges+bots".to_owned()));
        assert_eq!(hosts.machines[0].flags, ["--shortest-round=2"]);
    }

    #[test]
    fn a_mistake_is_an_error_that_names_it() {
        for (list, named) in [
            ("a nodes\nb bots", "how many cores"),
            ("a node 2\nb bots", "`node`"),
            ("a bots\na bots", "twice"),
            ("a bots 4", "no cores"),
            ("a nodes 2", "no machine has bots"),
        ] {
            let error = format!("{:#}", Hosts::parse(list, 7400).unwrap_err());
            assert!(error.contains(named), "{error}");
        }
    }
}
