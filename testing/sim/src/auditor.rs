//! Reads every replica's feed, and keeps each shard's one true log.
//!
//! It stands outside the faults: what a node sends it arrives at once. So whatever any replica has ever
//! called committed is on record, and is compared with what every other has.

use crate::hoarding::HoardTally;
use crate::network::node_id;
use crate::pausing::PauseTally;
use crate::rooms::RoomTally;
use crate::scenario::Scenario;
use crate::sharing::PriceTally;
use crate::sim::Sim;
use crate::ticking::TickTally;
use std::collections::BTreeMap;
use zonedb_checker::{FeedSnapshot, ShardLog};
use zonedb_format::feed::{FeedEvent, FeedId, FeedRequest, Part, RENEW_EVERY, Since, Start};
use zonedb_format::log::{Batch, Cause, Change};
use zonedb_format::{FeedFilter, Message, Peer};
use zonedb_model::{Moment, Position, RowId, ShardId};

pub const AUDITOR: Peer = Peer::Operator(2);

pub struct Auditor {
    pub logs: Vec<ShardLog>,
    /// By node and shard.
    feeds: BTreeMap<(usize, ShardId), Feed>,
    /// When others were first fed a position that the log lacked. The auditor may reach a new replica after they do.
    fed_to_others: BTreeMap<(ShardId, Position), Moment>,
    openings: u64,
    next_renewal: Moment,
    /// Feeds are to start with a feed snapshot.
    pub wants_feed_snapshots: bool,
    /// Rows that have departed and not been released, and row messages that have been sent and not taken.
    pub under_way: i64,
    /// The rows with minted keys that have been created, oldest first. Bots use them to predict the next keys.
    pub minted: Vec<RowId>,
    pub ticks: TickTally,
    pub pauses: PauseTally,
    pub hoards: HoardTally,
    pub prices: PriceTally,
    pub rooms: RoomTally,
    shared_shard: ShardId,
}

struct Feed {
    id: FeedId,
    /// The feed snapshot that is coming.
    feed_snapshot: Option<FeedSnapshot>,
    /// The last position that the replica has shown, once it has given a feed snapshot.
    snapshotted_up_to: Option<Position>,
}

