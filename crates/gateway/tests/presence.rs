//! A gateway whose one shard takes no writes, while players come and go.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use zonedb_gateway::{Admitted, Config, ConnectionId, Effect, Gateway};
use zonedb_model::map::{Map, MapUpdate, Placement, World};
use zonedb_model::request::{Answer, Ask, Decline, Outcome, Reply};
use zonedb_model::schema::{Game, Schema};
use zonedb_model::*;
use zonedb_protocol::{ErrorCode, Hello, ServerMessage};

const NODE: NodeId = NodeId(1);
const LIMIT: usize = 200;

struct Rig {
    gateway: Gateway,
    now: Moment,
    shard_is_up: bool,
    /// The players that the shard has been told are gone.
    offline: BTreeSet<Key>,
}

fn map() -> Map {
    let grid = Grid { columns: 1, rows: 1, zone_mm: 512_000 };
    let replica = ReplicaId(1);
    let placement =
        Placement { replicas: vec![(replica, NODE)], leaving: vec![], writer: NODE, newest: replica };
    let schema = Schema { presence: Some(TableId(0)), ..Schema::default() };
    Map {
        version: 1,
        world: World { history: HistoryId(1), grid, replicas: 1, retention: Duration::from_secs(60) },
        nodes: BTreeMap::new(),
        gateways: BTreeMap::new(),
        directory: placement.clone(),
        placements: vec![placement],
        regions: BTreeMap::new(),
        game_version: 1,
        game: Game { schema, ..Game::default() }.into(),
    }
}

impl Rig {
    fn new() -> Self {
        let mut config = Config::new(GatewayId(1), String::new(), 1, [0; 16]);
        config.presences_owed = LIMIT;
        let gateway = Gateway::new(config, Moment(0));
        let mut rig = Self { gateway, now: Moment(0), shard_is_up: false, offline: BTreeSet::new() };
        rig.hear(Message::Map(MapUpdate::Whole(map().into())));
        rig
    }

    fn hear(&mut self, message: Message) {
        self.gateway.on_message(self.now, Peer::Node(NODE), message);
    }

    /// A player connects and leaves. The error is why it was turned away.
    fn visit(&mut self, player: u64) -> Result<(), ErrorCode> {
        let (id, admitted) =
            (ConnectionId(player), Admitted { caller: Key(player), is_guest: false, credential: None });
        let hello = Hello {
            credential: String::new(),
            session: SessionId(player),
            connection: 1,
            redirected: false,
            known: None,
            floors: Frontier::default(),
            answered: Frontier::default(),
            token: None,
        };
        self.gateway.on_connect(self.now, Timestamp(self.now.0), id, admitted, hello);
        self.gateway.on_disconnect(self.now, id);
        self.pass(Duration::from_millis(100)).map_or(Ok(()), Err)
    }

    /// Plays the node. Returns the code of any goodbye.
    fn pass(&mut self, span: Duration) -> Option<ErrorCode> {
        let (end, mut goodbye) = (self.now + span, None);
        while self.now < end {
            for effect in self.gateway.effects().collect::<Vec<_>>() {
                match effect {
                    Effect::Send(_, Message::Request(request)) => {
                        let result = self.serve(&request.ask);
                        self.hear(Message::Reply(Reply { ticket: request.ticket, result }));
                    }
                    Effect::Tell(_, ServerMessage::Goodbye(error)) => goodbye = Some(error.code),
                    _ => {}
                }
            }
            self.now = self.now + Duration::from_millis(10);
            self.hear(Message::Pong { map_version: 1 });
            self.gateway.poll(self.now);
        }
        goodbye
    }

    fn serve(&mut self, ask: &Ask) -> Result<Answer, Decline> {
        let (true, Ask::Presence(news)) = (self.shard_is_up, ask) else { return Err(Decline::Overloaded) };
        if news.online {
            assert!(!self.offline.contains(&news.row.key()), "a player who has left is announced");
        } else {
            self.offline.insert(news.row.key());
        }
        Ok(Answer::Done {
            shard: ShardId(0),
            position: Position(1),
            outcome: Outcome::Committed(Value::Null),
        })
    }
}

#[test]
fn news_that_cannot_be_delivered_is_bounded_and_none_is_lost() {
    let mut rig = Rig::new();
    let admitted: BTreeSet<_> = (1..1000).filter(|&player| rig.visit(player).is_ok()).map(Key).collect();
    assert!((LIMIT / 2..2 * LIMIT).contains(&admitted.len()), "{} were let in", admitted.len());
    assert_eq!(rig.visit(1000), Err(ErrorCode::Overloaded));

    rig.shard_is_up = true;
    rig.pass(Duration::from_secs(15));
    assert_eq!(rig.offline, admitted);
    assert_eq!(rig.visit(1001), Ok(()));
}
