//! What only the running world can say of a stored backup: which timelines it should have, and continues.

use super::blocking;
use anyhow::Context;
use futures_util::future::join_all;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};
use zonedb_backup::{Doubt, Location, Loss, Receipt, Store};
use zonedb_format::command::AgentNote;
use zonedb_format::map::Map;
use zonedb_model::TimelineId;
use zonedb_operator::Operator;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// A shard that comes back must be asked before it has trimmed its log.
const DOUBTS_PAUSE_MAX: Duration = Duration::from_secs(5);

/// Returns once no shard is in doubt of having lost what earlier timelines have stored. If one has, it never does.
/// The nodes know `timeline` as `trunk`.
pub async fn settle_doubts(
    operator: &Operator,
    store: &Arc<dyn Store>,
    timeline: TimelineId,
    trunk: TimelineId,
) {
    let settle_one = async |doubt: Doubt| {
        let (store, is_proved) = (store.clone(), operator.has_committed(trunk, doubt.tips.clone()).await?);
        if is_proved {
            blocking(move || Location::open(&*store, Some(timeline))?.settle(&doubt)).await?;
        }
        anyhow::Ok(is_proved)
    };
    let settle = async || {
        let store = store.clone();
        let doubts = blocking(move || Location::open(&*store, Some(timeline)).map(|it| it.doubts())).await?;
        // Each waits for the nodes that are away.
        let settled = join_all(doubts.into_iter().map(&settle_one)).await;
        anyhow::Ok(settled.into_iter().all(|it| it.unwrap_or(false)))
    };
    let mut pause = FIRST_PAUSE;
    while !settle().await.unwrap_or(false) {
        sleep(pause).await;
        pause = DOUBTS_PAUSE_MAX.min(longer(pause));
    }
}

/// Gives the world a receipt for the timeline, and finds what the store lacks of all that the world has receipts for.
pub async fn keep_receipts(
    operator: &Operator,
    store: &Arc<dyn Store>,
    place: &str,
    timeline: TimelineId,
    longest: Duration,
    missing: mpsc::UnboundedSender<Loss>,
) -> Infallible {
    let compare = async || {
        let (store, receipts) = (store.clone(), Receipt::all_in(&operator.commands().await?, place));
        let recorded = receipts.iter().filter(|it| it.timeline == timeline).map(|it| it.keep.as_secs()).max();
        let look = move || {
            let location = Location::open(&*store, Some(timeline))?;
            let receipt = location.receipt()?.context("the timeline has no moment yet")?;
            anyhow::Ok((receipt, location.find_missing(&receipts)?))
        };
        let (receipt, losses) = blocking(look).await?;
        losses.into_iter().for_each(|loss| _ = missing.send(loss));
        if recorded < Some(receipt.keep.as_secs()) {
            let command = receipt.command(place);
            operator.record(&command.name, &command.details).await?;
        }
        anyhow::Ok(())
    };
    let mut pause = FIRST_PAUSE;
    loop {
        sleep(pause).await;
        // The status already says so if the store or the nodes are in trouble.
        let compared =
            compare().await.inspect_err(|error| tracing::debug!("cannot compare receipts: {error}"));
        pause = if compared.is_ok() { longest } else { longest.min(longer(pause)) };
    }
}

/// Tells the directory when this agent runs beside another location's, so that nodes which restart know to miss it.
/// Each answers the other's last command, at most once an hour. With one location it records nothing, unless `is_first`
/// says that it has given a folder its `name`. The receipts of two folders with one `path` are alike, so they would not meet.
pub async fn meet_other_agents(
    operator: Operator,
    (path, name, heard_within): (String, String, Duration),
    is_first: bool,
    mut maps: watch::Receiver<Option<Arc<Map>>>,
) {
    // The map versions of the last look, and of the last command from elsewhere that has been answered.
    let (mut looked, mut answered, mut renewed) = (0, None, None::<Instant>);
    while maps.changed().await.is_ok() {
        let version = maps.borrow().as_ref().map_or(0, |map| map.version);
        if version == looked || renewed.is_some_and(|at| at.elapsed() < AgentNote::RENEWED_EVERY) {
            continue;
        }
        let Ok(commands) = operator.commands().await else { continue };
        let latest = commands.iter().rfind(|it| Receipt::is_from_elsewhere(it, &path, &name));
        let latest = latest.map_or(0, |it| it.map_version);
        if latest > answered.unwrap_or(0) || is_first && answered.is_none() {
            // What was there at the first look may be from an agent that this one replaces.
            let is_beside_another = answered.is_some();
            let command = AgentNote { location: &name, heard_within, is_beside_another }.command();
            if operator.record(&command.name, &command.details).await.is_err() {
                continue;
            }
            renewed = is_beside_another.then(Instant::now);
        }
        (looked, answered) = (version, Some(latest));
    }
}

fn longer(pause: Duration) -> Duration {
    pause + pause / 16
}
