//! `zonedb stop-waiting`: lets restarted replicas go on without nodes that are gone.

use crate::access::Access;
use anyhow::{Result, bail};
use zonedb_model::operator::StallCause;

const HELP: &str = "\
A replica that restarts asks every other voter before it takes part. This lets it go on without the nodes that you
name, until they are heard again. It loses no calls: a replica whose own folder is empty, moved, copied or old goes on
waiting, and the command then fails and says what can be done.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    /// The nodes that are gone for good: ids, addresses or machines' names.
    #[arg(required = true)]
    lost: Vec<String>,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = super::operator(&args.access)?;
    let map = operator.map().await?;
    let lost =
        args.lost.iter().map(|name| super::nodes_named(&map, name)).collect::<Result<Vec<_>>>()?.concat();
    let groups = operator.stop_waiting_for(lost.clone()).await?;
    let status = operator.status().await?;
    let doubted = Vec::from_iter(status.map.groups().filter_map(|(group, placement)| {
        let stall = status.stall(group).filter(|stall| matches!(stall.cause, StallCause::Doubted { .. }))?;
        placement.nodes().any(|node| lost.contains(&node)).then_some((group, stall))
    }));
    if doubted.iter().all(|(group, _)| *group != zonedb_model::map::Group::Directory) {
        super::commands::record(&operator, "stop-waiting", &format!("for {}", args.lost.join(", "))).await;
    }
    if let Some((group, stall)) = doubted.first() {
        bail!(
            "{} groups go on waiting, because they could lose calls. The first, {group}, {stall}",
            doubted.len()
        );
    }
    println!("{} groups have stopped waiting.", groups.len());
    Ok(())
}
