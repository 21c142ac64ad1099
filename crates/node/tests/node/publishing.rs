//! Row messages and timers for a new handler, on a node that has yet to hear of the publish. The directory is down throughout.

use crate::rig::{Rig, Shape, ms, open};
use std::sync::Arc;
use zonedb_format::Message;
use zonedb_format::feed::{FeedEvent, FeedId, Start};
use zonedb_format::map::Holds;
use zonedb_format::map::Map;
use zonedb_format::operator::{DirectoryOrder, Order, Response, Role};
use zonedb_format::request::{Answer, Ask, Call, Outcome, Reply, Request};
use zonedb_model::*;
use zonedb_script::{DRIFTMERE, Sources};

const NEWS: &str = r#"
    export const greet = handler({}, (ctx) => ctx.log("greeted"));
    export const write = call(player, { to: t.key() }, (ctx, { to }) => ctx.send(player, to, greet, {}));
    export const plan = call(player, { to: t.point() }, (ctx, { to }) => {
      ctx.setTimer(player, ctx.caller, greet, 1000, {});
      ctx.update(player, ctx.caller, { at: to });
    });"#;

struct Story {
    rig: Rig,
    map: Map,
    /// Two shards that have no replica on a node of the directory, nor their writers on one node.
    shards: [ShardId; 2],
    calls: u64,
}

impl Story {
    /// Every node has the new game but the one that `laggard` picks.
    fn new(laggard: fn(&Self) -> usize) -> (Self, usize) {
        let mut rig = Rig::new(Shape { nodes: 12, columns: 12, ..Shape::default() });
        rig.players.active = false;
        rig.until("all are answered", ms(5000), |rig| rig.players.are_answered());
        let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
        let placement = |shard: ShardId| map.placement_of(shard.into()).unwrap();
        let is_apart = |node| map.directory.nodes().all(|keeper| keeper != node);
        let mut apart = map.world.grid.shards().filter(|shard| placement(*shard).nodes().all(is_apart));
        let first = apart.next().unwrap();
        let second = apart.find(|shard| placement(*shard).writer != placement(first).writer).unwrap();
        let mut story = Self { rig, map, shards: [first, second], calls: 0 };
        for shard in story.shards {
            story.call(story.writer(shard), shard, "join", story.middle(shard));
        }
        let laggard = laggard(&story);
        story.publish_to_all_but(laggard);
        (story, laggard)
    }

    fn publish_to_all_but(&mut self, laggard: usize) {
        let sources = Sources::single(&format!("{DRIFTMERE}{NEWS}"));
        let game = Arc::new(zonedb_script::compile(&sources, Some(&self.map.game)).unwrap());
        let (rig, directory) = (&mut self.rig, &self.map.directory);
        rig.hosts[laggard].gets_no_maps = true;
        let publish = DirectoryOrder::Publish { game, replacing: 1 };
        rig.order(directory.writer.0 as usize, Order::Directory(publish));
        rig.until("the others have the game", ms(5000), |rig| {
            let versions =
                rig.hosts.iter().map(|host| host.node.as_ref().unwrap().map().unwrap().game_version);
            versions.enumerate().all(|(node, version)| version == if node == laggard { 1 } else { 2 })
        });
        directory.nodes().for_each(|keeper| rig.hosts[keeper.0 as usize].crash());
    }

    fn writer(&self, shard: ShardId) -> usize {
        self.map.placement_of(shard.into()).unwrap().writer.0 as usize
    }

    fn followers(&self, shard: ShardId) -> [usize; 2] {
        let nodes = self.map.placement_of(shard.into()).unwrap().nodes().map(|node| node.0 as usize);
        Vec::from_iter(nodes.filter(|node| *node != self.writer(shard))).try_into().unwrap()
    }

    fn player(&self, home: ShardId) -> Key {
        (100..).map(Key).find(|key| self.map.world.grid.home(*key) == home).unwrap()
    }

    fn middle(&self, shard: ShardId) -> Value {
        Value::Point(Point { x: i32::from(shard.0) * 64_000 + 32_000, y: 32_000 })
    }

