//! Runs the checks of `zonedb status --check` for Prometheus, so that the alerts and that command cannot disagree.
//!
//! Only the nodes that hold the directory do it, and only while their metrics are being read.

use crate::access::Access;
use crate::monitor::Monitor;
use anyhow::Result;
use std::time::Duration;
use zonedb_format::Peer;
use zonedb_model::NodeId;
use zonedb_net::Config;
use zonedb_operator::{Check, Operator, Status};

const CHECK_EVERY: Duration = Duration::from_secs(5);
/// Prometheus itself forgets a series that is read more rarely.
const READ_WITHIN: Duration = Duration::from_secs(300);

/// It has a thread of its own, so that judging a large world never holds up the node's loop.
pub fn start(node: NodeId, address: &str, access: &Access, monitor: Monitor) -> Result<()> {
    let mut config = access.net_config(Peer::Operator(zonedb_net::random()));
    config.seeds.insert(0, address.to_owned());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    publish(&monitor, Some(Vec::new()));
    let thread = std::thread::Builder::new().name("checks".into());
    thread.spawn(move || runtime.block_on(keep_checking(node, config, monitor)))?;
    Ok(())
}

async fn keep_checking(node: NodeId, config: Config, monitor: Monitor) {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let mut operator = None;
        while monitor.was_read_within(READ_WITHIN) {
            let operator = operator.get_or_insert_with(|| Operator::with_config(config.clone()));
            let unanswered = |_| Some(vec![(Check::UNANSWERED, true)]);
            publish(&monitor, check(node, operator).await.unwrap_or_else(unanswered));
            tokio::time::sleep(CHECK_EVERY).await;
        }
        publish(&monitor, Some(Vec::new()));
    }
}

/// Says of each check whether it fails. `None` says that other nodes do this.
async fn check(node: NodeId, operator: &Operator) -> Result<Option<Vec<(Check, bool)>>> {
    if operator.map().await?.directory.nodes().all(|holder| holder != node) {
        return Ok(None);
    }
    let status = Status::past_handovers(operator).await?;
    Ok(Some(Check::ALL.map(|check| (check, check.finding(&status).is_some())).into()))
}

fn publish(monitor: &Monitor, verdicts: Option<Vec<(Check, bool)>>) {
    let help = "1 if this node runs the checks of `zonedb status --check`, or is about to find out whether it should";
    monitor.gauge("checks_cluster", help, u8::from(verdicts.is_some()).into());
    let series = verdicts.into_iter().flatten();
    let series = series.map(|(check, fails)| ([check.name.to_owned()], u8::from(fails).into()));
    monitor.labelled_gauges(
        "check_failing",
        "1 while `zonedb status --check` fails for this reason",
        ["check"],
        series,
    );
}
