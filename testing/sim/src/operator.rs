//! The operator: founds the cluster, publishes, loads and drains, by the same messages as the real tool.
//!
//! It is on the faulty network too, and sends each task again every round until it is answered.

use crate::agenda::Host;
use crate::bot::{IDLE_PLAYERS, anywhere};
use crate::dice::Dice;
use crate::network::node_id;
use crate::nodes::member;
use crate::scenario::Scenario;
use crate::sim::{Phase, Sim};
use std::collections::{BTreeMap, VecDeque};
use zonedb_format::map::{Map, World};
use zonedb_format::operator::{DirectoryOrder, Order, Response};
use zonedb_format::request::{Answer, Ask, Decline, Load, Outcome, Reply, Request};
use zonedb_format::shared::Upload;
use zonedb_format::{Message, Peer};
use zonedb_model::{Cells, HistoryId, Key, NewRow, RowId, ShardId, Value};

pub const OPERATOR: Peer = Peer::Operator(1);

#[derive(Clone)]
pub enum Task {
    Order(Order),
    Ask(ShardId, Ask),
}

pub struct Operator {
    /// By ticket.
    tasks: BTreeMap<u64, Task>,
    tickets: u64,
    first_map: Box<Map>,
    /// The steps of founding that are still to come, last first. Each waits for the one before.
    steps: Vec<Vec<Task>>,
    /// The parts of a change to the shared tables that are still to be sent.
    pub parts: VecDeque<Upload>,
}

impl Operator {
    pub fn new(scenario: &Scenario, dice: &mut Dice) -> Self {
        let Scenario { grid, retention, replicas, .. } = *scenario;
        let bits = dice.bits();
        let world = World { history: HistoryId(bits >> 11), grid, replicas, retention };
        let founders = (0..scenario.founders).map(|index| (node_id(index), member(scenario, index)));
        let mut map = zonedb_directory::found(world, founders.collect()).expect("there are machines enough");
        if bits.is_multiple_of(4) {
            // An upgraded world starts from such a map.
            map.ticks_from = None;
        }
        let publish = DirectoryOrder::Publish { game: scenario.edition.game(1).clone(), replacing: 0 };
        let steps = vec![first_rows(scenario, dice), vec![Task::Order(Order::Directory(publish))]];
        Self { tasks: BTreeMap::new(), tickets: 0, first_map: Box::new(map), steps, parts: VecDeque::new() }
    }

    /// One that founds a restored world, and waits until each of its shards takes a write.
    pub fn restoring(map: Map) -> Self {
        let write = |shard| Task::Ask(shard, Ask::Load(Load { id: map.world.history.0, rows: Vec::new() }));
        let steps = vec![map.shards().map(write).collect()];
        Self { tasks: BTreeMap::new(), tickets: 0, first_map: Box::new(map), steps, parts: VecDeque::new() }
    }

    pub fn add(&mut self, task: Task) {
        self.tickets += 1;
        self.tasks.insert(self.tickets, task);
    }

    pub fn is_idle(&self) -> bool {
        self.tasks.is_empty() && self.steps.is_empty() && self.parts.is_empty()
    }

    /// Whether a part of a change to the shared tables is unanswered.
    pub fn is_uploading(&self) -> bool {
        self.tasks.values().any(|task| matches!(task, Task::Ask(_, Ask::Upload(_))))
    }
}

