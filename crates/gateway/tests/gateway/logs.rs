//! A world of shards whose transactions a test writes by hand, and the node that serves them to a rig's gateway.

use crate::rig::Rig;
use std::collections::BTreeMap;
use std::time::Duration;
use zonedb_format::feed::{Ending, FeedEvent, FeedId, FeedRequest, Outline, Part, Since, Start};
use zonedb_format::log::{Batch, Change, Dependency, Expected, Lull, Receipt, RowTransfer, Transit, Txn};
use zonedb_format::request::{Answer, Ask, Decline, Outcome};
use zonedb_format::sifting::{Digest, Sifted};
use zonedb_format::{FeedFilter, Message};
use zonedb_gateway::{Config, ConnectionId};
use zonedb_model::schema::Schema;
use zonedb_model::*;
use zonedb_protocol::{ClientMessage, Frame, Op, ServerMessage, Subscription, SubscriptionId, Token};
use zonedb_script::Sources;

/// Every text that a test looks for is in a column of this name.
const TEXT: &str = "text";
pub const ZONES: usize = 3;

#[derive(Clone, Default)]
pub struct Log {
    txns: Vec<Txn>,
    /// How many of them no feed snapshot has any more.
    pub trimmed: usize,
    /// How many of them it had at each restart.
    pub restarts: Vec<usize>,
    /// How many more a feed snapshot has than were asked for.
    pub extra_past: usize,
    /// How far its writer's clock is ahead of the others.
    pub ahead: Duration,
    /// Whether feeds get blanks for the transactions that their feed filters do not ask for.
    pub is_sifted: bool,
    /// Its node is of release 0.5, whose batches do not say that they are part of a lull.
    pub hides_lulls: bool,
    rows: BTreeMap<RowId, Cells>,
    condemned: Vec<Row>,
    outline: Outline,
    sent: BTreeMap<ShardId, u64>,
}

pub struct World {
    pub rig: Rig,
    pub logs: Vec<Log>,
    /// The shards whose feeds send nothing.
    pub silent: Vec<ShardId>,
    /// The shards whose feeds fail.
    pub stopped: Vec<ShardId>,
    /// The homes that answer no search.
    pub unsearchable: Vec<ShardId>,
    /// Where the node says that calls have committed.
    pub answer: (ShardId, Position),
    /// All that the client has been told since it connected.
    pub told: Vec<ServerMessage>,
    /// Those of the client, when it next resumes.
    pub roles: Vec<String>,
    /// Those of the gateway on which it next resumes, if there are any.
    pub seal_keys: Vec<[u8; 16]>,
    /// That of the gateway on which the client next resumes.
    pub schema: Schema,
    /// The time from one transaction to the next.
    pub pace: Duration,
    /// How long a feed snapshot takes to arrive.
    pub feed_snapshot_delay: Duration,
    /// The feeds whose snapshots are on their way, and when each arrives.
    delayed: Vec<(FeedId, Moment)>,
    configure: fn(&mut Config),
    /// Each with the last position that it has had, or what feed snapshot it is waiting for.
    feeds: Vec<(FeedId, Start, FeedFilter)>,
    clock: u64,
    pub client: ConnectionId,
    subscriptions: Vec<Subscription>,
}

pub fn at(metres: i32) -> Value {
    Value::Point(Point { x: metres * 1000, y: 1000 })
}

pub fn text(text: &str) -> Value {
    Value::Text(text.into())
}

impl World {
    /// The client is player 1.
    pub fn new(game: &str, configure: fn(&mut Config)) -> Self {
        let schema =
            zonedb_script::compile_with_any_filters(&Sources::single(game), None, &Default::default())
                .unwrap()
                .schema;
        let mut rig = Rig::among(vec![None; ZONES], schema.clone(), configure);
        let (client, logs) = (rig.connect(1, None), vec![Log::default(); ZONES + 1]);
        let (silent, told, feeds, subscriptions) = Default::default();
        let (answer, roles, stopped) = Default::default();
        Self {
            rig,
            logs,
            silent,
            stopped,
            unsearchable: Vec::new(),
            answer,
            roles,
            seal_keys: Vec::new(),
            told,
            schema,
            pace: Duration::from_secs(2),
            feed_snapshot_delay: Duration::ZERO,
            delayed: Vec::new(),
            configure,
            feeds,
            clock: 0,
            client,
            subscriptions,
        }
    }

