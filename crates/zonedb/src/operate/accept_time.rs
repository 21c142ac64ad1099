//! `zonedb accept-time`: lets a world go on by a time to which most of its clocks have stepped.

use anyhow::{Result, ensure};
use std::time::Duration;
use tokio::time::{Instant, sleep};
use zonedb_backup::show_time;
use zonedb_server::access::Access;

/// Nodes that have only just started or woken are given this long to hear each other's clocks.
const SETTLED_WITHIN: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(200);

const RISK: &str = "\
A world stops when most of its clocks step, when all its machines are suspended, and when it starts after over a day, since
it cannot tell whether that time has really passed. Check first that the time which `zonedb status` shows is right. If it is
ahead, timers fire early, and once the clocks are corrected, ticks wait and new players may be refused until that time comes.";

#[derive(clap::Args)]
#[command(after_help = RISK)]
pub struct Args {
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    let operator = super::reach(&args.access).await?;
    let (started, mut accepted) = (Instant::now(), None);
    let doubts = loop {
        let acceptance = operator.accept_time().await?;
        accepted = accepted.or(acceptance.accepted.into_values().max());
        if acceptance.doubts.is_empty() || started.elapsed() >= SETTLED_WITHIN {
            break acceptance.doubts;
        }
        sleep(ASK_EVERY).await;
    };
    match accepted.map(show_time) {
        Some(time) => {
            println!("The nodes go on from {time}.");
            super::commands::record(&operator, "accept-time", &time).await;
        }
        None => println!("No node was waiting for its time to be accepted."),
    }
    let reasons = Vec::from_iter(doubts.iter().map(|(node, doubt)| format!("node {node} {doubt}")));
    ensure!(reasons.is_empty(), "{}", reasons.join("\n"));
    Ok(())
}