    /// As the shard's player. It must commit.
    #[track_caller]
    fn call(&mut self, node: usize, shard: ShardId, name: &str, argument: Value) {
        self.calls += 1;
        let call = Call {
            id: CallId { caller: self.player(shard), session: SessionId(1), number: self.calls },
            row: RowId::new(TableId(0), self.player(shard)),
            name: name.into(),
            args: Cells::numbered([argument]),
            after: None,
            arrival: None,
            settled_below: 0,
            born: Timestamp(1_800_000_000_000_000 + self.rig.now.0),
            searched: None,
            game_version: 1,
            claims: None,
        };
        self.rig.received.clear();
        self.rig
            .ask(node, Message::Request(Request { ticket: 0, shard, awaiting: None, ask: Ask::Call(call) }));
        self.rig.until("an answer", ms(1000), |rig| !rig.received.is_empty());
        let Some(Message::Reply(Reply { result, .. })) = self.rig.received.pop() else { panic!("no reply") };
        assert!(matches!(result, Ok(Answer::Done { outcome: Outcome::Committed(_), .. })), "{result:?}");
    }

    /// Nothing runs or fails until the laggard can get the game from a peer. Then the handler runs there, once.
    #[track_caller]
    fn finish(mut self, laggard: usize, shard: ShardId) {
        let lines = |rig: &Rig| Vec::from_iter(rig.hosts.iter().flat_map(|host| host.lines.clone()));
        self.rig.run(ms(3000));
        assert_eq!(lines(&self.rig), [""; 0]);
        self.rig.hosts[laggard].gets_no_maps = false;
        self.rig.run(ms(1000));
        self.call(laggard, shard, "move", self.middle(shard));
        assert_eq!(lines(&self.rig), ["greeted"]);
        assert_eq!(self.rig.hosts[laggard].lines.len(), 1);
    }
}

#[test]
fn a_row_message_waits_for_the_game_that_sent_it() {
    let (mut story, laggard) = Story::new(|story| story.writer(story.shards[1]));
    let [from, to] = story.shards;
    story.call(story.writer(from), from, "write", Value::Int(story.player(to).0 as i64));
    story.rig.run(ms(500));
    story.call(laggard, to, "move", story.middle(to));
    story.finish(laggard, to);
}

#[test]
fn a_moving_row_and_its_timer_wait_for_the_game_that_sent_them_and_the_zone_does_not() {
    let (mut story, laggard) = Story::new(|story| story.writer(story.shards[1]));
    let [from, to] = story.shards;
    let before = story.rig.auditor.end(to);
    story.call(story.writer(from), from, "plan", story.middle(to));
    story.rig.run(ms(500));
    assert_eq!(story.rig.auditor.end(to), before);
    story.call(laggard, to, "move", story.middle(to));
    story.finish(laggard, to);
}

#[test]
fn a_timer_waits_after_a_failover_to_a_node_with_an_older_game() {
    let (mut story, laggard) = Story::new(|story| story.followers(story.shards[0])[0]);
    let shard = story.shards[0];
    let (writer, [_, other]) = (story.writer(shard), story.followers(shard));
    // With the other follower behind, only the laggard can be elected.
    story.rig.hosts[other].deaf = true;
    story.call(writer, shard, "plan", story.middle(shard));
    story.rig.hosts[writer].crash();
    story.rig.hosts[other].deaf = false;
    story.rig.until("the laggard writes", ms(3000), |rig| {
        rig.replica(laggard, shard).unwrap().role == Role::Writer
    });
    story.finish(laggard, shard);
}

#[test]
fn a_feed_says_which_game_has_written_it_even_if_its_node_lacks_that_game() {
    let (mut story, laggard) = Story::new(|story| story.followers(story.shards[0])[0]);
    let shard = story.shards[0];
    story.call(story.writer(shard), shard, "move", story.middle(shard));
    story.rig.run(ms(500));
    for (track, start) in [(0, Start::FeedSnapshot(None)), (1, Start::After(Position(0)))] {
        let mut sent = story.rig.ask(laggard, open(FeedId { shard, track, opening: 1 }, start));
        story.rig.run(ms(100));
        sent.append(&mut story.rig.received);
        let version = |message| match message {
            Message::FeedEvent(
                FeedEvent::Part { game_version, .. } | FeedEvent::Batch { game_version, .. },
            ) => Some(game_version),
            _ => None,
        };
        assert_eq!(sent.into_iter().filter_map(version).min(), Some(2), "{start:?}");
    }
}