    pub fn grid() -> Grid {
        Grid { columns: ZONES as u16, rows: 1, zone_mm: 512_000 }
    }

    pub fn row(&self, table: &str, key: u64, columns: &[(&str, Value)]) -> Row {
        let table = self.schema.table_named(table).unwrap();
        let cells = columns.iter().map(|(name, value)| (table.column_named(name).unwrap().id, value.clone()));
        Row { id: RowId::new(table.id, Key(key)), cells: Cells::new(cells) }
    }

    pub fn owner(&self, table: &str, key: u64) -> Value {
        Value::Row(self.row(table, key, &[]).id)
    }

    fn commit(&mut self, shard: ShardId, change: Option<Change>, from: Option<(ShardId, Option<Seq>)>) {
        self.clock += self.pace.as_micros() as u64;
        let clock = self.clock + self.log(shard).ahead.as_micros() as u64;
        let stamp = Stamp(clock.max(self.log(shard).outline.stamp.0 + 1));
        let mut txn = Txn { stamp, changes: change.into_iter().collect(), ..Txn::default() };
        let source = from.map(|(from, seq)| (from, self.logs[usize::from(from.0)].outline.position, seq));
        let Log { txns, outline, .. } = &mut self.logs[usize::from(shard.0)];
        if let Some((from, now, seq)) = source {
            txn.dependencies.push(Dependency {
                shard: from,
                was: outline.dependencies.get(from).unwrap_or_default(),
                now,
            });
            outline.dependencies.set(from, now);
            txn.received = seq.map(|seq| Receipt { from, seq });
            outline.received.retain(|(other, _)| seq.is_none() || *other != from);
            outline.received.extend(seq.map(|seq| (from, seq)));
        }
        (outline.position, outline.stamp) = (outline.position.next(), txn.stamp);
        txns.push(txn);
    }

    fn holder(&self, id: RowId) -> Option<ShardId> {
        self.logs.iter().position(|log| log.rows.contains_key(&id)).map(|index| ShardId(index as u16))
    }

    pub fn log(&mut self, shard: ShardId) -> &mut Log {
        &mut self.logs[usize::from(shard.0)]
    }

    pub fn head(&self, shard: ShardId) -> (ShardId, Position) {
        (shard, self.logs[usize::from(shard.0)].outline.position)
    }

    pub fn insert(&mut self, shard: ShardId, row: Row) {
        self.log(shard).rows.insert(row.id, row.cells.clone());
        self.commit(shard, Some(Change::Insert(row)), None);
    }

    pub fn update(&mut self, Row { id, cells: new }: Row) {
        let shard = self.holder(id).unwrap();
        let cells = self.log(shard).rows.get_mut(&id).unwrap();
        let old = cells.view().only(new.view().columns());
        *cells = cells.view().patch(new.view());
        self.commit(shard, Some(Change::Update { id, old, new }), None);
    }

    /// The row's home hears of it.
    pub fn delete(&mut self, id: RowId) {
        let (shard, home) = (self.delete_unheard(id), Self::grid().home(id.key()));
        if home != shard {
            self.hear_of_deletion(id, shard);
        }
    }

    pub fn hear_of_deletion(&mut self, id: RowId, from: ShardId) {
        let home = Self::grid().home(id.key());
        let seq = self.log(from).sent.entry(home).or_default();
        *seq += 1;
        let seq = Seq(*seq);
        self.commit(home, Some(Change::Tombstone(id)), Some((from, Some(seq))));
    }

