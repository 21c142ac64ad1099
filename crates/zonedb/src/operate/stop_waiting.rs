//! `zonedb stop-waiting`: lets restarted replicas go on without nodes that are gone, or whose disks are.

use anyhow::{Result, bail};
use std::time::Duration;
use zonedb_format::operator::StallCause;
use zonedb_model::NodeId;
use zonedb_operator::Status;
use zonedb_server::access::Access;

/// A group that has no writer this long after the order waits for something else.
const WRITERS_WITHIN: Duration = Duration::from_secs(30);

const HELP: &str = "\
A replica that restarts asks the other voters before it takes part. This lets those that wait now go on without the
nodes that you name. A node that runs can be named only if `zonedb status` advises that, because its folder is empty,
moved, copied or old. A replica in such a folder goes on waiting for sound ones.

The command is your word that no other node's disk has been put back to an earlier state. If one has, from a
snapshot or a copy, the command loses the calls that only the named nodes still have, and nothing shows it.
It succeeds once every shard has a writer. Otherwise it fails, and says what can be done.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    /// The nodes that are gone, or whose disks are: ids, addresses or machines' names.
    #[arg(required = true)]
    lost: Vec<String>,
    /// Your word that the nodes have stopped, and will never start on their present folders again. A shard needs it if a demoted replica must
    /// take their place. Empty the folders before you start those nodes, or a later restore of another disk can lose calls.
    #[arg(long)]
    for_good: bool,
    #[command(flatten)]
    word: super::word::Word,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    args.word
        .require("the disk of any node that you have not named was restored from a snapshot or a copy")?;
    let operator = super::operator(&args.access)?;
    let map = operator.map().await?;
    let lost =
        args.lost.iter().map(|name| super::nodes_named(&map, name)).collect::<Result<Vec<_>>>()?.concat();
    operator.stop_waiting_for(lost.clone(), args.for_good).await?;
    let unsettled = |status: &Status| {
        lacks_writer(status).filter(|_| cannot_start(status, &lost, args.for_good).is_none())
    };
    let outcome = operator.wait_until(WRITERS_WITHIN, unsettled).await;
    super::commands::record(&operator, "stop-waiting", &format!("for {}", args.lost.join(", "))).await;
    if let Some(why) = outcome
        .map_or_else(|error| Some(error.to_string()), |status| cannot_start(&status, &lost, args.for_good))
    {
        bail!("the nodes have taken the order, but {why}");
    }
    println!("The directory and every shard have a writer.");
    Ok(())
}

/// Names a group that has no writer yet.
fn lacks_writer(status: &Status) -> Option<String> {
    let (group, _) = status.map.groups().find(|(group, _)| status.writer(*group).is_none())?;
    if status.stall(group).is_some_and(|it| it.cause.nodes_to_write_off().is_some()) {
        return Some(format!("{group} still has no writer. It {}", status.describe_stall(group)?));
    }
    let why = || format!("{group} still has no writer: `zonedb status` says whom it waits for");
    Some(status.wait_for_clock().unwrap_or_else(why))
}

/// Names a group that no order can start, and says why.
fn cannot_start(status: &Status, lost: &[NodeId], is_for_good: bool) -> Option<String> {
    status.map.groups().find_map(|(group, placement)| {
        let left = placement.nodes().filter(|node| !lost.contains(node)).count();
        let replicas = usize::from(status.map.world.replicas);
        let stays = |cause: &StallCause| match cause {
            StallCause::Demoted { .. } => !is_for_good,
            StallCause::Doubted { .. } | StallCause::DataLost => cause.nodes_to_write_off().is_none(),
            _ => false,
        };
        match status.stall(group) {
            Some(stall) if stays(&stall.cause) => {
                Some(format!("{group} goes on waiting, because it could lose calls. It {}", status.describe_stall(group)?))
            }
            _ => (left * 2 <= replicas).then(|| {
                format!(
                    "{group} goes on waiting, because only {left} of its {replicas} replicas are left. Bring back \
                     their nodes, or use `zonedb restore`"
                )
            }),
        }
    })
}