#[test]
fn a_node_that_fails_to_load_a_game_tries_again() {
    let mut rig = Rig::new(Shape::default());
    let node = rig.hosts[0].node.as_ref().unwrap();
    let map = node.map().unwrap().clone();
    let game = zonedb_script::compile(&Sources::single(&format!("{DRIFTMERE}{NEWS}")), Some(&map.game));
    let keeper = map.directory.writer.0 as usize;
    let failing = (keeper + 1) % rig.hosts.len();
    rig.hosts[failing].loads_to_fail.set(3);
    rig.order(keeper, Order::Directory(DirectoryOrder::Publish { game: game.unwrap().into(), replacing: 1 }));
    rig.until("every load has failed", ms(20_000), |rig| rig.hosts[failing].loads_to_fail.get() == 0);
    rig.run(ms(10_000));
    let Response::Report(report) = rig.order(failing, Order::Status) else { panic!("no report") };
    assert_eq!(report.game_version, 2);
    rig.finish();
}

#[test]
fn a_node_takes_no_copy_of_the_shared_tables_that_a_later_game_may_have_written() {
    let mut rig = Rig::new(Shape { nodes: 6, columns: 6, ..Shape::default() });
    let map = |rig: &Rig, node: usize| rig.hosts[node].node.as_ref().unwrap().map().unwrap().clone();
    let publish = |rig: &mut Rig, more: &str| {
        let source = format!(
            "import {{ shared }} from 'zonedb'; {DRIFTMERE} export const ware = shared({{ id: t.key() }}); {more}"
        );
        let keeper = map(rig, 0).directory.writer.0 as usize;
        let Map { game, game_version: replacing, .. } = map(rig, keeper);
        let game = zonedb_script::compile(&Sources::single(&source), Some(&game)).unwrap().into();
        let order = Order::Directory(DirectoryOrder::Publish { game, replacing });
        // An order that has to wait must be repeated.
        for _ in 0..3 {
            rig.order(keeper, order.clone());
            rig.run(ms(1000));
        }
        map(rig, keeper)
    };
    let version = |rig: &mut Rig, node| match rig.order(node, Order::Status) {
        Response::Report(report) => report.shared_version,
        other => panic!("{other:?}"),
    };
    let first = publish(&mut rig, "");
    let shard = first.shared_shard().unwrap();
    let writer = first.placement(shard).writer;
    let is_apart = |node: &NodeId| *node != writer && first.directory.nodes().all(|keeper| keeper != *node);
    let (writer, laggard) =
        (writer.0 as usize, first.nodes.keys().copied().find(is_apart).unwrap().0 as usize);
    rig.hosts[laggard].gets_no_maps = true;
    publish(&mut rig, NEWS);

    let upload = zonedb_format::shared::Upload {
        job: 1,
        base: Position(0),
        tables: Vec::new(),
        index: 0,
        is_last: true,
        edits: Vec::new(),
    };
    rig.ask(writer, Message::Request(Request { ticket: 0, shard, awaiting: None, ask: Ask::Upload(upload) }));
    rig.run(ms(3000));
    assert!(version(&mut rig, writer) > Some(Position(0)));
    assert_eq!(version(&mut rig, laggard), Some(Position(0)));
    rig.hosts[laggard].gets_no_maps = false;
    rig.run(ms(3000));
    assert_eq!(version(&mut rig, laggard), version(&mut rig, writer));
}

/// A slow load can cost a node its lead of the directory. It would then never get further if each attempt loaded again.
#[test]
fn a_node_loads_a_game_once_however_often_its_publish_is_tried() {
    let mut rig = Rig::new(Shape::default());
    let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
    let game = zonedb_script::compile(&Sources::single(&format!("{DRIFTMERE}{NEWS}")), Some(&map.game));
    let publish = Order::Directory(DirectoryOrder::Publish { game: game.unwrap().into(), replacing: 1 });
    let keeper = map.directory.writer.0 as usize;
    let other = (keeper + 1) % rig.hosts.len();
    rig.order(other, publish.clone());
    rig.hosts[other].loads_to_fail.set(1);
    assert!(matches!(rig.order(other, publish.clone()), Response::NotWriter(_)));
    rig.order(keeper, publish);
    rig.run(ms(500));
    let Response::Report(report) = rig.order(other, Order::Status) else { panic!("no report") };
    assert_eq!((report.game_version, rig.hosts[other].loads_to_fail.get()), (2, 1));
}