    /// Makes the shard's last transaction a step in the middle of a change.
    pub fn need_next(&mut self, shard: ShardId) {
        let Log { txns, outline, .. } = self.log(shard);
        let (was, now) = (outline.dependencies.get(shard).unwrap_or_default(), outline.position.next());
        txns.last_mut().unwrap().dependencies.push(Dependency { shard, was, now });
        outline.dependencies.set(shard, now);
    }

    pub fn delete_unheard(&mut self, id: RowId) -> ShardId {
        let shard = self.holder(id).unwrap();
        let cells = self.log(shard).rows.remove(&id).unwrap();
        self.commit(shard, Some(Change::Delete(Row { id, cells })), None);
        shard
    }

    /// Deletes an owner, and condemns its rows in the same transaction.
    pub fn delete_large(&mut self, owner: RowId) {
        let shard = self.delete_unheard(owner);
        let Log { rows, condemned, txns, .. } = self.log(shard);
        for (id, cells) in rows.extract_if(.., |_, cells| cells.place() == Place::With(owner)) {
            txns.last_mut().unwrap().changes.push(Change::Condemn(id));
            condemned.push(Row { id, cells });
        }
    }

    pub fn purge_one(&mut self, shard: ShardId) {
        let row = self.log(shard).condemned.pop().unwrap();
        self.commit(shard, Some(Change::Purge(row)), None);
    }

    /// The shard begins to expect the rows of a large owner, or has them all.
    pub fn set_expected(&mut self, shard: ShardId, expected: Expected, is_expected: bool) {
        self.log(shard).outline.expected = Box::from_iter(is_expected.then_some(expected));
        let change = if is_expected { Change::Expect(expected) } else { Change::Complete(expected) };
        self.commit(shard, Some(change), None);
    }

    /// A transaction that takes a message from another shard.
    pub fn hear_from(&mut self, shard: ShardId, from: ShardId) {
        self.commit(shard, None, Some((from, None)));
    }

    pub fn emit(&mut self, shard: ShardId, event: Row) {
        self.commit(shard, Some(Change::Emit(event)), None);
    }

    /// Sends a row on its way, with these columns changed. It is created if `from` does not hold it.
    pub fn depart(&mut self, from: ShardId, to: ShardId, Row { id, cells }: Row) -> Transit {
        let log = self.log(from);
        let (old, seq) = (log.rows.remove(&id), log.sent.entry(to).or_default());
        *seq += 1;
        let cells = old.as_ref().map_or(cells.clone(), |old| old.view().patch(cells.view()));
        let transit = Transit { row: Row { id, cells }, to, seq: Seq(*seq) };
        log.outline.transits.push(transit.clone());
        self.commit(from, Some(Change::Depart { transit: transit.clone(), old }), None);
        transit
    }

    /// The same, for a row that a call of the client's gives to its owner.
    pub fn give(&mut self, from: ShardId, via: ShardId, row: Row) -> (RowTransfer, Transit) {
        let Place::With(owner) = row.cells.place() else { panic!("a gift has an owner") };
        let transit = self.depart(from, via, row);
        let Log { txns, outline, .. } = self.log(from);
        let row_transfer =
            RowTransfer { caller: Key(1), session: SessionId(1), position: outline.position, owner, via };
        txns.last_mut().unwrap().changes.push(Change::Give(row_transfer));
        outline.row_transfers = outline.row_transfers.iter().copied().chain([row_transfer]).collect();
        (row_transfer, transit)
    }

    /// The giving shard hears that a row transfer has landed, and comes to need the head of another.
    pub fn hear_of_landing(&mut self, shard: ShardId, row_transfer: RowTransfer, needed: ShardId) {
        let row_transfers = &mut self.log(shard).outline.row_transfers;
        *row_transfers = row_transfers.iter().copied().filter(|other| *other != row_transfer).collect();
        self.commit(shard, Some(Change::Land(row_transfer)), Some((needed, None)));
    }

