//! Serves a shard's committed transactions to gateways and auditors.
//!
//! A feed is a cursor into the log, so it costs no memory however far behind it is. One that is level is sent each
//! batch as it is applied. Feed snapshots and backlogs draw on the node's budget, so they never stall a writer, and are sent
//! a piece at a time in the order that `backfill.rs` gives.

use super::{Replica, on_grid};
use crate::backfill::{Job, Owed};
use crate::context::NodeContext;
use crate::empty_runs::EmptyRun;
use crate::feed_snapshot::{FeedSnapshot, start_of_past};
use crate::machine::Machine;
use crate::parcel::{Detail, Digests, Parcel};
use std::time::Duration;
use zonedb_consensus::Log;
use zonedb_format::feed::{EXPIRES_AFTER, Ending, FeedEvent, FeedId, Part, Since, Start};
use zonedb_format::replica::GroupId;
use zonedb_format::replication::Health;
use zonedb_format::{Message, Peer};
use zonedb_model::planted::Bug;
use zonedb_model::{Moment, Position, Stamp, rare};

/// A replica that has had no leader for this long sends its readers elsewhere.
const LEADERLESS_MAX: Duration = Duration::from_millis(600);
/// Transactions with nothing in them that the reader asked for go at these times, which are the same for all of a
/// node's feeds, so that they share a packet.
const NO_NEWS_EVERY: Duration = Duration::from_millis(50);
/// No player waits for auditors and operators. They are sent batches only this often if a replica has several, or if the
/// node's rounds are long, which shows that it has packets to save.
const AUDITORS_EVERY: Duration = Duration::from_millis(100);
const LONG_ROUND: Duration = Duration::from_millis(4);
/// Each reader costs a socket write, so a replica that has many sends to them less often, and more at once.
const UNPACED_FEEDS: usize = 16;
const PAUSE_PER_FEED: Duration = Duration::from_micros(100);
const PAUSE_MAX: Duration = Duration::from_millis(15);
const PART_BYTES: usize = 32 << 10;
const FEEDS_MAX: usize = 4096;

/// The feeds that one replica serves.
pub struct Feeds {
    group: GroupId,
    open: Vec<Feed>,
    /// The feeds that have lately been opened with a feed snapshot, and when, even if they have ended since.
    begun: Vec<(Peer, FeedId, Moment)>,
    /// Those that are level are sent nothing before this.
    pump_at: Moment,
    pub empty_run: EmptyRun,
}

struct Feed {
    reader: Peer,
    id: FeedId,
    detail: Detail,
    renewed: Moment,
    stage: Stage,
}

enum Stage {
    /// The feed snapshot is taken when its turn comes.
    Queued(Option<Since>),
    FeedSnapshot(Box<FeedSnapshot>),
    Batches(Box<Cursor>),
}

struct Cursor {
    /// The next entry to read.
    next: u64,
    sent: Position,
    /// The stamp that its reader has at `sent`, until the log has been found to have it too.
    claimed: Option<Stamp>,
    /// It has once read all that was applied, and has been sent each batch as it came since.
    level: bool,
    /// What it has read and not sent, and until when that may wait.
    parcel: Parcel,
    due: Option<Moment>,
    /// Its reader's frames are waiting for it to reach this stamp.
    awaited: Option<Stamp>,
}

