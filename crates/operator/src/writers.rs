//! Asking a shard's writer, wherever it is and through any failover.

use crate::hub::LOOK_ELSEWHERE_AFTER;
use crate::{Error, Operator, PATIENCE, RETRY_AFTER, Result};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use zonedb_format::log::DeadLetter;
use zonedb_format::request::{Answer, Ask, Decline, Outcome};
use zonedb_model::{NodeId, Position, RowId, ShardId, Stamp, Value, codec};

const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// The longest pause between two searches for a writer's successor.
const SEARCH_GAP_MAX: Duration = Duration::from_secs(1);

impl Operator {
    /// The next few after a position, oldest first, and none at the end. With `clear`, those up to it are deleted.
    pub async fn dead_letters(
        &self,
        shard: ShardId,
        after: Position,
        clear: bool,
    ) -> Result<Vec<DeadLetter>> {
        let map = self.map().await?;
        // Until there is a game there are no row messages, and writers answer nothing.
        if map.game_version == 0 {
            return Ok(Vec::new());
        }
        let mut writer = map.placement(shard).writer;
        let row_messages =
            match self.ask_writer(shard, Ask::DeadLetters { after, clear }, &mut writer).await? {
                Outcome::Committed(Value::Bytes(page)) => codec::each(&page).map(|it| it.ok()).collect(),
                _ => None,
            };
        row_messages.ok_or_else(|| Error::Failed(format!("shard {shard}'s dead letters cannot be read")))
    }

    /// Closes a zone's time up to `stamp`. Its log then reaches that stamp, and all that it commits afterwards is later.
    pub async fn close_time(&self, zone: ShardId, stamp: Stamp) -> Result<()> {
        let mut writer = self.map().await?.placement(zone).writer;
        self.ask_writer(zone, Ask::Close(zone, stamp), &mut writer).await.map(drop)
    }

    /// The zone that holds a row, and a position at which it did. `None` if the row does not exist.
    pub async fn locate(&self, row: RowId) -> Result<Option<(ShardId, Position)>> {
        let map = self.map().await?;
        let home = map.world.grid.home(row.key());
        let (outcome, zone, position) =
            self.pursue(home, Ask::Locate(row), &mut { map.placement(home).writer }).await?;
        match outcome {
            Outcome::Committed(Value::Bool(exists)) => Ok(exists.then_some((zone, position))),
            _ => Err(Error::Failed(format!("shard {zone} does not say whether it has the row"))),
        }
    }

    /// Asks until it is answered. `writer` is where to try first, and is left at where that was.
    pub(crate) async fn ask_writer(&self, shard: ShardId, ask: Ask, writer: &mut NodeId) -> Result<Outcome> {
        self.ask_writer_for_position(shard, ask, writer).await.map(|(outcome, _)| outcome)
    }

    /// The same, with the position of the transaction that has answered.
    pub(crate) async fn ask_writer_for_position(
        &self,
        shard: ShardId,
        ask: Ask,
        writer: &mut NodeId,
    ) -> Result<(Outcome, Position)> {
        self.pursue(shard, ask, writer).await.map(|(outcome, _, position)| (outcome, position))
    }

    /// The same, with the shard that has answered, since a search for a row follows it from zone to zone.
    async fn pursue(
        &self,
        mut shard: ShardId,
        ask: Ask,
        writer: &mut NodeId,
    ) -> Result<(Outcome, ShardId, Position)> {
        let (started, mut pause) = (Instant::now(), RETRY_AFTER / 10);
        while started.elapsed() < 2 * PATIENCE {
            let answer = tokio::select! {
                biased;
                answer = self.hub.request(*writer, shard, ask.clone(), ANSWER_WITHIN) => answer,
                successor = self.successor_of(*writer, shard) => Some(Err(Decline::NotWriter(Some(successor)))),
            };
            match answer {
                Some(Ok(Answer::Done { outcome, position, .. })) => return Ok((outcome, shard, position)),
                Some(Ok(Answer::Unknown)) => {
                    return Err(Error::Failed(format!(
                        "shard {shard} cannot tell whether it did as it was asked, since so many others have followed"
                    )));
                }
                Some(Err(Decline::NotWriter(Some(other)))) => *writer = other,
                Some(Err(Decline::NotWriter(None))) | None => {
                    let map = self.map().await?;
                    let nodes = map.placement(shard).nodes();
                    let mut after = nodes.clone().skip_while(|node| node != writer).skip(1).chain(nodes);
                    *writer = after.next().expect("a shard has replicas");
                }
                Some(Err(Decline::Elsewhere { shard: next, .. })) if matches!(ask, Ask::Locate(_)) => {
                    (shard, *writer) = (next, self.map().await?.placement(next).writer);
                }
                Some(Err(_)) => {}
            }
            sleep(pause).await;
            pause = BACKOFF_MAX.min(pause * 2);
        }
        Err(Error::TimedOut(format!("shard {shard} does not answer: `zonedb status` says what it lacks")))
    }

    /// Returns only once another node has shown, by a commit, that it writes the shard. So a node that has hung is left as soon
    /// as it has a successor, and one that is only slow is not left for a follower's stale hint.
    async fn successor_of(&self, silent: NodeId, shard: ShardId) -> NodeId {
        // The map names a hung writer for a while, and a command may ask thousands of shards in turn.
        if !self.hub.hung().contains(&silent) {
            sleep(LOOK_ELSEWHERE_AFTER).await;
        }
        let watch = |node| {
            let hub = self.hub.clone();
            async move {
                let mut gap = LOOK_ELSEWHERE_AFTER;
                while !matches!(
                    hub.request(node, shard, Ask::Head(shard), ANSWER_WITHIN).await,
                    Some(Ok(Answer::Done { .. }))
                ) {
                    sleep(gap).await;
                    gap = SEARCH_GAP_MAX.min(gap * 2);
                }
                node
            }
        };
        let others = self.hub.holders_of(shard).into_iter().filter(|node| *node != silent);
        match others.map(watch).collect::<JoinSet<_>>().join_next().await {
            Some(Ok(successor)) => {
                self.hub.hung().insert(silent);
                successor
            }
            _ => std::future::pending().await,
        }
    }
}