    pub fn travel(&mut self, from: ShardId, to: ShardId, row: Row) {
        let transit = self.depart(from, to, row);
        self.land(from, transit);
    }

    pub fn arrive(&mut self, from: ShardId, transit: &Transit) {
        let to = transit.to;
        self.log(to).rows.insert(transit.row.id, transit.row.cells.clone());
        self.commit(to, Some(Change::Arrive(transit.row.clone())), Some((from, Some(transit.seq))));
    }

    pub fn land(&mut self, from: ShardId, transit: Transit) {
        self.arrive(from, &transit);
        self.release(from, transit);
    }

    pub fn release(&mut self, from: ShardId, transit: Transit) {
        let to = transit.to;
        self.log(from).outline.transits.retain(|other| *other != transit);
        self.commit(from, Some(Change::Release(transit)), Some((to, None)));
    }

    pub fn subscribe(&mut self, query: &str, args: impl IntoIterator<Item = Value>) {
        let id = SubscriptionId(self.subscriptions.len() as u32 + 1);
        let subscription = Subscription { id, query: query.into(), args: Cells::numbered(args) };
        self.subscriptions.push(subscription.clone());
        self.send(ClientMessage::Subscribe(subscription));
    }

    pub fn send(&mut self, message: ClientMessage) {
        self.rig.gateway.on_client(self.rig.now, self.client, message);
    }

    pub fn frames(&self) -> impl Iterator<Item = &Frame> {
        self.told
            .iter()
            .filter_map(|it| if let ServerMessage::Frame(frame) = it { Some(frame) } else { None })
    }

    pub fn token(&self) -> Token {
        token_after(self.frames(), self.subscriptions.clone())
    }

    /// The client comes back on a gateway that has no mirrors.
    pub fn resume(&mut self, token: Token, floors: Frontier) {
        let (kept, version) =
            ((std::mem::take(&mut self.rig.answered), self.rig.features), self.rig.cluster_version);
        self.rig = Rig::among(vec![None; ZONES], self.schema.clone(), self.configure);
        (self.rig.answered, self.rig.features) = kept;
        if std::mem::replace(&mut self.rig.cluster_version, version) != version {
            self.rig.publish(self.schema.clone());
        }
        (self.rig.token, self.rig.floors, self.feeds, self.told) =
            (Some(token), floors, Vec::new(), Vec::new());
        self.rig.claims = access::Claims { roles: self.roles.clone(), values: Vec::new() }.into();
        self.rig.gateway.set_seal_keys(&self.seal_keys);
        self.client = self.rig.connect(1, Some(1));
    }

    /// The texts of all the events and rows that the client has been sent, in order.
    pub fn heard(&self) -> Vec<String> {
        let ops = self.frames().flat_map(|frame| &frame.sections).flat_map(|section| section.ops.iter());
        let text = |op: Result<Op, _>| match op.unwrap() {
            Op::Event { id, cells, .. }
            | Op::Insert { id, cells, .. }
            | Op::Update { id, cells, .. }
            | Op::Enter { id, cells } => {
                match cells.get(self.schema.table(id.table())?.column_named(TEXT)?.id)? {
                    Value::Text(text) => Some(text.to_string()),
                    _ => None,
                }
            }
            Op::Remove { .. } | Op::Leave { .. } => None,
        };
        ops.filter_map(text).collect()
    }

    /// Plays the node for this many seconds. It sends every row, whatever the feed filter.
    pub fn pass(&mut self, seconds: u64) {
        self.pass_briefly(seconds * 100);
    }

    pub fn pass_briefly(&mut self, hundredths: u64) {
        self.pass_in_steps(hundredths, Duration::from_millis(10));
    }

    pub fn pass_in_steps(&mut self, steps: u64, step: Duration) {
        (0..steps).for_each(|_| self.pass_and_feed(step));
    }

