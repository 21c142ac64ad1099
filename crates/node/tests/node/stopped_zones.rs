//! What a zone that has lost two of its three nodes costs the others (L3).

use crate::rig::{Rig, Shape, ms};
use std::sync::Arc;
use zonedb_format::Message;
use zonedb_format::map::{Map, Placement};
use zonedb_format::operator::{DirectoryOrder, Order};
use zonedb_format::request::{Answer, Ask, Call, Decline, Outcome, Reply, Request};
use zonedb_model::*;
use zonedb_script::{DRIFTMERE, Sources};

const MORE: &str = r#"
    export const book = table({ id: t.key(), at: t.owner(player), text: t.string() });
    export const depart = call(player, { to: t.point() }, (ctx, { to }) => {
      for (let n = 0; n < 10; n++) ctx.insert(book, { at: { owner: ctx.key }, text: "x".repeat(50000) });
      ctx.update(player, ctx.key, { at: to });
    });
    export const greet = handler({}, (ctx) => ctx.log("greeted"));
    export const write = call(player, { to: t.key() }, (ctx, { to }) => ctx.send(player, to, greet, {}));"#;

/// Ada stands in her home, `here`. Bob stands in `there`, and his home is `doomed`.
struct Story {
    rig: Rig,
    map: Map,
    here: ShardId,
    there: ShardId,
    doomed: ShardId,
    calls: u64,
}

impl Story {
    /// No two of the zones and the directory have a node in common.
    fn new(more: &str) -> Self {
        let mut rig = Rig::new(Shape { nodes: 18, columns: 18, ..Shape::default() });
        (rig.players.active, rig.audited) = (false, false);
        rig.until("all are answered", ms(5000), |rig| rig.players.are_answered());
        let first = rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
        let sources = Sources::single(&format!("{DRIFTMERE}{MORE}{more}"));
        let game = Arc::new(zonedb_script::compile(&sources, Some(&first.game)).unwrap());
        let publish = DirectoryOrder::Publish { game, replacing: 1 };
        // An order that has to wait must be repeated.
        for _ in 0..3 {
            rig.order(first.directory.writer.0 as usize, Order::Directory(publish.clone()));
            rig.run(ms(1000));
        }
        let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap().clone();
        let mut taken = Vec::from_iter(map.directory.nodes());
        taken.extend(map.shared_shard().iter().flat_map(|shard| map.placement(*shard).nodes()));
        let mut apart = map.world.grid.shards().filter(|shard| {
            let is_apart = map.placement(*shard).nodes().all(|node| !taken.contains(&node));
            taken.extend(map.placement(*shard).nodes().filter(|_| is_apart));
            is_apart
        });
        let [here, there, doomed] = [(); 3].map(|()| apart.next().unwrap());
        let mut story = Self { rig, map, here, there, doomed, calls: 0 };
        story.call(here, "join", middle(here)).unwrap();
        story.call(doomed, "join", middle(there)).unwrap();
        story.rig.run(ms(500));
        story
    }

    fn player(&self, home: ShardId) -> Key {
        (100..).map(Key).find(|key| self.map.world.grid.home(*key) == home).unwrap()
    }

    /// A call of the player whose home is `shard`, at that shard's first writer.
    fn call(&mut self, shard: ShardId, name: &str, argument: Value) -> Result<(), Decline> {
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
            game_version: self.map.game_version,
            claims: None,
        };
        self.rig.received.clear();
        let request = Request { ticket: 0, shard, awaiting: None, ask: Ask::Call(call) };
        self.rig.received =
            self.rig.ask(self.map.placement(shard).writer.0 as usize, Message::Request(request));
        self.rig.until("an answer", ms(5000), |rig| !rig.received.is_empty());
        let Some(Message::Reply(Reply { result, .. })) = self.rig.received.pop() else { panic!("no reply") };
        result.map(|it| assert!(matches!(it, Answer::Done { outcome: Outcome::Committed(_), .. }), "{it:?}"))
    }

    /// Crashes two nodes of a group, and returns them.
    fn stop(&mut self, group: impl Fn(&Map) -> &Placement) -> Vec<usize> {
        let victims = Vec::from_iter(group(&self.map).nodes().take(2).map(|node| node.0 as usize));
        victims.iter().for_each(|node| self.rig.hosts[*node].crash());
        victims
    }

    fn stop_the_doomed_zone(&mut self) -> Vec<usize> {
        let doomed = self.doomed;
        self.stop(|map| map.placement(doomed))
    }

    /// Ada writes to Bob. Returns how many messages he has had five seconds later.
    fn write_to_bob(&mut self) -> usize {
        self.call(self.here, "write", Value::Int(self.player(self.doomed).0 as i64)).unwrap();
        self.rig.run(ms(5000));
        self.greetings()
    }

    fn greetings(&self) -> usize {
        let lines = &self.rig.hosts[self.map.placement(self.there).writer.0 as usize].lines;
        lines.iter().filter(|line| *line == "greeted").count()
    }

    fn bytes_between_nodes_in_five_seconds(&mut self) -> usize {
        let before = self.rig.bytes_between_nodes;
        self.rig.run(ms(5000));
        self.rig.bytes_between_nodes - before
    }
}

