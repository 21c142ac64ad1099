//! `zonedb adopt`: the operator's word that a folder which has been moved or copied is its node's latest.

use anyhow::{Result, ensure};
use std::net::SocketAddr;
use std::path::PathBuf;
use zonedb_server::node::fence::Fence;

const HELP: &str = "\
A node cannot tell a folder that has been moved or copied from an old copy of it. So a shard waits if most of its
replicas are in such folders or have been lost. Adopt a folder only if its node has not run on any other since this one
was last stopped, apart from a replacement that the shard is still waiting for. To adopt an older copy can lose calls.

It holds for the folder's next start. It does not clear a replica that is damaged or was never filled, nor a folder
that another node knows to be old. To run a copy of a world, use `zonedb restore --from-folders`.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    /// The data folder of a stopped node, in the place where it will run.
    folder: PathBuf,
    /// The address at which the node will start: its --advertise, or else its --listen.
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    address: String,
    #[command(flatten)]
    word: super::word::Word,
}

pub fn run(Args { folder, address, word }: &Args) -> Result<()> {
    word.require("this folder is older than the last one on which its node took part")?;
    zonedb_storage::keep_new_files_private();
    Fence::refuse_copy(folder)?;
    let node = zonedb_storage::adopt(folder, address, zonedb_storage::Adoption::Alone)?;
    println!("{} is adopted as the latest folder of node {node}. Start it at {address}.", folder.display());
    Ok(())
}

fn address(text: &str) -> Result<String> {
    let has_port =
        |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok_and(|it| it > 0);
    ensure!(text.rsplit_once(':').is_some_and(has_port), "it needs a host and a port, as in 10.0.0.9:7500");
    let is_wildcard = text.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_unspecified());
    ensure!(!is_wildcard, "nobody can connect to that: give the node's --advertise");
    Ok(text.to_owned())
}