impl Auditor {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            logs: scenario.shards().map(|shard| ShardLog { shard, ..ShardLog::default() }).collect(),
            feeds: BTreeMap::new(),
            fed_to_others: BTreeMap::new(),
            openings: 0,
            next_renewal: Moment(0),
            wants_feed_snapshots: false,
            under_way: 0,
            minted: Vec::new(),
            ticks: TickTally::default(),
            pauses: PauseTally::default(),
            hoards: HoardTally::default(),
            prices: PriceTally::default(),
            rooms: RoomTally::default(),
            shared_shard: scenario.grid.shared_shard(),
        }
    }

    pub fn tip(&self, shard: ShardId) -> Position {
        self.logs[usize::from(shard.0)].batches.last().map_or(Position(0), Batch::last)
    }

    /// Whether all that a shard's log has after a position is upkeep that changes nothing, and either was committed after
    /// `since` or is part of a lull. The shard remembers a lull, so a token that lacks one stays good.
    pub fn is_idle_after(&self, shard: ShardId, position: Position, since: Moment) -> bool {
        let log = &self.logs[usize::from(shard.0)];
        let newest_first = log.batches.iter().zip(&log.commit_times).rev();
        newest_first.take_while(|(batch, _)| batch.last() > position).all(|(batch, (_, committed))| {
            (*committed > since || batch.txns().flatten().all(|txn| txn.is_empty()))
                && batch.txns().flatten().all(|txn| txn.changes.is_empty() && txn.received.is_none())
                && batch.stories().flatten().all(|story| matches!(story.cause, Cause::Upkeep))
        }) && position <= self.tip(shard)
    }

    /// Whether this replica has given a feed snapshot, and has everything that any has.
    pub fn has_whole_feed_snapshot(&self, node: usize, shard: ShardId) -> bool {
        self.feeds.get(&(node, shard)).is_some_and(|feed| feed.snapshotted_up_to == Some(self.tip(shard)))
    }

    /// Begins a restored shard's log with the old world's, up to the cut.
    pub fn inherit(&mut self, log: &ShardLog, cut: Position) {
        for (batch, (_, at)) in
            log.batches.iter().zip(&log.commit_times).take_while(|(it, _)| it.last() <= cut)
        {
            self.record(*at, log.shard, batch.clone()).expect("it was recorded once before");
        }
    }

    pub fn forget(&mut self, node: usize) {
        self.feeds.retain(|(other, _), _| *other != node);
    }

    /// Notes a message for somebody else. What a feed shows has been committed by then.
    pub fn overhear(&mut self, now: Moment, message: &Message) {
        let (shard, position) = match message {
            Message::FeedEvent(FeedEvent::Batch { feed, batch, .. }) => (feed.shard, batch.last()),
            Message::FeedEvent(FeedEvent::Part { feed, part: Part::End(outline), .. }) => {
                (feed.shard, outline.position)
            }
            _ => return,
        };
        if position > self.tip(shard) {
            self.fed_to_others.entry((shard, position)).or_insert(now);
        }
    }

    fn record(&mut self, now: Moment, shard: ShardId, batch: Batch) -> Result<(), String> {
        let (tip, first) = (self.tip(shard), batch.first);
        let fed = self.fed_to_others.range((shard, batch.last())..=(shard, Position(u64::MAX)));
        let committed = fed.map(|(_, time)| *time).fold(now, Moment::min);
        let ShardLog { batches, commit_times, .. } = &mut self.logs[usize::from(shard.0)];
        if first > tip.next() {
            return Err(format!(
                "fed shard {shard} from {first}, though no replica has fed what follows {tip}"
            ));
        }
        if first <= tip {
            let known = &batches[batches.partition_point(|known| known.last() < first)];
            return if *known == batch {
                Ok(())
            } else {
                Err(format!("fed another content for {shard}@{first} (C2)"))
            };
        }
        for (txn, story) in batch.txns().flatten().zip(batch.stories().flatten()) {
            self.ticks.record(committed, shard, &story);
            self.hoards.record(&story);
            self.pauses.record(&story);
            self.rooms.record(shard, &txn, &story);
            self.prices.record(shard, self.shared_shard, &txn, &story);
            self.under_way +=
                story.sent.len() as i64 - i64::from(matches!(story.cause, Cause::Message { .. }));
            for change in &txn.changes {
                if matches!(change, Change::Insert(_) | Change::Depart { old: None, .. })
                    && change.row().key().is_minted()
                {
                    self.minted.push(change.row());
                }
                self.under_way += i64::from(matches!(change, Change::Depart { .. }));
                self.under_way -= i64::from(matches!(change, Change::Release(_)));
            }
        }
        commit_times.push((batch.last(), committed));
        batches.push(batch);
        Ok(())
    }

    fn on_event(&mut self, now: Moment, node: usize, event: FeedEvent) -> Result<(), String> {
        let (FeedEvent::Part { feed: id, .. }
        | FeedEvent::Batch { feed: id, .. }
        | FeedEvent::Ended { feed: id, .. }) = event
        else {
            return Ok(());
        };
        let Some(feed) = self.feeds.get_mut(&(node, id.shard)).filter(|feed| feed.id == id) else {
            return Ok(());
        };
        match event {
            FeedEvent::Batch { batch, .. } => {
                feed.snapshotted_up_to = feed.snapshotted_up_to.map(|_| batch.last());
                return self.record(now, id.shard, batch);
            }
            FeedEvent::Part { part: Part::Rows(rows), .. } => {
                feed.feed_snapshot.get_or_insert_default().rows.extend(rows)
            }
            FeedEvent::Part { part: Part::Condemned(_) | Part::Lull(_), .. } => {}
            FeedEvent::Part { part: Part::End(outline), .. } => {
                feed.snapshotted_up_to = Some(outline.position);
                let feed_snapshot = FeedSnapshot { outline, ..feed.feed_snapshot.take().unwrap_or_default() };
                self.logs[usize::from(id.shard.0)].later.push(feed_snapshot);
            }
            FeedEvent::Part { part: Part::Past(batches), .. } => {
                return batches.into_iter().try_for_each(|batch| self.record(now, id.shard, batch));
            }
            _ => _ = self.feeds.remove(&(node, id.shard)),
        }
        Ok(())
    }
}