fn middle(shard: ShardId) -> Value {
    Value::Point(Point { x: i32::from(shard.0) * 64_000 + 32_000, y: 32_000 })
}

/// Bug replication-1045. Both zones commit, so neither gets another writer.
#[test]
fn messages_go_round_a_cut_link_between_two_writers() {
    for (out, back) in [(true, true), (true, false), (false, true)] {
        let mut story = Story::new("");
        let [here, home] = [story.here, story.doomed].map(|zone| story.map.placement(zone).writer);
        story.rig.cuts.extend(out.then_some((here, home)).into_iter().chain(back.then_some((home, here))));
        assert_eq!(story.write_to_bob(), 1, "the message waits for the link");
        // The follower that passes them on may die too.
        let followers = Vec::from_iter(story.map.placement(story.doomed).nodes().filter(|it| *it != home));
        for (count, follower) in (2..).zip(followers) {
            story.rig.hosts[follower.0 as usize].crash();
            assert_eq!(story.write_to_bob(), count);
            story.rig.restart(follower.0 as usize);
            story.rig.run(ms(2000));
        }
    }
}

/// Bug replication-1401. Either follower may be the one that passes the first message on.
#[test]
fn messages_go_back_to_a_mended_link_when_their_detour_is_cut() {
    for first in 0..2 {
        let mut story = Story::new("");
        let [here, home] = [story.here, story.doomed].map(|zone| story.map.placement(zone).writer);
        let followers = Vec::from_iter(story.map.placement(story.doomed).nodes().filter(|it| *it != home));
        let (relay, other) = (followers[first], followers[1 - first]);
        story.rig.cuts.extend([(here, home), (home, here)]);
        assert_eq!(story.write_to_bob(), 1);
        story.rig.cuts.clear();
        story.rig.cuts.extend([(relay, home), (home, relay), (here, other), (other, here)]);
        assert_eq!(story.write_to_bob(), 2, "the message waits for the detour to expire");
    }
}

/// Bug replication-1045. The two writers share no group, so every shard stays whole.
#[test]
fn messages_go_round_cut_links_to_every_replica_of_their_destination() {
    let mut story = Story::new("");
    let here = story.map.placement(story.here).writer;
    story.rig.cuts.extend(story.map.placement(story.doomed).nodes().map(|node| (here, node)));
    assert_eq!(story.write_to_bob(), 1, "the message waits for the links");
}

#[test]
fn what_waits_for_a_stopped_zone_is_not_sent_again_until_that_zone_is_back() {
    let mut story = Story::new("");
    let victims = story.stop_the_doomed_zone();
    story.rig.run(ms(3000));
    let idle = story.bytes_between_nodes_in_five_seconds();
    story.call(story.here, "depart", middle(story.doomed)).unwrap();
    story.rig.run(ms(1000));
    let more = story.bytes_between_nodes_in_five_seconds().saturating_sub(idle);
    assert!(more < 250_000, "a waiting move of 500 kB cost {more} bytes in five seconds");

    victims.into_iter().for_each(|node| story.rig.restart(node));
    let (writer, here) = (story.map.placement(story.here).writer.0 as usize, story.here);
    let departure = story.rig.replica(writer, here).unwrap().position;
    story.rig.until("the move is released", ms(8000), |rig| {
        rig.replica(writer, here).unwrap().position > departure
    });
}

#[test]
fn messages_go_round_a_stopped_home_while_the_directory_is_stopped_too() {
    let mut story = Story::new("");
    story.stop(|map| &map.directory);
    let victims = story.stop_the_doomed_zone();
    story.write_to_bob();
    assert!(story.write_to_bob() > 0, "the second message waits for the home");
    victims.into_iter().for_each(|node| story.rig.restart(node));
    story.rig.run(ms(8000));
    assert_eq!(story.greetings(), 2);
}

/// Bug trails-13. The sender's node shares no group with the home's, and has had no envelope for it.
#[test]
fn the_first_message_goes_round_a_home_that_has_stopped_with_the_directory_or_before_it() {
    for head_start in [0, 6000] {
        let mut story = Story::new("");
        story.stop_the_doomed_zone();
        story.rig.run(ms(head_start));
        story.stop(|map| &map.directory);
        story.rig.run(ms(5000 - head_start / 3));
        assert_eq!(story.write_to_bob(), 1, "{head_start}");
    }
}

/// The bug calls-420 is open.
#[test]
#[should_panic(expected = "the message waits for the home")]
fn a_message_that_was_sent_just_after_its_home_stopped_goes_round_it() {
    let mut story = Story::new("");
    story.stop_the_doomed_zone();
    story.write_to_bob();
    story.rig.run(ms(5000));
    assert_eq!(story.greetings(), 1, "the message waits for the home");
}

