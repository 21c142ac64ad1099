//! Some tables of a running world at one consistent cut, without the rest of its rows and without pausing it.
//!
//! Each shard sends a feed snapshot of those tables, and then its changes to them. Once all the snapshots have come, each
//! writer commits an empty transaction, and the latest of their stamps is the cut. Stamps rise along every dependency, so
//! the transactions up to one stamp are consistent. All shards close their time at that stamp, and are followed up to it.

use crate::cut_messages::{MessagesUnderWay, dealt_with, was_under_way};
use crate::{Error, Operator, PATIENCE, Result, Tail, TailFrom, Tailed};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use zonedb_format::FeedFilter;
use zonedb_format::feed::Outline;
use zonedb_format::log::{Change, Transit, Txn};
use zonedb_format::map::Map;
use zonedb_format::request::{Ask, HeldMessage, Outcome};
use zonedb_model::{Cells, FastMap, Position, Row, RowId, Seq, ShardId, Stamp, TableId};

/// A shard whose writer does not answer for this long counts as stopped. A failover takes far less.
const STOPPED_AFTER: Duration = Duration::from_secs(20);
/// An error names at most this many shards.
const NAMED_MAX: usize = 32;

/// Rows at a cut which has every transaction that was committed before it was asked for.
pub struct Cut {
    /// Each row once, in no order. One that is between two zones has the value with which it departed.
    pub rows: Vec<Row>,
    /// No later game has written any of them.
    pub game_version: u64,
    /// What these carry is in no row.
    pub messages: MessagesUnderWay,
}

impl Operator {
    /// Reads these tables of the map's game, or names the shards that keep it from that. `on_rows` is told how many rows
    /// each shard has sent.
    pub async fn cut(&self, map: &Map, tables: &[TableId], on_rows: impl Fn(usize)) -> Result<Cut> {
        let shards = shards_with(map, tables);
        // A stopped shard is found before any other has been put to work.
        self.ask_writers(map, &shards, Ask::Head).await?;
        let starts = shards.iter().map(|shard| (*shard, TailFrom::FeedSnapshot));
        let tail = self.filtered_tail(starts, FeedFilter::of(tables.iter().copied()));
        let mut reading = Reading { map, tail, shards: &shards, copies: BTreeMap::new(), on_rows: &on_rows };
        // All that comes before the writers are asked is within the cut.
        reading.follow(Some(Stamp(u64::MAX)), |_, _| true).await?;
        let began = Instant::now();
        loop {
            let heads = self.ask_writers(map, &shards, Ask::Head).await?;
            reading.follow(None, |shard, copy| copy.heard().0 >= heads[&shard]).await?;
            let stamp = reading.copies.values().map(|copy| copy.heard().1).max().unwrap_or_default();
            self.ask_writers(map, &shards, |shard| Ask::Close(shard, stamp)).await?;
            reading.follow(Some(stamp), |_, copy| copy.heard().1 >= stamp).await?;
            let unsettled = reading.copies.iter().filter(|(_, copy)| copy.position < copy.settles_at);
            let unsettled = BTreeSet::from_iter(unsettled.map(|(shard, _)| *shard));
            if unsettled.is_empty() {
                let game_version = reading.tail.game_version();
                let messages = reading.messages_at(self, stamp).await?;
                return Ok(Cut { rows: rows_of(reading.copies, tables), game_version, messages });
            }
            if began.elapsed() > PATIENCE {
                return Err(held_up(map, &unsettled, "a change in several steps has not ended in"));
            }
        }
    }

    /// Returns the position with which each has answered.
    async fn ask_writers(
        &self,
        map: &Map,
        shards: &[ShardId],
        ask: impl Fn(ShardId) -> Ask,
    ) -> Result<BTreeMap<ShardId, Position>> {
        self.ask_writers_until(map, shards, ask, Instant::now() + STOPPED_AFTER, |_, _| Ok(())).await
    }

