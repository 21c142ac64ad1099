//! The operator's verbs. Each is a thin layer of words over `zonedb_operator`.

pub mod drain;
pub mod found;
pub mod load;
pub mod log;
mod log_json;
pub mod publish;
pub mod status;
pub mod stop_waiting;

use crate::access::Access;
use anyhow::{Result, bail, ensure};
use zonedb_model::map::Map;
use zonedb_model::{NodeId, Peer};
use zonedb_operator::Operator;

fn operator(access: &Access) -> Result<Operator> {
    ensure!(
        !access.join.is_empty(),
        "say where the cluster is: give --join HOST:PORT with a node's address, or --config FILE, or run this in the \
         folder where `zonedb dev` runs"
    );
    Ok(Operator::with_config(access.net_config(Peer::Operator(zonedb_net::random()))))
}

/// The nodes that a person means by an id, an address or a machine's name.
fn nodes_named(map: &Map, name: &str) -> Result<Vec<NodeId>> {
    if let Some(node) = name.parse().ok().map(NodeId).filter(|node| map.nodes.contains_key(node)) {
        return Ok(vec![node]);
    }
    let named = map.nodes.iter().filter(|(_, member)| member.address == name || member.machine == name);
    match named.map(|(node, _)| *node).collect::<Vec<_>>() {
        none if none.is_empty() => {
            bail!("`{name}` is no node's id, address or machine: `zonedb status` lists them")
        }
        nodes => Ok(nodes),
    }
}