    /// The feeds send nothing until the end of the span.
    pub fn pass_and_feed(&mut self, span: Duration) {
        self.told.extend(self.rig.pass(span, |ask| match *ask {
            Ask::Close(zone, _) if self.stopped.contains(&zone) => Err(Decline::NotWriter(None)),
            Ask::Locate(row) if self.unsearchable.contains(&Self::grid().home(row.key())) => {
                Err(Decline::NotWriter(None))
            }
            Ask::Close(zone, stamp) => Ok(self.logs[usize::from(zone.0)].close(zone, stamp)),
            _ => serve(&self.logs, self.answer, ask),
        }));
        for request in std::mem::take(&mut self.rig.feed_requests) {
            let (FeedRequest::Open { feed, .. } | FeedRequest::Close(feed)) = request else { continue };
            self.feeds.retain(|(other, ..)| (other.shard, other.track) != (feed.shard, feed.track));
            if let FeedRequest::Open { start, feed_filter, .. } = request {
                if matches!(start, Start::FeedSnapshot(_)) && !self.feed_snapshot_delay.is_zero() {
                    self.delayed.push((feed, self.rig.now + self.feed_snapshot_delay));
                }
                self.feeds.push((feed, start, feed_filter));
            }
        }
        for (feed, ..) in self.feeds.extract_if(.., |(it, ..)| self.stopped.contains(&it.shard)) {
            self.rig.hear(Message::FeedEvent(FeedEvent::Ended { feed, why: Ending::Leaderless }));
        }
        self.feed();
    }

    pub fn has_feed_of(&self, shard: ShardId, row: RowId) -> bool {
        self.feeds.iter().any(|(feed, _, feed_filter)| feed.shard == shard && feed_filter.passes(row))
    }

    /// Sends each feed all that it lacks.
    pub fn feed(&mut self) {
        self.delayed.retain(|(_, due)| *due > self.rig.now);
        let sends = |feed: &FeedId| {
            !self.silent.contains(&feed.shard) && self.delayed.iter().all(|(it, _)| it != feed)
        };
        for (feed, start, feed_filter) in self.feeds.iter_mut().filter(|(it, ..)| sends(it)) {
            let log = &self.logs[usize::from(feed.shard.0)];
            let events =
                log.feed(*feed, *feed_filter, std::mem::replace(start, Start::After(log.outline.position)));
            events.into_iter().for_each(|event| self.rig.hear(Message::FeedEvent(event)));
        }
    }
}

fn serve(logs: &[Log], answer: (ShardId, Position), ask: &Ask) -> Result<Answer, Decline> {
    let Ask::Locate(row) = ask else {
        return Ok(Answer::Done {
            shard: answer.0,
            position: answer.1,
            outcome: Outcome::Committed(Value::Null),
        });
    };
    let holder = logs.iter().position(|log| log.rows.contains_key(row));
    let shard = holder.map_or(World::grid().home(row.key()), |index| ShardId(index as u16));
    let outcome = Outcome::Committed(Value::Bool(holder.is_some()));
    Ok(Answer::Done { shard, position: logs[usize::from(shard.0)].outline.position, outcome })
}

impl Log {
    pub fn stamp(&self) -> Stamp {
        self.outline.stamp
    }

    pub fn close(&mut self, shard: ShardId, stamp: Stamp) -> Answer {
        if self.outline.stamp < stamp {
            (self.outline.position, self.outline.stamp) = (self.outline.position.next(), stamp);
            self.txns.push(Txn { stamp, ..Txn::default() });
        }
        Answer::Done { shard, position: self.outline.position, outcome: Outcome::Committed(Value::Null) }
    }