    /// The same, and gives `take` each outcome as it comes.
    pub(crate) async fn ask_writers_until(
        &self,
        map: &Map,
        shards: &[ShardId],
        ask: impl Fn(ShardId) -> Ask,
        deadline: Instant,
        mut take: impl FnMut(ShardId, Outcome) -> Result<()>,
    ) -> Result<BTreeMap<ShardId, Position>> {
        let (mut asking, mut positions) = (JoinSet::new(), BTreeMap::new());
        for &shard in shards {
            let (operator, ask, mut writer) = (self.clone(), ask(shard), map.placement(shard).writer);
            asking.spawn(
                async move { (shard, operator.ask_writer_for_position(shard, ask, &mut writer).await) },
            );
        }
        while let Ok(Some(answer)) = timeout_at(deadline, asking.join_next()).await {
            let (shard, answer) = answer.expect("asking does not panic");
            let (outcome, position) = answer?;
            take(shard, outcome)?;
            positions.insert(shard, position);
        }
        let silent = BTreeSet::from_iter(shards.iter().copied().filter(|it| !positions.contains_key(it)));
        if silent.is_empty() { Ok(positions) } else { Err(held_up(map, &silent, "no writer answers for")) }
    }
}

/// The shards that may have rows of these tables.
pub(crate) fn shards_with(map: &Map, tables: &[TableId]) -> Vec<ShardId> {
    let has_table = |shard: &ShardId| {
        let is_shared = map.shared_shard() == Some(*shard);
        tables.iter().any(|table| map.game.schema.is_shared(*table) == is_shared)
    };
    map.shards().filter(has_table).collect()
}

/// A shard's number, and its place in the world.
pub fn shard_name(map: &Map, shard: ShardId) -> String {
    if map.shared_shard() == Some(shard) {
        return format!("shard {shard} (the shared tables)");
    }
    let (x, y) = map.world.grid.zone(shard);
    format!("shard {shard} (zone {x}, {y})")
}

pub(crate) fn held_up(map: &Map, shards: &BTreeSet<ShardId>, trouble: &str) -> Error {
    let name = |shard: &ShardId| shard_name(map, *shard);
    let mut names = Vec::from_iter(shards.iter().take(NAMED_MAX).map(name));
    names.extend((shards.len() > NAMED_MAX).then(|| format!("and {} more", shards.len() - NAMED_MAX)));
    Error::TimedOut(format!("{trouble} {}. `zonedb status` says why", names.join(", ")))
}

struct Reading<'a> {
    map: &'a Map,
    tail: Tail,
    shards: &'a [ShardId],
    copies: BTreeMap<ShardId, ShardCopy>,
    on_rows: &'a dyn Fn(usize),
}