impl Feeds {
    pub(super) fn new(group: GroupId, now: Moment) -> Self {
        Self { group, open: Vec::new(), begun: Vec::new(), empty_run: EmptyRun::default(), pump_at: now }
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether players may be waiting for one of them, as none does for an auditor.
    pub fn has_watchers(&self) -> bool {
        self.open.iter().any(|feed| !feed.detail.stories)
    }

    fn job(&self, reader: Peer, id: FeedId) -> Job {
        Job { group: self.group, reader, track: id.track }
    }

    pub fn close(&mut self, node: &mut NodeContext, reader: Peer, id: FeedId) {
        if let Some(index) = self.open.iter().position(|feed| (feed.reader, feed.id) == (reader, id)) {
            self.open.remove(index);
            node.backfills.leave(self.job(reader, id));
        }
    }

    /// `None` for a feed that it does not know. Otherwise the last position sent, if its feed snapshot is done.
    pub fn renew(&mut self, now: Moment, reader: Peer, id: FeedId) -> Option<Option<Position>> {
        let feed = self.open.iter_mut().find(|feed| (feed.reader, feed.id) == (reader, id))?;
        feed.renewed = now;
        Some(if let Stage::Batches(cursor) = &feed.stage { Some(cursor.sent) } else { None })
    }

    /// Sends a reader's feeds up to `stamp` as soon as that has committed, even if they have nothing that it asked for.
    pub fn hasten(&mut self, reader: Peer, stamp: Stamp) {
        for feed in self.open.iter_mut().filter(|feed| feed.reader == reader) {
            if let Stage::Batches(cursor) = &mut feed.stage {
                cursor.awaited = Some(stamp);
            }
        }
    }

    pub(super) fn expire(&mut self, node: &NodeContext) {
        self.open.retain(|feed| node.now - feed.renewed < EXPIRES_AFTER);
        self.begun.retain(|(.., opened)| node.now - *opened < EXPIRES_AFTER);
    }

    /// Ends every feed, and sends its reader to `hint`.
    pub(super) fn end_all(&mut self, node: &mut NodeContext, hint: Option<zonedb_model::NodeId>) {
        let why = Ending::NotHere(hint);
        self.open.drain(..).for_each(|feed| end(node, feed.reader, feed.id, why));
    }

    /// The oldest entry that some feed has yet to send.
    pub(super) fn oldest_entry(&self) -> Option<u64> {
        self.open.iter().filter_map(Feed::next_entry).min()
    }

    /// A reader that renews its feed and does not read it must not hold the log for ever.
    pub(super) fn end_before(&mut self, node: &mut NodeContext, oldest: u64) {
        let is_stuck = |feed: &mut Feed| {
            node.backfills.congested.contains(&feed.reader)
                && feed.next_entry().is_some_and(|next| next < oldest)
        };
        for feed in self.open.extract_if(.., is_stuck).collect::<Vec<_>>() {
            end(node, feed.reader, feed.id, Ending::Trimmed);
        }
    }

    /// Sends to the feeds that are level. Returns when to go on, if anything is left to send.
    pub(super) fn pump(
        &mut self,
        node: &mut NodeContext,
        log: &Log,
        applied: u64,
        machine: &Machine,
    ) -> Option<Moment> {
        if node.now < self.pump_at {
            return self.open.first().map(|_| self.pump_at);
        }
        let (feeds, effects) = (&mut self.open, node.effects.len());
        let (upto, mut digests) = (last_to_feed(log, applied), Digests::default());
        let holds_auditors =
            node.rounds.length() >= LONG_ROUND || feeds.iter().filter(|feed| feed.detail.stories).count() > 1;
        let pump = |feed: &mut Feed| {
            let held = if holds_auditors { feed.hold_if_auditor(node.now, upto) } else { None };
            held.or_else(|| {
                feed.send_batches(node, log, (upto, machine), usize::MAX, &mut digests);
                feed.due()
            })
        };
        let again = feeds.iter_mut().filter(|feed| feed.owed().is_none()).filter_map(pump).min();
        if feeds.len() > UNPACED_FEEDS && node.effects.len() > effects {
            self.pump_at = node.now + (PAUSE_PER_FEED * feeds.len() as u32).min(PAUSE_MAX);
        }
        again
    }
}

impl Replica {
    pub fn open_feed(
        &mut self,
        node: &mut NodeContext,
        reader: Peer,
        id: FeedId,
        start: Start,
        detail: Detail,
    ) {
        let is_replaced = |feed: &Feed| (feed.reader, feed.id.track) == (reader, id.track);
        if self.feeds.open.iter().any(|feed| is_replaced(feed) && feed.id.opening >= id.opening) {
            return;
        }
        // A late copy of its request must not get a second snapshot, whose parts the reader could join to the first's.
        if self.feeds.begun.iter().any(|(other, begun, _)| (*other, *begun) == (reader, id)) {
            rare!("node: an ended feed is opened again");
            return end(node, reader, id, Ending::NotHere(self.writer_hint(node)));
        }
        self.feeds.open.retain(|feed| !is_replaced(feed));
        let stage = match start {
            _ if !self.may_serve(node) || self.feeds.open.len() >= FEEDS_MAX => {
                return end(node, reader, id, Ending::NotHere(self.writer_hint(node)));
            }
            Start::FeedSnapshot(since) => Stage::Queued(since),
            Start::After(sent) | Start::AfterStamped(sent, _) if sent < self.log().base().position => {
                rare!("node: a feed asked for what was trimmed");
                return end(node, reader, id, Ending::Trimmed);
            }
            Start::After(sent) | Start::AfterStamped(sent, _) => {
                let claimed = if let Start::AfterStamped(_, stamp) = start { Some(stamp) } else { None };
                let next = self.log().first_not(|slot| slot.position <= sent).min(self.applied + 1);
                Stage::Batches(Cursor { claimed, ..Cursor::new(next, sent) }.into())
            }
        };
        let feed = Feed { reader, id, detail, renewed: node.now, stage };
        let owed = feed.owed().expect("a new feed is not level");
        if !node.backfills.enter(
            node.now,
            self.feeds.job(reader, id),
            owed,
            node.config.limits.feed_snapshots_waiting,
        ) {
            rare!("node: a picture is refused");
            node.metrics.feed_snapshots_refused += 1;
            return end(node, reader, id, Ending::Busy);
        }
        self.feeds.begun.extend(matches!(start, Start::FeedSnapshot(_)).then_some((reader, id, node.now)));
        self.feeds.open.push(feed);
    }

