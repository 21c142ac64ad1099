//! `zonedb finalize`: ends an upgrade, by letting the servers write what only the new release can read.

use anyhow::{Context, Result};
use zonedb_format::versions::Release;
use zonedb_server::access::Access;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let (operator, release) = (super::reach(&args.access).await?, Release::running());
    let (old, new) = (operator.latest_map().await?.cluster_version, release.newest);
    if old == new {
        println!(
            "The cluster is at version {new} already. This command is of {release}, which has no later one."
        );
        return Ok(());
    }
    operator.finalize(new).await.with_context(|| format!("cannot finalize cluster version {new}"))?;
    println!(
        "The cluster has gone from version {old} to {new}. No server can go back to a release without it."
    );
    Ok(())
}
