//! `zonedb stop-waiting`: the one way to make a replica trust a disk that may be old.

use crate::access::Access;
use anyhow::{Result, bail};
use zonedb_model::operator::{ReplicaReport, Role, StallCause};

const RISK: &str = "\
A replica that restarts cannot tell whether its disk is current, so it asks every other voter before it takes part.
This lets it go on without the nodes that you name. If its disk was wiped, restored or lost synced writes, then calls
that were acknowledged may be lost, positions that clients have seen may be given other contents, and a row that was
moving may be lost or doubled. If the lost nodes can be started again with their disks, do that instead.";

#[derive(clap::Args)]
#[command(after_help = RISK)]
pub struct Args {
    /// The nodes that are gone for good, or whose former folders are: ids, addresses or machines' names.
    #[arg(required = true)]
    lost: Vec<String>,
    /// Do it. Without this, it only says what is waiting.
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = super::operator(&args.access)?;
    let status = operator.status().await?;
    let lost = args
        .lost
        .iter()
        .map(|name| super::nodes_named(&status.map, name))
        .collect::<Result<Vec<_>>>()?
        .concat();
    if !args.accept_data_loss {
        let waiting = status.map.groups().filter(|(group, placement)| {
            let waits = |replica: &ReplicaReport| {
                let cause = replica.stall.as_ref().map(|stall| &stall.cause);
                replica.role == Role::Starting || matches!(cause, Some(StallCause::Replaced { .. }))
            };
            placement.nodes().any(|node| lost.contains(&node))
                && status.replicas(*group).iter().any(|(_, replica)| waits(replica))
        });
        let (waiting, stopped) = waiting.fold((0, 0), |(waiting, stopped), (group, _)| {
            (waiting + 1, stopped + usize::from(status.writer(group).is_none()))
        });
        bail!(
            "nothing was done. {waiting} groups wait for those nodes, and {stopped} of them have no writer.\n\n{RISK}\n\n\
             To go ahead, add --accept-data-loss."
        );
    }
    let groups = operator.stop_waiting_for(lost).await?;
    super::commands::record(&operator, "stop-waiting", &format!("for {}", args.lost.join(", "))).await;
    println!(
        "{} groups have stopped waiting. Erase the folders that you have given up before they ever start again.",
        groups.len()
    );
    Ok(())
}