/// The shared shard's replicas never hear each other. Their nodes stay only until the logical clock has started.
fn restart_all_without_the_shared_shard(story: &mut Story) {
    let shared = story.map.shared_shard().unwrap();
    story.rig.censored = shared;
    story.rig.lose(|_, _, _| true);
    (0..story.rig.hosts.len()).for_each(|node| story.rig.restart(node));
    story.rig.until("the clock runs", ms(5000), |rig| {
        rig.hosts.iter().flat_map(|host| &host.node).all(|node| node.timeline().is_some())
    });
    story.stop(|map| map.placement(shared));
    assert!(story.rig.hosts.iter().flat_map(|host| &host.node).all(|node| node.shared_version().is_none()));
}

#[test]
fn a_zone_runs_after_a_restart_of_all_nodes_while_the_shared_shard_stays_stopped() {
    let mut story = Story::new(
        r#"import { shared } from "zonedb"; export const price = shared({ id: t.key(), gold: t.u32() });"#,
    );
    restart_all_without_the_shared_shard(&mut story);
    story.rig.run(ms(10_000));
    let result = story.call(story.here, "move", middle(story.here));
    assert_ne!(result, Err(Decline::Early), "the zone waits for the shared shard");
    result.unwrap();
}

/// Bug tally-1. An envelope between two of a node's own zones tells it of a version in this way.
#[test]
fn a_node_asks_another_for_the_shared_tables_and_never_itself() {
    use zonedb_format::{Peer, shared::CopyMessage};
    let mut story = Story::new(
        r#"import { shared } from "zonedb"; export const price = shared({ id: t.key(), gold: t.u32() });"#,
    );
    restart_all_without_the_shared_shard(&mut story);
    let [own, other] = [story.here, story.there].map(|zone| story.map.placement(zone).writer);
    let asks = [own, other].map(|source| {
        let news = Message::Shared(CopyMessage::Announce(Position(1)));
        let host = &mut story.rig.hosts[own.0 as usize];
        host.inbox.push((Peer::Node(source), news));
        host.run(story.rig.now).iter().any(|(to, message)| {
            *to == Peer::Node(source) && matches!(message, Message::Shared(CopyMessage::Request { .. }))
        })
    });
    assert_eq!(asks, [false, true]);
}

#[test]
fn a_row_leaves_a_zone_that_has_used_the_shared_tables_while_no_node_has_a_copy() {
    let mut story = Story::new(
        r#"import { shared } from "zonedb"; export const price = shared({ id: t.key(), gold: t.u32() });
        export const browse = call(player, { id: t.key() }, (ctx, { id }) => { ctx.get(price, id); });"#,
    );
    let shard = story.map.shared_shard().unwrap();
    let ask = Ask::Upload(zonedb_format::shared::Upload::parts(1, Position(0), &[], Vec::new(), 1).remove(0));
    let upload = Message::Request(Request { ticket: 0, shard, awaiting: None, ask });
    story.rig.ask(story.map.placement(shard).writer.0 as usize, upload);
    story.rig.run(ms(2000));
    story.call(story.here, "browse", Value::Int(1)).unwrap();

    restart_all_without_the_shared_shard(&mut story);
    story.rig.run(ms(10_000));
    assert_eq!(story.call(story.here, "browse", Value::Int(1)), Err(Decline::Early));
    story.call(story.here, "move", middle(story.there)).unwrap();
    let (writer, here) = (story.map.placement(story.here).writer.0 as usize, story.here);
    let departure = story.rig.replica(writer, here).unwrap().position;
    story.rig.until("the move is released", ms(3000), |rig| {
        rig.replica(writer, here).unwrap().position > departure
    });
}

/// Bug record-6.
#[test]
fn the_last_replica_of_a_stopped_zone_repeats_a_committed_answer_and_gives_no_other() {
    for survivor_writes in [false, true] {
        let (zone, mut world) = (
            ShardId(0),
            crate::slow_scripts::World::new(3, "export const wave = call(player, {}, () => 7);"),
        );
        let key = world.keys(zone).next().unwrap();
        let [first, second] = [(); 2].map(|()| world.request_by(key, zone, "wave", &[]));
        let writer = world.writer(zone);
        let (survivor, rig) = (if survivor_writes { writer } else { (writer + 1) % 3 }, &mut world.rig);
        let answer = |rig: &mut Rig, host: usize, request: &zonedb_format::request::Request| {
            rig.hosts[host].inbox.push((crate::rig::GATEWAY, Message::Request(request.clone())));
            rig.run(ms(500));
            rig.received.drain(..).find_map(|message| match message {
                Message::Reply(reply) if reply.ticket == request.ticket => reply.result.ok(),
                _ => None,
            })
        };
        let committed = answer(rig, writer, &first);
        assert!(committed.is_some());
        (0..3).filter(|host| *host != survivor).for_each(|host| rig.hosts[host].crash());
        (0..6).for_each(|_| assert_eq!(answer(rig, survivor, &second), None));
        assert_eq!(answer(rig, survivor, &first), committed, "{survivor_writes}");
    }
}
