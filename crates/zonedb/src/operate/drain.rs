//! `zonedb drain`: empties nodes, so that they can be taken away.

use anyhow::Result;
use indicatif::ProgressBar;
use zonedb_server::access::Access;

#[derive(clap::Args)]
pub struct Args {
    /// A node's id or address, or a machine's name for all of its nodes.
    node: String,
    /// Put it back in use instead.
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = super::reach(&args.access).await?;
    let nodes = super::nodes_named(&*operator.latest_map().await?, &args.node)?;
    // All are marked first, or one's replicas would move to the next.
    if !args.undo {
        operator.start_draining(&nodes).await?;
    }
    for node in nodes {
        if args.undo {
            operator.set_draining(node, false).await?;
            println!("Node {node} is in use again, and will be given its share.");
            continue;
        }
        eprintln!("Draining node {node}. That goes on if you interrupt this, until `zonedb drain --undo`.");
        let spinner = ProgressBar::new_spinner();
        let mut said = None;
        let progress = |left, obstacle: Option<String>| {
            spinner.set_message(format!("{left} replicas to go"));
            if let Some(why) = obstacle.filter(|why| said.as_ref() != Some(why)) {
                spinner.suspend(|| eprintln!("The drain is waiting: {why}."));
                said = Some(why);
            }
        };
        operator.wait_until_drained(node, progress).await?;
        spinner.finish_and_clear();
        println!("Node {node} is empty, and may be stopped for good.");
    }
    Ok(())
}