impl Reading<'_> {
    /// The messages that were under way at the cut which has been read up to `stamp`.
    async fn messages_at(&mut self, operator: &Operator, stamp: Stamp) -> Result<MessagesUnderWay> {
        let (map, shards, mut seen) = (self.map, self.shards, Vec::new());
        let is_incomplete = !operator.list_messages(map, shards, &mut seen).await;
        // One shard may have taken a message after its own answer, and before the sender's.
        let heads = operator.ask_writers(map, shards, Ask::Head).await?;
        self.follow(Some(stamp), |shard, copy| copy.heard().0 >= heads[&shard]).await?;
        for (shard, copy) in &mut self.copies {
            seen.extend(copy.messages.drain(..).map(|(_, message)| (*shard, message)));
        }
        let copies = &self.copies;
        let received = |to, from| copies.get(&to)?.received.get(&from).copied();
        seen.retain(|it| was_under_way(it, |shard| Some(copies.get(&shard)?.position), received));
        let handlers = seen.into_iter().map(|(_, message)| (message.id, message.handler)).collect();
        Ok(MessagesUnderWay { handlers, is_incomplete })
    }

    /// Reads until every shard has a copy that `is_ready`. Transactions after `through` stay queued.
    async fn follow(
        &mut self,
        through: Option<Stamp>,
        is_ready: impl Fn(ShardId, &ShardCopy) -> bool,
    ) -> Result<()> {
        self.copies.values_mut().try_for_each(|copy| copy.advance(through))?;
        let is_awaited = |shard: &ShardId| self.copies.get(shard).is_none_or(|copy| !is_ready(*shard, copy));
        let mut awaited = BTreeSet::from_iter(self.shards.iter().copied().filter(is_awaited));
        let mut deadline = Instant::now() + 2 * PATIENCE;
        while !awaited.is_empty() {
            let next =
                timeout_at(deadline, self.tail.next()).await.ok().filter(|_| Instant::now() < deadline);
            let shard =
                match next.ok_or_else(|| held_up(self.map, &awaited, "no replica sends the rows of"))?? {
                    Tailed::FeedSnapshot { shard, rows, outline } => {
                        (self.on_rows)(rows.len());
                        self.copies.insert(shard, ShardCopy::new(shard, rows, outline));
                        shard
                    }
                    Tailed::Batch { shard, batch } => {
                        let copy = self.copies.get_mut(&shard).expect("a feed snapshot comes first");
                        for txn in batch.txns() {
                            copy.queue.push_back(txn.map_err(|_| garbled(shard))?);
                        }
                        if through < Some(batch.stamp) {
                            for (position, story) in (batch.first.0..).map(Position).zip(batch.stories()) {
                                let message = dealt_with(&story.map_err(|_| garbled(shard))?);
                                copy.messages.extend(message.map(|it| (position, it)));
                            }
                        }
                        copy.advance(through)?;
                        shard
                    }
                };
            if awaited.contains(&shard) {
                deadline = Instant::now() + 2 * PATIENCE;
                if is_ready(shard, &self.copies[&shard]) {
                    awaited.remove(&shard);
                }
            }
        }
        Ok(())
    }
}

pub(crate) fn garbled(shard: ShardId) -> Error {
    Error::Failed(format!("shard {shard}'s log does not fit its rows"))
}

/// What the feed has told of one shard, up to `position`.
struct ShardCopy {
    shard: ShardId,
    position: Position,
    stamp: Stamp,
    /// No cut may end before this position, since a change takes several transactions.
    settles_at: Position,
    rows: FastMap<RowId, Cells>,
    /// The rows that have departed. Their destination's `received` tells whether they are still on their way.
    departed: Vec<Transit>,
    /// The last envelope taken from each source.
    received: FastMap<ShardId, Seq>,
    /// The transactions after `position`, which may be beyond the cut.
    queue: VecDeque<Txn>,
    /// The messages that they have dealt with, each after its transaction's position.
    messages: VecDeque<(Position, HeldMessage)>,
}

impl ShardCopy {
    fn new(shard: ShardId, rows: Vec<Row>, outline: Outline) -> Self {
        Self {
            shard,
            position: outline.position,
            stamp: outline.stamp,
            settles_at: outline.dependencies.get(shard).unwrap_or_default(),
            rows: rows.into_iter().map(|row| (row.id, row.cells)).collect(),
            departed: outline.transits,
            received: outline.received.into_iter().collect(),
            queue: VecDeque::new(),
            messages: VecDeque::new(),
        }
    }

    /// The last transaction that has come.
    fn heard(&self) -> (Position, Stamp) {
        (
            Position(self.position.0 + self.queue.len() as u64),
            self.queue.back().map_or(self.stamp, |it| it.stamp),
        )
    }

    fn advance(&mut self, through: Option<Stamp>) -> Result<()> {
        while let Some(txn) = self.queue.pop_front_if(|txn| Some(txn.stamp) <= through) {
            (self.position, self.stamp) = (self.position.next(), txn.stamp);
            self.received.extend(txn.received.map(|receipt| (receipt.from, receipt.seq)));
            if let Some(own) = txn.dependencies.iter().find(|it| it.shard == self.shard) {
                self.settles_at = own.now;
            }
            txn.changes.into_iter().try_for_each(|change| self.apply(change))?;
        }
        self.messages.drain(..self.messages.partition_point(|(position, _)| *position <= self.position));
        Ok(())
    }

