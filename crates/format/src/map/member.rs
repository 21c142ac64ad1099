//! A node as the map lists it, and which nodes count as one machine.

use super::Holds;
use std::collections::BTreeMap;
use zonedb_model::NodeId;

#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub address: String,
    /// Nodes that fail together have the same. For a member with a `host`, [`name_machines`] sets it.
    pub machine: String,
    /// Where the node runs, unless the operator has named its machine.
    pub host: Option<Box<Host>>,
    pub holds: Holds,
    /// An operator has asked for it to be emptied. It stays on the map, so that its id is never used again.
    pub draining: bool,
}

/// What a node finds out about its machine by itself.
#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    /// It outlasts a reboot, but each container has its own.
    pub name: String,
    /// The kernel's boot id, which all of a machine's containers share until the next reboot.
    pub kernel: String,
}

impl Member {
    pub fn new(address: impl Into<String>, machine: impl Into<String>, holds: Holds) -> Self {
        Self { address: address.into(), machine: machine.into(), host: None, holds, draining: false }
    }

    /// The name that the node itself gives its machine.
    pub fn own_name(&self) -> &str {
        self.host.as_ref().map_or(&self.machine, |host| &host.name)
    }

    /// Whether this entry of a map has all that a node says of itself in `own`.
    pub fn lists(&self, own: &Self) -> bool {
        (&self.address, self.own_name(), &self.host, self.holds)
            == (&own.address, own.own_name(), &own.host, own.holds)
    }
}

/// Gives the nodes that share a kernel one machine, named after the first of their hosts in alphabetical order.
pub fn name_machines(nodes: &mut BTreeMap<NodeId, Member>) {
    let mut names = BTreeMap::new();
    for Host { name, kernel } in nodes.values().filter_map(|member| member.host.as_deref()) {
        let first = names.entry(kernel.clone()).or_insert_with(|| name.clone());
        if *name < *first {
            first.clone_from(name);
        }
    }
    for member in nodes.values_mut() {
        if let Some(host) = &member.host {
            member.machine.clone_from(&names[&host.kernel]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_model::codec;

    fn on(name: &str, kernel: &str) -> Member {
        Member {
            host: Some(Host { name: name.into(), kernel: kernel.into() }.into()),
            ..Member::new("", name, Holds::Both)
        }
    }

    fn machines(nodes: &mut BTreeMap<NodeId, Member>) -> Vec<String> {
        name_machines(nodes);
        nodes.values().map(|member| member.machine.clone()).collect()
    }

    #[test]
    fn containers_are_one_machine_for_as_long_as_they_share_a_kernel() {
        let members =
            [on("c", "1"), on("a", "1"), on("b", "1"), on("d", "2"), Member::new("", "given", Holds::Both)];
        let mut nodes = (1..).map(NodeId).zip(members).collect();
        assert_eq!(machines(&mut nodes), ["a", "a", "a", "d", "given"]);
        assert!(nodes[&NodeId(1)].lists(&on("c", "1")) && !nodes[&NodeId(1)].lists(&on("c", "3")));
        nodes = codec::decode(&codec::encode(&nodes)).unwrap();
        nodes.insert(NodeId(2), on("a", "3"));
        assert_eq!(machines(&mut nodes), ["b", "a", "b", "d", "given"]);
    }

    #[test]
    fn a_hosts_nodes_stay_one_machine_while_they_come_back_from_a_reboot() {
        let mut nodes = (1..).map(NodeId).zip([on("a", "before"), on("a", "after")]).collect();
        assert_eq!(machines(&mut nodes), ["a", "a"]);
    }

    #[test]
    fn a_member_without_a_host_is_stored_as_ever() {
        let old = codec::encode(&("node:1", "rack", Holds::Shards, false));
        assert_eq!(codec::decode(&old), Ok(Member::new("node:1", "rack", Holds::Shards)));
    }
}
