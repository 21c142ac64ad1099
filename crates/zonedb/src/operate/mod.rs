//! The operator's verbs. Each is a thin layer of words over `zonedb_operator`.

pub mod accept_time;
pub mod adopt;
pub mod claims;
pub mod commands;
pub mod dead_letters;
pub mod drain;
pub mod finalize;
pub mod found;
pub mod lags;
pub mod load;
pub mod log;
mod log_backup;
mod log_cursor;
mod log_games;
pub mod log_json;
mod log_selection;
mod log_tables;
pub mod publish;
pub mod share;
pub mod sole_issuer;
pub mod spent;
pub mod spreadsheet;
pub mod status;
pub mod stop_waiting;
pub mod timers;
pub mod top;
mod word;

use anyhow::{Result, bail, ensure};
use std::io;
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

/// Counts printing as done if its reader has gone, as when it is piped into `head`.
pub(crate) fn unless_reader_left(printed: Result<()>) -> Result<()> {
    printed.or_else(|error| match error.downcast_ref::<io::Error>() {
        Some(cause) if cause.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        _ => Err(error),
    })
}

/// The nodes that a person means by an id, an address or a machine's name.
fn nodes_named(map: &Map, name: &str) -> Result<Vec<NodeId>> {
    let by_id = name.parse().ok().map(NodeId).filter(|node| map.nodes.contains_key(node));
    let named = map.nodes.iter().filter(|(_, member)| member.address == name || member.machine == name);
    let named = Vec::from_iter(named.map(|(node, _)| *node));
    match by_id {
        Some(node) if named.iter().any(|other| *other != node) => {
            bail!("`{name}` is both a node's id and a machine's name: name each node by its address")
        }
        Some(node) => Ok(vec![node]),
        None if named.is_empty() => {
            bail!("`{name}` is no node's id, address or machine: `zonedb status` lists them")
        }
        None => Ok(named),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_format::map::{Holds, Member, World};
    use zonedb_model::{Grid, HistoryId};

    /// Bug ops-12.
    #[test]
    fn a_name_that_is_one_nodes_id_and_anothers_machine_is_refused() {
        let member = |(id, machine)| (NodeId(id), Member::new(format!("host{id}:1"), machine, Holds::Both));
        let (grid, retention) =
            (Grid { columns: 1, rows: 1, zone_mm: 100_000 }, std::time::Duration::from_secs(60));
        let world = World { history: HistoryId(1), grid, replicas: 1, retention };
        let map = zonedb_directory::found(world, [(1, "1"), (2, "0"), (3, "2")].map(member).into()).unwrap();
        assert!(nodes_named(&map, "2").is_err_and(|why| why.to_string().contains("address")));
        for (name, id) in [("1", 1), ("0", 2), ("host2:1", 2), ("3", 3)] {
            assert_eq!(nodes_named(&map, name).unwrap(), [NodeId(id)]);
        }
    }
}