    /// A follower on an unwell node would lag, so it leaves its readers to the writer.
    pub(super) fn may_serve(&self, node: &NodeContext) -> bool {
        let has_better = !self.consensus.is_leader() && self.leader().is_some();
        self.caught_up && !(node.health() >= Health::Unwell && has_better)
    }

    /// Why it may never hear of another commit. Nobody tells a follower that it has left its group, so one that is
    /// being replaced cannot know whether the shard is quiet.
    pub(super) fn why_stranded(&self, node: &NodeContext) -> Option<Ending> {
        if self.consensus.leaderless_for(node.now) >= LEADERLESS_MAX {
            return Some(Ending::Leaderless);
        }
        let is_leaving = node.placement(self.group).leaving.iter().any(|(id, _)| *id == self.id);
        (is_leaving && !self.consensus.is_leader()).then(|| Ending::NotHere(self.writer_hint(node)))
    }

    pub(super) fn end_feeds(&mut self, node: &mut NodeContext) {
        self.feeds.end_all(node, self.writer_hint(node));
    }

    pub(super) fn tend_feeds(&mut self, node: &mut NodeContext) {
        let (log, applied) = (self.consensus.log(), self.applied);
        for feed in self.feeds.open.extract_if(.., |feed| feed.has_diverged(log, applied)) {
            rare!("node: a reader has transactions that the shard has lost");
            end(node, feed.reader, feed.id, Ending::Diverged);
        }
        if let Some(seen) = self.feeds.open.iter().filter_map(|feed| Some(feed.claim()?.0)).max()
            && let Some(mut writing) = self.writing()
        {
            writing.commit_if_behind(node, seen);
        }
        if !self.may_serve(node) {
            self.end_feeds(node);
        } else if let Some(why) = self.why_stranded(node) {
            let drained = |feed: &mut Feed| feed.owed().is_none() && feed.due().is_none();
            for feed in self.feeds.open.extract_if(.., drained) {
                rare!("node: a stranded replica ended a feed");
                end(node, feed.reader, feed.id, why);
            }
        }
    }

    /// Sends one piece to a feed that is not level, and returns what it is owed after that.
    pub fn backfill(&mut self, node: &mut NodeContext, job: Job) -> Option<Owed> {
        let log = self.consensus.log();
        let (upto, game_version) = (last_to_feed(log, self.applied), self.machine.game_version());
        let feed = self
            .feeds
            .open
            .iter_mut()
            .find(|feed| (feed.reader, feed.id.track) == (job.reader, job.track))?;
        let work = match &mut feed.stage {
            Stage::Queued(since) => {
                let retained = self.checkpoints.first_retained();
                let start = since.map_or(u64::MAX, |since| start_of_past(node, log, since, retained));
                let mut feed_snapshot =
                    FeedSnapshot::take(self.machine.shard(), log, self.applied, start, feed.detail);
                if let (Some(Since::Position(position)), Peer::Gateway(_)) = (*since, feed.reader)
                    && !feed_snapshot.has_lull_at(position)
                    && let Some(run) =
                        self.feeds.empty_run.between(log, position, feed_snapshot.next_entry() - 1)
                {
                    feed_snapshot.begin_after(run);
                }
                let work = feed_snapshot.work_to_take();
                feed.stage = Stage::FeedSnapshot(Box::new(feed_snapshot));
                work
            }
            Stage::FeedSnapshot(feed_snapshot) => {
                let (index, part, work) =
                    feed_snapshot.next_part(log, node.config.limits.piece_bytes.min(PART_BYTES));
                if let Part::End(outline) = &part {
                    feed.stage =
                        Stage::Batches(Cursor::new(feed_snapshot.next_entry(), outline.position).into());
                }
                node.send(
                    feed.reader,
                    Message::FeedEvent(FeedEvent::Part { feed: feed.id, index, part, game_version }),
                );
                work
            }
            Stage::Batches(_) => {
                feed.send_batches(node, log, (upto, &self.machine), PART_BYTES, &mut Digests::default())
            }
        };
        node.budgets.spend_on_feeds(work);
        feed.owed()
    }
}

impl Cursor {
    fn new(next: u64, sent: Position) -> Self {
        Self { next, sent, claimed: None, level: false, parcel: Parcel::default(), due: None, awaited: None }
    }
}

impl Feed {
    /// `None` once it is level.
    fn owed(&self) -> Option<Owed> {
        match &self.stage {
            Stage::Batches(cursor) if cursor.level => None,
            _ if self.detail.stories => Some(Owed::Audit),
            Stage::Batches(_) => Some(Owed::Backlog),
            Stage::Queued(_) | Stage::FeedSnapshot(_) => Some(Owed::FeedSnapshot),
        }
    }