/// Some clients' players are left out, to be made by their own `join`.
fn first_rows(scenario: &Scenario, dice: &mut Dice) -> Vec<Task> {
    let (grid, schema) = (scenario.grid, &scenario.edition.game(1).schema);
    let table = |name| schema.table_named(name).expect("the game is Driftmere").id;
    let payload = Value::Bytes(vec![1; scenario.payload_bytes]);
    let row = |name, key, place, numbers: &[i64]| {
        let cells =
            [place].into_iter().chain(numbers.iter().map(|&int| Value::Int(int))).chain([payload.clone()]);
        NewRow { table: table(name), key, cells: Cells::numbered(cells) }
    };
    let mut loads = BTreeMap::<_, Vec<_>>::new();
    for key in (1..=scenario.players() as u64 + IDLE_PLAYERS).map(Key) {
        if dice.chance(0.9) {
            let rows = loads.entry(grid.home(key)).or_default();
            rows.push(row(
                "player",
                Some(key),
                Value::Point(anywhere(grid, dice)),
                &[dice.roll(1..=100), 1000],
            ));
            let owner = Value::Row(RowId::new(table("player"), key));
            rows.extend((0..dice.pick(&[0, 1, 2])).map(|_| row("item", None, owner.clone(), &[])));
        }
    }
    for _ in 0..dice.roll(5..25) {
        let (at, hp) = (anywhere(grid, dice), [dice.roll(1..=100)]);
        let (name, numbers) = dice.pick(&[("item", &[][..]), ("item", &[]), ("npc", &hp), ("prop", &[])]);
        let shard = grid.shard_at(at).expect("it is in the world");
        loads.entry(shard).or_default().push(row(name, None, Value::Point(at), numbers));
    }
    loads
        .into_iter()
        .map(|(shard, rows)| Task::Ask(shard, Ask::Load(Load { id: dice.bits(), rows })))
        .collect()
}

impl Sim {
    pub fn operate(&mut self) {
        if self.stage() {
            return;
        }
        if self.phase == Phase::Founding && self.newest_map().is_none() {
            return self.order_once(0, Order::Found(self.operator.first_map.clone()));
        }
        let operator = &mut self.operator;
        if operator.tasks.is_empty() {
            operator.steps.pop().into_iter().flatten().for_each(|task| operator.add(task));
        }
        for ticket in Vec::from_iter(operator.tasks.keys().copied()) {
            let node = self.dice.roll(0..self.nodes.len());
            self.attempt(ticket, Peer::Node(node_id(node)));
        }
        self.upload_prices();
    }

    /// Adds a task, and does not leave its first attempt to the next round.
    pub fn add_and_attempt(&mut self, task: Task) {
        self.operator.add(task);
        let node = self.dice.roll(0..self.nodes.len());
        self.attempt(self.operator.tickets, Peer::Node(node_id(node)));
    }

    fn attempt(&mut self, ticket: u64, node: Peer) {
        let message = match self.operator.tasks.get(&ticket).cloned() {
            Some(Task::Order(order)) => Message::Order { ticket, order },
            Some(Task::Ask(shard, ask)) => Message::Request(Request { ticket, shard, awaiting: None, ask }),
            None => return,
        };
        self.send((Host::Operator, OPERATOR), node, message);
    }

    /// An order that is not sent again, and whose answer nobody waits for.
    pub fn order_once(&mut self, node: usize, order: Order) {
        self.send((Host::Operator, OPERATOR), Peer::Node(node_id(node)), Message::Order { ticket: 0, order });
    }

    pub fn tell_operator(&mut self, from: Peer, message: Message) {
        match message {
            Message::Response { ticket, response: Response::NotWriter(hint) }
            | Message::Reply(Reply { ticket, result: Err(Decline::NotWriter(hint)), .. }) => {
                // Two stale nodes may name each other, so a hint is not always followed.
                if let Some(writer) =
                    hint.map(Peer::Node).filter(|&writer| writer != from && self.dice.chance(0.8))
                {
                    self.attempt(ticket, writer);
                }
            }
            Message::Reply(Reply {
                ticket,
                result: Ok(Answer::Done { outcome: Outcome::Rejected(why), .. }),
                ..
            }) if why == Upload::CONFLICT => {
                let is_latest = self.operator.tasks.remove(&ticket).is_some();
                self.operator.parts.retain(|_| !is_latest);
            }
            Message::Reply(Reply {
                result: Ok(Answer::Done { outcome: Outcome::Rejected(why), .. }),
                ..
            }) => {
                self.fail(format!("a load was rejected: {why}"));
            }
            Message::Response { response: Response::Waiting(_), .. } => {}
            Message::Response { ticket, .. } | Message::Reply(Reply { ticket, result: Ok(_), .. }) => {
                self.operator.tasks.remove(&ticket);
                if !self.operator.parts.is_empty() {
                    self.upload_prices();
                }
            }
            _ => {}
        }
    }
}
