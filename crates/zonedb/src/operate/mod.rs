//! The operator's verbs. Each is a thin layer of words over `zonedb_operator`.

pub mod accept_time;
pub mod adopt;
pub mod claims;
pub mod commands;
pub mod dead_letters;
pub mod drain;
pub mod finalize;
pub mod found;
pub mod load;
pub mod log;
mod log_json;
pub mod publish;
pub mod share;
pub mod spreadsheet;
pub mod status;
pub mod stop_waiting;

use anyhow::{Result, bail, ensure};
use std::time::Duration;
use tokio::time::timeout;
use zonedb_format::Peer;
use zonedb_format::map::Map;
use zonedb_model::NodeId;
use zonedb_operator::Operator;
use zonedb_server::access::Access;
use zonedb_server::monitor::Monitor;
use zonedb_server::secrets::Uses;

const SAY_AFTER: Duration = Duration::from_secs(1);

pub(crate) fn operator(access: &Access) -> Result<Operator> {
    ensure!(
        !access.join.is_empty(),
        "say where the cluster is: give --join HOST:PORT with a node's address, or --config FILE, or run this in the \
         folder where `zonedb dev` runs"
    );
    Ok(Operator::with_config(access.net_config(Peer::Operator(zonedb_net::random()))))
}

/// An operator that has found the cluster. It says so if that is taking a while.
pub(crate) async fn reach(access: &Access) -> Result<Operator> {
    let operator = operator(access)?;
    // A command may run for longer than a rotation takes.
    access.secrets_file.follow(Monitor::default(), Uses::ClusterSecrets, |_| Ok(()))?;
    let mut search = Box::pin(operator.map());
    match timeout(SAY_AFTER, &mut search).await {
        Ok(found) => found?,
        Err(_) => {
            eprintln!("No cluster has answered at {} yet. Still trying...", access.join.join(", "));
            (&mut search).await?
        }
    };
    drop(search);
    Ok(operator)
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
