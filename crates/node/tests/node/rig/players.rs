//! Players who each make one call at a time, and send it until it is answered, as a gateway would.

use rand::Rng;
use rand::rngs::SmallRng;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::log::Receipt;
use zonedb_format::request::{Answer, Ask, Call, Decline, Outcome, Reply, Request};
use zonedb_model::*;

const RESEND_AFTER: Duration = Duration::from_millis(150);

struct Player {
    id: CallId,
    to: Point,
    shard: ShardId,
    awaiting: Option<Receipt>,
    node: NodeId,
    /// The last that gave no reply. Like a gateway, it does not follow the next hint to there.
    silent: Option<NodeId>,
    ticket: u64,
    send_at: Moment,
    began: Option<Moment>,
}

pub struct Players {
    grid: Grid,
    players: Vec<Player>,
    /// They begin no new call while this is false.
    pub active: bool,
    pub acknowledged: Vec<(CallId, ShardId, Position)>,
    /// From a call's first attempt to its answer.
    pub longest_wait: Duration,
    pub resends: u64,
    /// They waste no attempt on these nodes, as a gateway wastes none on a node to which it has no link.
    pub unlinked: Vec<NodeId>,
}

impl Players {
    pub fn new(grid: Grid, count: u64) -> Self {
        let player = |key| Player {
            id: CallId { caller: Key(key), session: SessionId(key), number: 0 },
            to: Point::default(),
            shard: grid.home(Key(key)),
            awaiting: None,
            node: NodeId(0),
            silent: None,
            ticket: key << 32,
            send_at: Moment(0),
            began: None,
        };
        let players = (1..=count).map(player).collect();
        Self {
            grid,
            players,
            active: false,
            acknowledged: Vec::new(),
            longest_wait: Duration::ZERO,
            resends: 0,
            unlinked: Vec::new(),
        }
    }

    pub fn give_up(&mut self) {
        self.players.iter_mut().for_each(|player| (player.began, player.ticket) = (None, player.ticket + 2));
    }

    pub fn are_answered(&self) -> bool {
        self.players.iter().all(|player| player.began.is_none())
    }

    pub fn run(&mut self, now: Moment, nodes: u32, random: &mut SmallRng) -> Vec<(NodeId, Message)> {
        let mut sent = Vec::new();
        for player in self.players.iter_mut().filter(|player| now >= player.send_at) {
            if player.began.is_none() {
                if !self.active {
                    continue;
                }
                let world = self.grid.world().max;
                if player.id.number == 0 || random.random_bool(0.3) {
                    player.to =
                        Point { x: random.random_range(0..world.x), y: random.random_range(0..world.y) };
                }
                (player.began, player.id.number) = (Some(now), player.id.number + 1);
            } else if player.ticket % 2 == 1 {
                self.resends += 1;
                player.silent = Some(player.node);
                player.node.0 += 1;
            }
            player.node.0 %= nodes;
            while self.unlinked.contains(&player.node) {
                player.node.0 = (player.node.0 + 1) % nodes;
            }
            // An odd ticket is one that has had no reply.
            player.ticket = (player.ticket + 1) | 1;
            player.send_at = now + RESEND_AFTER;
            sent.push((player.node, Message::Request(player.request())));
        }
        sent
    }

    pub fn on_reply(&mut self, now: Moment, reply: Reply) {
        let player = &mut self.players[(reply.ticket >> 32) as usize - 1];
        if reply.ticket != player.ticket {
            return;
        }
        player.ticket += 1;
        player.send_at = now + Duration::from_millis(10);
        match reply.result {
            Ok(Answer::Done { shard, position, outcome: Outcome::Committed(_) }) => {
                self.acknowledged.push((player.id, shard, position));
                self.longest_wait = self.longest_wait.max(now - player.began.take().unwrap());
            }
            Ok(answer) => panic!("{:?} was answered {answer:?}", player.id),
            Err(Decline::NotWriter(hint)) => {
                let hint = hint.filter(|hint| player.silent.take_if(|silent| silent == hint).is_none());
                player.node = hint.unwrap_or(NodeId(player.node.0 + 1));
            }
            Err(Decline::Elsewhere { shard, awaiting }) => {
                (player.shard, player.awaiting) = (shard, awaiting)
            }
            Err(Decline::NotArrived | Decline::Early | Decline::Overloaded) => {}
            Err(other) => panic!("{:?} was declined with {other:?}", player.id),
        }
    }
}

impl Player {
    fn request(&self) -> Request {
        let call = Call {
            id: self.id,
            row: RowId::new(TableId(0), self.id.caller),
            name: if self.id.number == 1 { "join" } else { "move" }.into(),
            args: Cells::numbered([Value::Point(self.to)]),
            after: None,
            arrival: None,
            settled_below: self.id.number,
            born: Timestamp(1_800_000_000_000_000 + self.began.unwrap().0),
            searched: None,
            game_version: 1,
            claims: None,
        };
        Request {
            ticket: self.ticket,
            shard: self.shard,
            awaiting: self.awaiting.map(Into::into),
            ask: Ask::Call(call),
        }
    }
}