    fn after(&self, count: usize, feed_filter: FeedFilter) -> Option<Batch> {
        let txns = self.txns.get(count..).filter(|txns| !txns.is_empty())?;
        let mut bytes: Vec<u8> = txns.iter().flat_map(codec::encode).collect();
        let (first, stamp) = (Position(count as u64 + 1), self.outline.stamp);
        if self.is_sifted && feed_filter != FeedFilter::ALL {
            let mut sifted = Sifted::default();
            sifted.add(&Digest::of(&bytes, txns.len() as u32).unwrap(), feed_filter);
            bytes = sifted.finish();
        }
        let is_quiet = txns.iter().all(Txn::is_empty) && self.restarts.iter().all(|had| *had < count);
        let lull = Lull { after: Position(count as u64), stamp, last: self.outline.position };
        let lull = (is_quiet && !self.hides_lulls).then_some(lull);
        let count = txns.len() as u32;
        Some(Batch { first, count, stamp, txns: bytes.into(), ..Batch::default() }.with_lull(lull))
    }

    fn contradicts(&self, position: Position, stamp: Stamp) -> bool {
        let found = self.txns.iter().position(|txn| txn.stamp >= stamp);
        found.is_some_and(|index| (index as u64 + 1, self.txns[index].stamp) != (position.0, stamp))
            && position > Position(0)
    }

    fn feed(&self, feed: FeedId, feed_filter: FeedFilter, start: Start) -> Vec<FeedEvent> {
        let skipped = match start {
            Start::AfterStamped(position, stamp) if self.contradicts(position, stamp) => {
                return vec![FeedEvent::Ended { feed, why: Ending::Diverged }];
            }
            Start::After(position) | Start::AfterStamped(position, _) => {
                return Vec::from_iter(
                    self.after(position.0 as usize, feed_filter).map(|batch| FeedEvent::Batch {
                        feed,
                        batch,
                        game_version: 1,
                    }),
                );
            }
            Start::FeedSnapshot(None) => self.txns.len(),
            Start::FeedSnapshot(Some(Since::Position(position))) => self.txns.len().min(position.0 as usize),
            Start::FeedSnapshot(Some(Since::Stamp(stamp))) => {
                self.txns.partition_point(|txn| txn.stamp <= stamp)
            }
        };
        let skipped = skipped.saturating_sub(self.extra_past).max(self.trimmed);
        let stamp_before_past = self.txns[..skipped].last().map_or(Stamp(0), |txn| txn.stamp);
        let rows = self.rows.iter().map(|(id, cells)| Row { id: *id, cells: cells.clone() });
        let parts = [
            Part::Rows(rows.collect()),
            Part::Condemned(self.condemned.clone()),
            Part::Past(Vec::from_iter(self.after(skipped, feed_filter))),
            Part::End(Outline { stamp_before_past, ..self.outline.clone() }),
        ];
        let is_closing = |txn: &Txn| txn.changes.is_empty() && txn.dependencies.is_empty();
        let after =
            self.txns[..skipped].iter().rposition(|txn| !is_closing(txn)).map_or(0, |index| index + 1);
        let firsts = self.restarts.iter().map(|had| had + 1).filter(|it| (after + 1..=skipped).contains(it));
        let starts = Vec::from_iter([after].into_iter().chain(firsts).chain([skipped + 1]));
        let lulls = starts.windows(2).filter(|_| after < skipped).map(|pair| {
            let stamp = self.txns[..pair[0]].last().map_or(Stamp(0), |txn| txn.stamp);
            Part::Lull(Lull { after: Position(pair[0] as u64), stamp, last: Position(pair[1] as u64 - 1) })
        });
        let parts = lulls.chain(parts);
        (0..).zip(parts).map(|(index, part)| FeedEvent::Part { feed, index, part, game_version: 1 }).collect()
    }
}

/// The token of a client that has had these frames, from the first of a connection on.
pub fn token_after<'a>(frames: impl Iterator<Item = &'a Frame>, subscriptions: Vec<Subscription>) -> Token {
    let mut seal = Vec::new();
    let last = frames.inspect(|frame| frame.update_seal(&mut seal)).last().expect("a frame has come");
    Token { subscriptions, frontier: last.frontier.clone(), seal: seal.into() }
}
