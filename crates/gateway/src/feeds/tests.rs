//! One shard's supply, against a node that the test plays.

use super::*;
use crate::Config;
use crate::effects::Effect;
use zonedb_model::feed::{Outline, Part, Start};
use zonedb_model::log::{Batch, Txn};
use zonedb_model::map::{Map, MapUpdate, Placement};
use zonedb_model::{GatewayId, Grid, HistoryId, ReplicaId, Stamp, TableId, codec};

const ZONE: ShardId = ShardId(0);
const NODE: NodeId = NodeId(1);

struct Rig(Context, Feeds);

impl Rig {
    /// With a mirror of one table, at position 10.
    fn new() -> (Self, FeedId) {
        let grid = Grid { columns: 1, rows: 1, zone_mm: 512_000 };
        let world = World { history: HistoryId(1), grid, replicas: 1, retention: Duration::from_secs(60) };
        let replica = ReplicaId(1);
        let placement =
            Placement { replicas: vec![(replica, NODE)], leaving: vec![], writer: NODE, newest: replica };
        let map = Map {
            version: 1,
            world: world.clone(),
            nodes: BTreeMap::new(),
            gateways: BTreeMap::new(),
            directory: placement.clone(),
            placements: vec![placement],
            regions: BTreeMap::new(),
            game_version: 0,
            game: Default::default(),
        };
        let mut cx = Context::new(Config::new(GatewayId(1), String::new(), 1, [0; 16]), Moment(0));
        assert!(cx.cluster.on_map(MapUpdate::Whole(map.into())));
        let mut rig = Self(cx, Feeds::new(world));
        rig.1.want(&mut rig.0, Want { shard: ZONE, since: None, sieve: Sieve::of([TableId(0)]) });
        let feed = rig.picture_asked();
        rig.send_picture(feed, 10);
        (rig, feed)
    }

    fn picture_asked(&mut self) -> FeedId {
        let asked = self.0.effects.0.drain(..).find_map(|effect| match effect {
            Effect::Send(
                _,
                Message::FeedRequest(FeedRequest::Open { feed, start: Start::Picture(_), .. }),
            ) => Some(feed),
            _ => None,
        });
        asked.expect("a picture was asked for")
    }

    fn send_picture(&mut self, feed: FeedId, at: u64) {
        let (position, stamp) = (Position(at), Stamp(at));
        let part = Part::End(Outline { position, stamp, stamp_before_past: stamp, ..Outline::default() });
        self.1.on_event(&mut self.0, NODE, FeedEvent::Part { feed, index: 0, part });
    }

    fn send_txn(&mut self, feed: FeedId, at: u64) {
        let txns = codec::encode(&Txn { stamp: Stamp(at), ..Txn::default() }).into();
        let batch = Batch { first: Position(at), count: 1, stamp: Stamp(at), txns, ..Batch::default() };
        self.1.on_event(&mut self.0, NODE, FeedEvent::Batch { feed, batch });
    }

    fn span(&self) -> (u64, u64) {
        let mirror = self.1.mirror(ZONE).expect("it is mirrored");
        (mirror.history.oldest().0, mirror.head().0)
    }
}

#[test]
fn a_mirror_moves_on_while_it_is_widened_and_never_steps_back() {
    let (mut rig, old) = Rig::new();
    let wide = Want { shard: ZONE, since: None, sieve: Sieve::ALL };
    rig.1.want(&mut rig.0, wide);
    let new = rig.picture_asked();
    assert_ne!(old.track, new.track, "the node would drop the old feed");

    rig.send_txn(old, 11);
    rig.send_picture(new, 10);
    assert_eq!((rig.span(), rig.1.has(&wide)), ((10, 11), false));
    rig.send_txn(new, 11);
    assert_eq!((rig.span(), rig.1.has(&wide)), ((10, 11), true));
    rig.send_txn(old, 12);
    assert_eq!(rig.span(), (10, 11));
}

#[test]
fn a_mirror_moves_on_while_it_fetches_the_past() {
    let (mut rig, old) = Rig::new();
    assert!(rig.1.want_past(&mut rig.0, ZONE, Since::Position(Position(9))));
    let new = rig.picture_asked();
    rig.send_txn(old, 11);
    rig.send_picture(new, 9);
    rig.send_txn(new, 10);
    assert_eq!(rig.span(), (10, 11));
    rig.send_txn(new, 11);
    assert_eq!(rig.span(), (9, 11));
}