/// Bug logic-18. The directory's writer is the quickest to load the game, and a second publish has to wait too.
#[test]
fn a_publish_waits_until_all_nodes_have_loaded_a_slow_game_and_players_do_not() {
    let mut rig = Rig::new(Shape::default());
    let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
    let [first, second] = [NEWS, "export const other = 1;"].map(|more| {
        let game = zonedb_script::compile(&Sources::single(&format!("{DRIFTMERE}{more}")), Some(&map.game));
        Order::Directory(DirectoryOrder::Publish { game: game.unwrap().into(), replacing: 1 })
    });
    let keeper = map.directory.writer.0 as usize;
    rig.hosts.iter().for_each(|host| host.load_time.set(ms(3500)));
    rig.hosts[keeper].load_time.set(ms(1500));
    for order in [&first, &second, &first, &first] {
        let response = rig.order(keeper, order.clone());
        rig.run(ms(1100));
        assert!(rig.players.longest_wait < ms(1000), "a call waited for {:?}", rig.players.longest_wait);
        assert!(matches!(response, Response::Waiting(_)));
    }
    rig.order(keeper, first);
    rig.run(ms(500));
    for node in 0..rig.hosts.len() {
        let Response::Report(report) = rig.order(node, Order::Status) else { panic!("no report") };
        assert_eq!(report.game_version, 2);
    }
    assert!(rig.players.longest_wait < ms(1000), "a call waited for {:?}", rig.players.longest_wait);
}

/// Bug knots-9.
#[test]
fn a_node_that_holds_only_the_directory_has_the_others_load_a_slow_game_beforehand() {
    let mut rig = Rig::unfounded(Shape { nodes: 6, ..Shape::default() }, Default::default());
    for (node, host) in rig.hosts.iter_mut().enumerate() {
        host.config.holds = if node < 3 { Holds::Directory } else { Holds::Shards };
        host.start(rig.now);
    }
    rig.found(zonedb_script::driftmere().into());
    rig.run(ms(3000));
    let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
    let game = zonedb_script::compile(&Sources::single(&format!("{DRIFTMERE}{NEWS}")), Some(&map.game));
    let publish = Order::Directory(DirectoryOrder::Publish { game: game.unwrap().into(), replacing: 1 });
    let (keeper, elections) = (map.directory.writer.0 as usize, rig.total(|it| it.elections_started));
    rig.hosts[keeper].load_time.set(ms(100));
    (3..6).for_each(|node| rig.hosts[node].load_time.set(ms(500 * node as u64)));
    assert!(matches!(rig.order(keeper, publish.clone()), Response::Waiting(_)));
    rig.run(ms(3500));
    rig.order(keeper, publish);
    rig.run(ms(500));
    for node in 3..6 {
        let Response::Report(report) = rig.order(node, Order::Status) else { panic!("no report") };
        assert_eq!(report.game_version, 2);
    }
    assert_eq!(rig.total(|it| it.elections_started), elections);
}

/// Bug logic-18. These nodes were not asked to load the game beforehand.
#[test]
fn players_play_on_while_nodes_load_a_slow_game() {
    let mut rig = Rig::new(Shape::default());
    let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
    let game = zonedb_script::compile(&Sources::single(&format!("{DRIFTMERE}{NEWS}")), Some(&map.game));
    let publish = Order::Directory(DirectoryOrder::Publish { game: game.unwrap().into(), replacing: 1 });
    let keeper = map.directory.writer.0 as usize;
    // The writer of the directory loads it at once, so that the publish is taken at the first attempt.
    for node in (0..rig.hosts.len()).filter(|node| *node != keeper) {
        rig.hosts[node].load_time.set(ms(2000));
    }
    rig.order(keeper, publish);
    rig.run(ms(6000));
    assert!(
        rig.players.longest_wait < ms(1000),
        "the publish held a call up for {:?}",
        rig.players.longest_wait
    );
}