    /// The last transaction that its reader has, unless the log is known to have that too.
    fn claim(&self) -> Option<(Position, Stamp)> {
        let Stage::Batches(cursor) = &self.stage else { return None };
        Some((cursor.sent, cursor.claimed?))
    }

    fn has_diverged(&self, log: &Log, applied: u64) -> bool {
        self.claim().is_some_and(|(position, stamp)| log.contradicts(applied, position, stamp))
    }

    fn due(&self) -> Option<Moment> {
        if let Stage::Batches(cursor) = &self.stage { cursor.due } else { None }
    }

    fn next_entry(&self) -> Option<u64> {
        match &self.stage {
            Stage::Queued(_) => None,
            Stage::FeedSnapshot(feed_snapshot) => Some(feed_snapshot.next_entry()),
            Stage::Batches(cursor) => Some(cursor.next),
        }
    }

    /// Returns until when it is held.
    fn hold_if_auditor(&mut self, now: Moment, applied: u64) -> Option<Moment> {
        let Stage::Batches(cursor) = &mut self.stage else { return None };
        if !self.detail.stories || cursor.next > applied {
            return None;
        }
        Some(*cursor.due.get_or_insert(on_grid(now + AUDITORS_EVERY, AUDITORS_EVERY)))
            .filter(|due| *due > now)
    }

    /// Stops early once it has done `most` work. Returns how much it did.
    fn send_batches<'log>(
        &mut self,
        node: &mut NodeContext,
        log: &'log Log,
        (applied, machine): (u64, &Machine),
        most: usize,
        digests: &mut Digests<'log>,
    ) -> usize {
        let has_diverged = self.has_diverged(log, applied);
        let Stage::Batches(cursor) = &mut self.stage else { return 0 };
        if has_diverged {
            // It is owed nothing, and `tend_feeds` ends it.
            cursor.level = true;
            return 0;
        }
        cursor.claimed.take_if(|_| log.base_at(applied).is_some_and(|last| last.position >= cursor.sent));
        let mut work = 0;
        loop {
            let more = cursor.next <= applied && work < most;
            if let Some(slot) = log.slot(cursor.next).filter(|slot| more && slot.position > cursor.sent) {
                work += cursor.parcel.add(slot, self.detail, digests);
            }
            cursor.next += u64::from(more);
            if cursor.awaited.take_if(|stamp| cursor.parcel.reaches(*stamp)).is_some() {
                cursor.due = Some(node.now);
            }
            let is_due = cursor.parcel.has_news() || cursor.due.is_some_and(|due| due <= node.now);
            if (cursor.parcel.is_full(self.detail) || !more && is_due)
                && let Some(batch) = cursor.parcel.take(machine.lull())
            {
                let game_version = machine.game_version();
                (cursor.sent, cursor.due) = (batch.last(), None);
                node.send(
                    self.reader,
                    Message::FeedEvent(FeedEvent::Batch { feed: self.id, batch, game_version }),
                );
            }
            if !more {
                break;
            }
        }
        let due = cursor.due.unwrap_or(on_grid(node.now + NO_NEWS_EVERY, NO_NEWS_EVERY));
        cursor.due = (!cursor.parcel.is_empty()).then_some(due);
        cursor.level = cursor.next > applied;
        work
    }
}

fn end(node: &mut NodeContext, reader: Peer, feed: FeedId, why: Ending) {
    node.send(reader, Message::FeedEvent(FeedEvent::Ended { feed, why }));
}

fn last_to_feed(log: &Log, applied: u64) -> u64 {
    if Bug::FeedUncommitted.is_planted() { log.end().index } else { applied }
}