impl Sim {
    pub fn tell_auditor(&mut self, node: usize, message: Message) {
        if let Message::FeedEvent(event) = message
            && let Err(what) = self.auditor.on_event(self.now, node, event)
        {
            self.fail(format!("Node({node}) {what}"));
        }
    }

    /// Opens the feeds that are not open, and renews the rest.
    pub fn audit(&mut self) {
        let renews = self.now >= self.auditor.next_renewal;
        if renews {
            self.auditor.next_renewal = self.now + RENEW_EVERY;
        }
        for node in 0..self.nodes.len() {
            let host = &self.nodes[node];
            let Some(map) = host.core.as_ref().and_then(|core| core.map()) else { continue };
            if host.process.pause.is_some() {
                continue;
            }
            let is_here = |shard: &ShardId| map.placement(*shard).nodes().any(|id| id == node_id(node));
            let shards: Vec<_> = map.shards().filter(is_here).collect();
            let open = self.auditor.feeds.range((node, ShardId(0))..(node + 1, ShardId(0)));
            let renewal = renews.then(|| FeedRequest::Renew(open.map(|(_, feed)| feed.id).collect()));
            let opens: Vec<_> =
                shards.into_iter().filter_map(|shard| self.auditor.open(node, shard)).collect();
            for request in renewal.into_iter().chain(opens) {
                self.tell_node(node, AUDITOR, Message::FeedRequest(request));
            }
        }
    }
}

impl Auditor {
    fn open(&mut self, node: usize, shard: ShardId) -> Option<FeedRequest> {
        let will_do = |feed: &Feed| {
            !self.wants_feed_snapshots || feed.feed_snapshot.is_some() || feed.snapshotted_up_to.is_some()
        };
        if self.feeds.get(&(node, shard)).is_some_and(will_do) {
            return None;
        }
        self.openings += 1;
        let id = FeedId { shard, track: 0, opening: self.openings };
        let feed_snapshot = self.wants_feed_snapshots.then(FeedSnapshot::default);
        self.feeds.insert((node, shard), Feed { id, feed_snapshot, snapshotted_up_to: None });
        let start = match self.wants_feed_snapshots {
            true => Start::FeedSnapshot(Some(Since::Position(self.tip(shard)))),
            false => Start::After(self.tip(shard)),
        };
        Some(FeedRequest::Open { feed: id, start, stories: true, feed_filter: FeedFilter::ALL })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::Dice;

    /// A new replica fed a gateway and crashed before the auditor had opened a feed there (checks-270).
    #[test]
    fn a_batch_counts_as_committed_when_anybody_is_first_fed_it() {
        let mut auditor = Auditor::new(&Scenario::draw(&mut Dice::new(1), false, None));
        let feed = FeedId { shard: ShardId(0), track: 0, opening: 1 };
        let batch = |first| Batch { first: Position(first), count: 1, ..Batch::default() };
        let event = FeedEvent::Batch { feed, batch: batch(2), game_version: 0 };
        auditor.overhear(Moment(7), &Message::FeedEvent(event));
        (1..=3).for_each(|first| auditor.record(Moment(24), feed.shard, batch(first)).unwrap());
        let times: Vec<_> = auditor.logs[0].commit_times.iter().map(|(_, time)| time.0).collect();
        assert_eq!(times, [7, 7, 24]);
    }

    #[test]
    fn the_condemned_rows_of_a_feed_snapshot_do_not_end_its_feed() {
        let scenario = Scenario::draw(&mut Dice::new(1), false, None);
        let (mut auditor, shard) = (Auditor::new(&scenario), ShardId(0));
        auditor.wants_feed_snapshots = true;
        let Some(FeedRequest::Open { feed, .. }) = auditor.open(0, shard) else { panic!("no feed") };
        for (index, part) in (0..).zip([Part::Condemned(Vec::new()), Part::End(Default::default())]) {
            auditor.on_event(Moment(0), 0, FeedEvent::Part { feed, index, part, game_version: 0 }).unwrap();
        }
        assert!(auditor.has_whole_feed_snapshot(0, shard));
    }
}