    fn apply(&mut self, change: Change) -> Result<()> {
        match change {
            Change::Insert(row) | Change::Arrive(row) => _ = self.rows.insert(row.id, row.cells),
            Change::Update { id, new, .. } => {
                let cells = self.rows.get_mut(&id).ok_or_else(|| garbled(self.shard))?;
                *cells = cells.view().patch(new.view());
            }
            Change::Delete(Row { id, .. }) | Change::Condemn(id) => _ = self.rows.remove(&id),
            Change::Depart { transit, .. } => {
                self.rows.remove(&transit.row.id);
                self.departed.push(transit);
            }
            Change::Release(_)
            | Change::Emit(_)
            | Change::Purge(_)
            | Change::Expect(_)
            | Change::Complete(_)
            | Change::Tombstone(_)
            | Change::Give(_)
            | Change::Land(_) => {}
        }
        Ok(())
    }
}

/// A feed filter lets a few other tables through, and all rows in transit, so this filters again.
fn rows_of(copies: BTreeMap<ShardId, ShardCopy>, tables: &[TableId]) -> Vec<Row> {
    let mut rows = Vec::new();
    for (from, copy) in &copies {
        let received = |to| copies.get(&to).and_then(|it| it.received.get(from).copied()).unwrap_or_default();
        rows.extend(copy.departed.iter().filter(|it| it.seq > received(it.to)).map(|it| it.row.clone()));
    }
    rows.extend(copies.into_values().flat_map(|copy| copy.rows).map(|(id, cells)| Row { id, cells }));
    let tables = BTreeSet::from_iter(tables);
    rows.retain(|row| tables.contains(&row.id.table()));
    rows
}

#[cfg(test)]
mod tests {
    use super::*;
    use zonedb_format::log::{Dependency, Receipt};
    use zonedb_model::{Key, Value};

    #[test]
    fn a_moving_row_counts_once_at_every_stamp() {
        let (table, [west, east]) = (TableId(1), [0, 1].map(ShardId));
        let row = |gold| Row { id: RowId::new(table, Key(7)), cells: Cells::numbered([Value::Int(gold)]) };
        let txn = |stamp, change| Txn { stamp: Stamp(stamp), changes: [change].into(), ..Txn::default() };
        let transit = Transit { row: row(2), to: east, seq: Seq(1) };
        for (stamp, gold) in [(9, 1), (10, 2), (20, 2), (25, 3), (30, 3)] {
            let mut source = ShardCopy::new(west, vec![row(1)], Outline::default());
            source.queue.extend([
                txn(10, Change::Depart { transit: transit.clone(), old: Some(row(1).cells) }),
                txn(30, Change::Release(transit.clone())),
            ]);
            let mut destination = ShardCopy::new(east, Vec::new(), Outline::default());
            destination.queue.extend([
                Txn {
                    received: Some(Receipt { from: west, seq: Seq(1) }),
                    ..txn(20, Change::Arrive(row(2)))
                },
                txn(25, Change::Update { id: row(2).id, old: row(2).cells, new: row(3).cells }),
            ]);
            let mut copies = BTreeMap::from([(west, source), (east, destination)]);
            copies.values_mut().for_each(|copy| copy.advance(Some(Stamp(stamp))).unwrap());
            assert_eq!(rows_of(copies, &[table]), [row(gold)], "at {stamp}");
        }
    }

    #[test]
    fn a_copy_is_unsettled_within_a_change_of_several_steps() {
        let (shard, mut settled) = (ShardId(4), Vec::new());
        let mut copy = ShardCopy::new(shard, Vec::new(), Outline::default());
        let dependencies = vec![Dependency { shard, was: Position(0), now: Position(2) }];
        copy.queue.push_back(Txn { stamp: Stamp(1), dependencies, ..Txn::default() });
        copy.queue.push_back(Txn { stamp: Stamp(2), ..Txn::default() });
        for stamp in 0..3 {
            copy.advance(Some(Stamp(stamp))).unwrap();
            settled.push(copy.position >= copy.settles_at);
        }
        assert_eq!(settled, [true, false, true]);
    }
}
