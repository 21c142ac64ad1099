//! The checker, shown to fail. One short run on a real cluster is recorded, and found to keep every promise.
//! Each test then plants one fault in a copy of that record.

mod calls;
mod parts;
mod streams;
mod timers;

use crate::harness::relay::Hold;
use crate::harness::stage::*;
use std::borrow::Cow;
use std::sync::LazyLock;
use zonedb_checker::{Detail, Event, Promise, Record, Transcript, Verdict, check};
use zonedb_format::log::{Batch, Story, Txn};
use zonedb_model::{Cells, ColumnSet, Key, Moment, NewRow, Position, RowId, TableId, Value, codec};
use zonedb_protocol::{Frame, Op, Ops, ServerMessage};

/// The record's clients, in order.
const WALKER: usize = 0;
const WATCHER: usize = 3;

static RECORD: LazyLock<Record> = LazyLock::new(|| tokio::runtime::Runtime::new().unwrap().block_on(run()));

fn walker() -> RowId {
    RowId::new(PLAYER, Key(1))
}

/// The watcher sees one move in mid-flight, and then is away while the rest happens, so that it gets
/// all that in one frame.
async fn run() -> Record {
    let mut stage = Stage::apart().await;
    let walker = stage.player(at(90, 50)).await;
    let (neighbour, stranger) = (stage.player(at(80, 50)).await, stage.player(at(150, 50)).await);
    neighbour.commit(say(1, 0.001)).await;
    let (watcher, witness) = (stage.onlooker(0), stage.onlooker(0));
    let (both, witnessed) = (watcher.subscribe(city(A, B)).await, witness.subscribe(city(A, B)).await);
    walker.subscribe(view(30)).await;
    walker.subscribe(inventory()).await;
    watcher.sees_at(both, &walker, at(90, 50)).await;
    stage.hold(Hold::EnvelopesTo(B));
    watcher.passes(walker.commit(walk(at(101, 50))).await).await;
    stage.release();
    watcher.passes(walker.commit(walk(at(102, 50))).await).await;

    watcher.go_offline();
    let prop = |x| NewRow {
        table: TableId(2),
        key: None,
        cells: Cells::numbered([Value::Point(at(x, 5)), Value::Bytes(vec![1])]),
    };
    stage.operator.load([prop(5), prop(6)]).await.unwrap();
    let steps = [103, 91, 92, 93].map(|x| walk(at(x, 50)));
    for call in steps.into_iter().chain([give(&neighbour, 5), give(&stranger, 7), attack(&stranger)]) {
        walker.commit(call).await;
    }
    walker.answer(walker.send(give(&neighbour, 5000))).await;
    walker.commit(walk(at(94, 50))).await;
    witness.sees_at(witnessed, &walker, at(94, 50)).await;
    watcher.go_online(stage.gateway(0));
    watcher.sees_at(both, &walker, at(94, 50)).await;
    watcher.passes(walker.commit(walk(at(95, 50))).await).await;
    stage.finish_with_record().await.0
}

/// A copy of the record, unpacked.
struct Forgery {
    record: Record,
    /// By shard, from position 1.
    logs: Vec<Vec<(Txn, Story)>>,
    clients: Vec<Vec<(Moment, Event<'static>)>>,
}

impl Forgery {
    fn new() -> Self {
        let mut record = RECORD.clone();
        record.logs.iter_mut().for_each(|log| log.later.clear());
        let unpack =
            |batch: &Batch| batch.txns().flatten().zip(batch.stories().flatten()).collect::<Vec<_>>();
        let logs = record.logs.iter().map(|log| log.batches.iter().flat_map(unpack).collect()).collect();
        let clients = record.clients.iter().map(|client| client.events().collect()).collect();
        Self { record, logs, clients }
    }

    fn pack(self, detail: Detail) -> Record {
        let Self { mut record, logs, clients } = self;
        for (log, transactions) in record.logs.iter_mut().zip(logs) {
            log.batches = (1..)
                .zip(transactions)
                .map(|(position, transaction)| batch(position, &transaction))
                .collect();
        }
        for (client, events) in record.clients.iter_mut().zip(clients) {
            *client = Transcript::new(client.caller, client.session, detail);
            for (now, event) in events {
                match event {
                    Event::Received(message) => client.received(now, &message),
                    Event::Sent(message) => client.sent(now, &message),
                    other => client.push(now, &other),
                }
            }
        }
        record
    }

    fn received(&mut self, client: usize) -> impl DoubleEndedIterator<Item = &mut ServerMessage> {
        self.clients[client].iter_mut().filter_map(|(_, event)| match event {
            Event::Received(Cow::Owned(message)) => Some(message),
            _ => None,
        })
    }

    fn frames(&mut self, client: usize) -> impl DoubleEndedIterator<Item = &mut Frame> {
        self.received(client)
            .filter_map(|message| if let ServerMessage::Frame(frame) = message { Some(frame) } else { None })
    }

    /// The watcher's frame that takes the walker to this many metres east.
    fn frame_with(&mut self, x: i32) -> &mut Frame {
        let has_it = |frame: &&mut Frame| {
            frame.sections.iter().flat_map(|section| section.ops.iter().flatten()).any(|op| is_step(&op, x))
        };
        self.frames(WATCHER).find(has_it).unwrap()
    }

    /// Edits the ops of that frame, and is told which of them is the step.
    fn edit_step(&mut self, x: i32, edit: impl for<'a> FnOnce(&mut Vec<Op<'a>>, usize)) {
        let section = &mut self.frame_with(x).sections[0];
        let mut ops: Vec<_> = section.ops.iter().flatten().collect();
        let index = ops.iter().position(|op| is_step(op, x)).unwrap();
        edit(&mut ops, index);
        let mut packed = Vec::new();
        ops.iter().for_each(|op| op.pack(ColumnSet::ALL, &mut packed));
        section.ops = Ops(packed.into());
    }
}

fn batch(position: u64, (txn, story): &(Txn, Story)) -> Batch {
    let (txns, stories) = (codec::encode(txn).into(), codec::encode(story).into());
    Batch { first: Position(position), count: 1, stamp: txn.stamp, txns, stories, ..Batch::default() }
}

fn is_step(op: &Op, x: i32) -> bool {
    let (Op::Insert { id, cells, .. } | Op::Update { id, cells, .. } | Op::Enter { id, cells }) = op else {
        return false;
    };
    *id == walker() && cells.place() == zonedb_model::Place::At(at(x, 50))
}

#[track_caller]
fn is_caught_as(promise: Promise, plant: impl FnOnce(&mut Forgery)) -> Verdict {
    let mut forgery = Forgery::new();
    plant(&mut forgery);
    assert_broken(promise, &forgery.pack(Detail::Everything))
}

#[track_caller]
fn assert_broken(promise: Promise, record: &Record) -> Verdict {
    let verdict = check(record);
    assert!(verdict.broken.contains_key(&promise), "{promise:?} was not found broken: {verdict}");
    verdict
}

#[test]
fn a_copy_with_nothing_planted_keeps_every_promise() {
    let verdict = check(&Forgery::new().pack(Detail::Everything));
    assert!(verdict.held(), "{verdict}");
    assert_eq!(verdict.counts, check(&RECORD).counts);
}
