//! Every frame ends at one time in all its zones, however late or quiet some of them are.

use crate::logs::{World, at, text};
use crate::resuming::*;
use std::time::Duration;
use zonedb_model::{Cells, Frontier, Key, Position, ShardId, Stamp, Value};
use zonedb_protocol::{ClientMessage, Reset, ServerMessage, Subscription, SubscriptionId, Token};

fn stalls(world: &World) -> Vec<&[ShardId]> {
    world
        .told
        .iter()
        .filter_map(|it| if let ServerMessage::Stalled(shards) = it { Some(&shards[..]) } else { None })
        .collect()
}

fn resets(world: &World) -> Vec<Reset> {
    world.frames().filter_map(|frame| frame.reset).collect()
}

fn put_up(world: &mut World, zone: ShardId, key: u64, words: &str) {
    world.insert(zone, world.row("sign", key, &[("at", at(middle(zone))), ("text", text(words))]));
}

/// Another client makes the gateway mirror all of a zone, from now on.
fn mirror_for_another(world: &mut World, zone: ShardId) {
    let other = world.rig.connect(key_at_home_in(zone), None);
    let subscription = Subscription { id: SubscriptionId(1), query: "around".into(), args: Cells::default() };
    world.rig.gateway.on_client(world.rig.now, other, ClientMessage::Subscribe(subscription));
    world.pass_briefly(20);
}

/// What the client hears if it is away while `story` happens, and comes back to the same gateway.
fn missed_at_one_gateway(mut world: World, story: impl FnOnce(&mut World)) -> Vec<String> {
    let token = world.token();
    world.rig.gateway.on_disconnect(world.rig.now, world.client);
    story(&mut world);
    world.told.clear();
    world.rig.token = Some(token);
    world.rig.connect_session(1, 3, Some(1));
    world.pass(3);
    assert_eq!(resets(&world), []);
    world.heard()
}

/// Bugs record-1, record-2 and x-r7-window with the column's zone late, and record-7 with the guilds' zone late.
#[test]
fn a_member_hears_each_guild_for_just_its_time_there_whichever_feed_is_late() {
    let mut keys = (100..).filter(|key| World::grid().home(Key(*key)) == EAST);
    let [old, new] = [(); 2].map(|()| keys.next().unwrap());
    for late in [WEST, EAST] {
        let mut world = watching(WEST, Some(old), &["hall"]);
        found(&mut world, new);
        world.subscribe("near", [at(middle(EAST))]);
        world.pass(3);
        world.silent.push(late);
        for (guild, words) in [(None, "first"), (Some(new), "second"), (None, "third")] {
            decree(&mut world, EAST, old, &format!("old {words}"));
            decree(&mut world, EAST, new, &format!("new {words}"));
            join(&mut world, guild);
        }
        world.pass_briefly(160);
        let told = Vec::from_iter(stalls(&world).into_iter().map(Vec::from));
        world.silent.clear();
        world.pass(1);
        assert_eq!(world.heard(), ["old first", "new third"], "with {late} late");
        assert_eq!(told, [[late]]);
        assert_eq!(stalls(&world), [&[late][..], &[]]);
    }
}

/// Bugs record-3 and x-late-zone. A subscription that ends meanwhile gives the zone a floor.
#[test]
fn a_view_has_a_zone_from_the_step_that_reaches_it_however_late_that_is_heard() {
    let mut world = watching(WEST, None, &["around"]);
    world.subscribe("near", [at(middle(MIDDLE))]);
    world.pass(1);
    world.silent.push(WEST);
    shout(&mut world, 520, "before the step");
    step(&mut world, 500);
    shout(&mut world, 520, "after the step");
    world.pass(1);
    world.send(ClientMessage::Unsubscribe(SubscriptionId(2)));
    world.pass(1);
    world.silent.clear();
    world.pass(1);
    assert_eq!((world.heard(), resets(&world)), (vec!["after the step".to_owned()], vec![]));
}

/// Bug streams-1. The west's wider mirror has so many changes that the first frame ends before any step.
#[test]
fn a_frame_that_is_cut_short_does_not_pass_a_zone_that_only_a_later_frame_reaches() {
    let mut world = watching(MIDDLE, None, &[]);
    world.log(WEST).is_sifted = true;
    put_up(&mut world, WEST, 7, "tracked");
    for query in ["track", "around"] {
        world.subscribe(query, []);
        world.pass(1);
    }
    let heard = missed_at_one_gateway(world, |world| {
        (0..6000).for_each(|_| shout(world, 10, "far away"));
        step(world, 1020);
        shout(world, 1030, "over the border");
        step(world, 520);
        mirror_for_another(world, EAST);
    });
    assert_eq!(heard, ["over the border"]);
}

/// Bug x-new-mirror-forgets-a-stall. A replica serves the wider mirror's feed snapshot while the zone is still stopped.
#[test]
fn a_stall_outlasts_a_new_mirror_of_the_stopped_zone() {
    let mut world = watching(MIDDLE, None, &[]);
    put_up(&mut world, WEST, 7, "tracked");
    world.subscribe("track", []);
    world.pass(3);
    world.stopped.push(WEST);
    world.pass(2);
    assert_eq!(stalls(&world), [[WEST]]);
    world.stopped.clear();
    mirror_for_another(&mut world, WEST);
    world.stopped.push(WEST);
    world.pass(2);
    assert_eq!(stalls(&world), [[WEST], [WEST]], "each of the two clients is told once");
    world.stopped.clear();
    world.pass(3);
    assert_eq!(stalls(&world), [&[WEST][..], &[WEST], &[], &[]]);
}

/// Bugs streams-2 and x-seed-440102321.
#[test]
fn a_deleted_owners_home_is_read_from_the_deletion_whatever_its_floor_and_its_mirror() {
    let home = World::grid().home(Key(1));
    let heard = missed_at_one_gateway(watching(ShardId((home.0 + 1) % 3), None, &["inbox"]), |world| {
        world.delete_unheard(world.row("player", 1, &[]).id);
        world
            .emit(home, world.row("notice", 0, &[("to", world.owner("player", 1)), ("text", text("slain"))]));
        put_up(world, home, 7, "later");
        mirror_for_another(world, home);
        world.rig.floors = [world.head(home)].into_iter().collect();
    });
    assert_eq!(heard, ["slain"]);
}

/// The player watches its surroundings in the west, and a place in the east.
fn watching_both_ends() -> World {
    let mut world = watching(WEST, None, &["around"]);
    world.subscribe("near", [at(middle(EAST))]);
    world.pass(1);
    world
}

#[test]
fn a_change_costs_a_quiet_zone_one_commit_and_an_idle_world_commits_nothing() {
    let mut world = watching_both_ends();
    let before = [WEST, EAST].map(|zone| world.head(zone).1);
    shout(&mut world, 256, "hello");
    world.pass_briefly(4);
    assert_eq!(world.heard(), ["hello"]);
    world.pass(10);
    assert_eq!([WEST, EAST].map(|zone| world.head(zone).1), before.map(|it| it.next()));
    assert!(stalls(&world).is_empty());
}

/// Bug x-stalls-in-calm-play. The first closing is all that the stream needs, so nobody asks the east for the second.
#[test]
fn a_zone_is_not_late_for_a_stamp_that_it_was_never_asked_for() {
    let mut world = watching_both_ends();
    for words in ["first", "second"] {
        world.silent.push(EAST);
        shout(&mut world, 256, words);
        world.pass_briefly(10);
        let later = Stamp(world.log(WEST).stamp().0 + 1);
        world.log(WEST).close(WEST, later);
        world.pass_briefly(50);
        world.silent.clear();
        world.pass(4);
    }
    assert_eq!(world.heard(), ["first", "second"]);
    assert!(stalls(&world).is_empty(), "{:?}", stalls(&world));
}

#[test]
fn a_stream_goes_on_once_it_has_unsubscribed_from_the_zone_that_stalls_it() {
    let mut world = watching_both_ends();
    world.stopped.push(EAST);
    (0..5000).for_each(|_| shout(&mut world, 256, "held up"));
    world.pass(2);
    assert_eq!((world.heard().len(), stalls(&world)), (0, vec![&[EAST][..]]));
    world.send(ClientMessage::Unsubscribe(SubscriptionId(2)));
    world.pass(1);
    assert_eq!((world.heard().len(), stalls(&world)), (5000, vec![&[EAST][..], &[]]));
}

#[test]
fn a_stream_that_has_long_gone_without_its_news_is_described() {
    let (mut world, limit) = (watching_both_ends(), Duration::from_secs(30));
    world.pass(40);
    assert_eq!(world.rig.gateway.starved_streams(world.rig.now, limit), None, "it has had no news");
    world.stopped.push(EAST);
    shout(&mut world, 256, "held up");
    world.pass(25);
    assert_eq!(world.rig.gateway.starved_streams(world.rig.now, limit), None);
    world.pass(10);
    let (streams, wait, state) = world.rig.gateway.starved_streams(world.rig.now, limit).unwrap();
    assert_eq!((streams, wait.as_secs_f64().round()), (1, 35.0));
    assert!(state.starts_with("client=1 zone=Some(ShardId(0)) at/head=[0@1/2 2@"), "{state}");
}

/// The west changes several times while the east closes once.
#[test]
fn a_busy_subscription_does_not_outrun_the_closing_that_a_snapshot_waits_for() {
    let mut world = watching(WEST, None, &["around"]);
    world.subscribe("near", [at(middle(EAST))]);
    for count in 0..100 {
        world.silent = Vec::from_iter((count % 10 != 0).then_some(EAST));
        shout(&mut world, 256, "busy");
        world.pass_briefly(1);
    }
    assert!(world.token().frontier.contains(EAST));
}

#[test]
fn a_snapshot_of_a_zone_that_is_mirrored_and_late_lets_other_subscriptions_go_on() {
    let mut world = watching(WEST, None, &["around"]);
    mirror_for_another(&mut world, EAST);
    world.silent.push(EAST);
    world.subscribe("near", [at(middle(EAST) + 100)]);
    shout(&mut world, 256, "meanwhile");
    world.pass(2);
    assert_eq!((world.heard(), stalls(&world)), (vec!["meanwhile".to_owned()], vec![&[EAST][..]]));
}

/// Bug cuts-2. The west has been quiet since the east stopped, so the snapshot would need nothing closed.
#[test]
fn a_new_subscription_to_a_stopped_zone_holds_up_no_earlier_or_later_one() {
    let mut world = watching(WEST, None, &["around"]);
    put_up(&mut world, MIDDLE, 6, "in the middle");
    put_up(&mut world, EAST, 7, "in the east");
    close_the_east_for_another(&mut world);
    world.stopped.push(EAST);
    world.pass(3);
    world.told.clear();
    [EAST, MIDDLE].into_iter().for_each(|zone| world.subscribe("near", [at(middle(zone))]));
    world.subscribe("near", [at(1024)]);
    world.pass(2);
    shout(&mut world, 256, "meanwhile");
    world.pass(3);
    assert_eq!(world.heard(), ["in the middle", "meanwhile"]);
    world.stopped.clear();
    world.pass(1);
    assert_eq!(world.heard(), ["in the middle", "meanwhile", "in the east"]);
    assert_eq!(stalls(&world).iter().filter(|it| !it.is_empty()).collect::<Vec<_>>(), [&[EAST]]);
}

#[test]
fn a_stopped_zone_whose_mirror_is_far_enough_for_a_snapshot_does_not_join_the_frontier() {
    let mut world = watching(WEST, None, &["around"]);
    put_up(&mut world, EAST, 7, "in the east");
    close_the_east_for_another(&mut world);
    world.stopped.push(EAST);
    world.pass(3);
    world.subscribe("near", [at(1024)]);
    world.pass(2);
    shout(&mut world, 256, "meanwhile");
    world.pass(1);
    assert_eq!(world.heard(), ["meanwhile"]);
}

/// Bug stress-9. Every subscription comes before the last one's search has been answered.
#[test]
fn a_client_that_keeps_subscribing_gets_its_snapshots_meanwhile() {
    let mut world = watching(WEST, None, &[]);
    world.rig.latency = Duration::from_millis(60);
    for query in ["around", "track"].repeat(15) {
        world.subscribe(query, []);
        world.pass_briefly(2);
    }
    assert!(world.frames().flat_map(|frame| &frame.sections).filter(|section| section.fresh).count() >= 15);
}

/// Bug ledger-1.
#[test]
fn a_snapshot_is_no_older_than_any_of_its_mirrors_however_quiet_one_is() {
    let mut world = watching(WEST, None, &[]);
    [MIDDLE, EAST].into_iter().for_each(|zone| mirror_for_another(&mut world, zone));
    put_up(&mut world, MIDDLE, 6, "elsewhere");
    world.insert(EAST, world.row("sign", 7, &[("at", at(1030)), ("text", text("long gone"))]));
    world.update(world.row("sign", 7, &[("text", text("present"))]));
    world.pass(3);
    world.subscribe("near", [at(1024)]);
    world.pass(1);
    assert_eq!(world.heard(), ["present"]);
}

/// Bug ledger-5. Another answer comes before each closing does.
#[test]
fn a_client_that_keeps_calling_does_not_outrun_the_closing_that_its_snapshot_waits_for() {
    let mut world = watching(WEST, None, &["around"]);
    world.subscribe("near", [at(middle(EAST))]);
    for count in 0..100 {
        world.silent = Vec::from_iter((count % 10 != 0).then_some(EAST));
        shout(&mut world, 256, "busy");
        world.answer = world.head(WEST);
        let (number, born) = (count + 1, zonedb_model::Timestamp(world.rig.now.0));
        let call = zonedb_protocol::Call {
            number,
            name: "act".into(),
            args: Cells::default(),
            settled_below: 0,
            born,
        };
        world.send(ClientMessage::Call(call));
        world.pass_briefly(1);
    }
    assert!(world.token().frontier.contains(EAST));
}

/// Bug ledger-2.
#[test]
fn a_lull_within_the_retention_does_not_force_a_backlog_into_one_frame() {
    let mut world = World::new(GAME, |it| (it.limits.snapshot_bytes, it.limits.changes_a_frame) = (500, 16));
    world.insert(WEST, world.row("player", 1, &[("at", at(500))]));
    world.subscribe("around", []);
    world.pass(1);
    let token = world.token();
    for _ in 0..100 {
        shout(&mut world, 500, "one of many");
        world.pass_briefly(4);
    }
    world.resume(Token { subscriptions: Vec::new(), ..token.clone() }, Frontier::default());
    world.rig.token = None;
    mirror_for_another(&mut world, MIDDLE);
    world.told.clear();
    world.rig.token = Some(token);
    world.rig.connect_session(1, 3, Some(1));
    world.pass(3);
    assert_eq!(world.heard().len(), 100);
}

/// Bug ledger-3.
#[test]
fn a_change_of_shared_tables_that_has_stopped_halfway_holds_up_no_zone() {
    let mut world = World::new(GAME, |it| it.limits.changes_a_frame = 2);
    world.insert(WEST, world.row("player", 1, &[("at", at(256))]));
    ["around", "shop"].into_iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    for key in 0..20 {
        world.insert(SHARED, world.row("ware", key, &[("text", text("half"))]));
        world.need_next(SHARED);
    }
    shout(&mut world, 256, "meanwhile");
    world.pass(3);
    assert_eq!(world.heard(), ["meanwhile"]);
}

/// Each try of the snapshot first waits for the middle to close, and only then finds that it lacks the east.
#[test]
fn a_snapshot_that_waits_for_a_stopped_zone_says_so_between_closings_of_another() {
    let mut world = watching(WEST, None, &["around"]);
    put_up(&mut world, MIDDLE, 7, "leaving");
    world.silent = vec![MIDDLE, EAST];
    world.subscribe("track", []);
    world.pass_briefly(10);
    world.depart(MIDDLE, EAST, world.row("sign", 7, &[("at", at(middle(EAST)))]));
    world.silent = vec![EAST];
    for _ in 0..20 {
        shout(&mut world, 256, "busy");
        world.pass_briefly(10);
    }
    assert_eq!((world.heard().len(), stalls(&world)), (20, vec![&[EAST][..]]));
}

/// Another client watches the middle and the east, and so closes the east with each change in the middle.
fn close_the_east_for_another(world: &mut World) {
    let (other, args) = (world.rig.connect(2, None), Cells::numbered([at(1024)]));
    let subscription = Subscription { id: SubscriptionId(1), query: "near".into(), args };
    world.rig.gateway.on_client(world.rig.now, other, ClientMessage::Subscribe(subscription));
    world.pass(1);
}

#[test]
fn closings_beyond_the_retention_expire_a_token_only_if_a_change_is_among_them() {
    for (is_warm, has_changed) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = watching(WEST, None, &[]);
        world.subscribe("near", [at(middle(EAST))]);
        world.pass(1);
        let token = world.token();
        world.rig.gateway.on_disconnect(world.rig.now, world.client);
        close_the_east_for_another(&mut world);
        for key in 0..3 {
            put_up(&mut world, if has_changed && key == 1 { EAST } else { MIDDLE }, key, "long ago");
            world.pass(1);
        }
        world.pass(70);
        world.log(EAST).trimmed = world.head(EAST).1.0 as usize;
        put_up(&mut world, EAST, 7, "lately");
        if is_warm {
            world.told.clear();
            world.rig.token = Some(token);
            world.rig.connect_session(1, 3, Some(1));
        } else {
            world.resume(token, Frontier::default());
        }
        world.pass(2);
        assert_eq!(resets(&world), Vec::from_iter(has_changed.then_some(Reset::Expired)), "warm: {is_warm}");
        assert!(world.heard().contains(&"lately".to_owned()));
    }
}

/// The west has stopped with a shout that is earlier than the east's closing.
#[test]
fn no_frame_passes_a_lull_before_its_other_zones_have_been_heard_that_far() {
    for hides_lulls in [false, true] {
        let mut world = watching_both_ends();
        world.log(EAST).hides_lulls = hides_lulls;
        let (before, seen) = (world.token().frontier, world.frames().count());
        world.stopped.push(WEST);
        shout(&mut world, 256, "held up");
        put_up(&mut world, MIDDLE, 7, "later");
        close_the_east_for_another(&mut world);
        world.log(EAST).trimmed = world.head(EAST).1.0 as usize;
        world.pass(70);
        // The other client's frames have the middle.
        let own = |world: &World| {
            Vec::from_iter(
                world.frames().skip(seen).map(|it| it.frontier.clone()).filter(|it| !it.contains(MIDDLE)),
            )
        };
        assert!(own(&world).iter().all(|it| *it == before));
        world.stopped.clear();
        world.pass(3);
        assert_eq!((world.heard(), resets(&world)), (vec!["held up".to_owned()], vec![]));
        // A stream that knows the closing for one has no reason to pass it.
        let east = if hides_lulls { Some(world.head(EAST).1) } else { before.get(EAST) };
        assert_eq!(own(&world).last().unwrap().get(EAST), east);
    }
}

/// The world is put back to a copy, and a closing with an old stamp takes the place of the client's last change.
#[test]
fn a_token_whose_lost_position_a_closing_has_filled_gets_a_reset() {
    let mut world = watching(MIDDLE, None, &[]);
    let copy = world.logs.clone();
    put_up(&mut world, EAST, 7, "lost");
    world.subscribe("near", [at(middle(EAST))]);
    world.pass(1);
    let token = world.token();
    let mut world = World::new(GAME, |_| {});
    world.logs = copy;
    close_the_east_for_another(&mut world);
    assert_eq!(token.frontier.get(EAST), Some(world.head(EAST).1));
    world.resume(token, Frontier::default());
    world.pass(1);
    assert_eq!(resets(&world), [Reset::BadToken]);
}

/// Bug x-stall-told-earlier. The token is bad, and the reset waits for the shared shard before it reads any zone.
#[test]
fn a_client_whose_reset_waits_for_the_shared_shard_is_told_of_a_stopped_zone_too() {
    let mut world = watching_both_ends();
    world.subscribe("shop", []);
    world.pass(1);
    world.stopped.extend([EAST, SHARED]);
    world.resume(Token { seal: Default::default(), ..world.token() }, Frontier::default());
    world.pass(4);
    assert_eq!(stalls(&world), [&[SHARED][..], &[EAST, SHARED]]);
    world.stopped.clear();
    world.pass(3);
    assert_eq!((resets(&world), stalls(&world).last()), (vec![Reset::BadToken], Some(&&[][..])));
}

#[test]
fn a_client_is_told_of_both_stopped_zones_that_a_snapshot_needs() {
    let mut world = watching(WEST, None, &[]);
    world.stopped.extend([MIDDLE, EAST]);
    world.subscribe("near", [at(1024)]);
    world.pass(3);
    assert_eq!(stalls(&world).last(), Some(&&[MIDDLE, EAST][..]));
}

/// Bug x-cut-in-a-calm-time. A client that waits for its edge's link is told of no stall.
#[test]
fn the_time_for_which_a_zone_was_stopped_does_not_make_a_stream_late() {
    for (seconds_after, expected) in [(2, &[][..]), (7, &[Reset::Expired])] {
        let mut world = watching_both_ends();
        world.pass(6);
        world.pace = Duration::from_micros(800);
        world.rig.gateway.on_edge_input(world.rig.now, zonedb_edge::Input::AwaitsLink(world.client));
        (0..5000).for_each(|_| shout(&mut world, 256, "held up"));
        world.pass(4);
        put_up(&mut world, EAST, 7, "back");
        world.pass(seconds_after);
        world.rig.gateway.on_edge_input(world.rig.now, zonedb_edge::Input::Drained(world.client));
        world.pass(2);
        assert_eq!(resets(&world), expected);
    }
}

/// Open bug queries-3001. The west has stamped the crossing before its outage, and commits it only afterwards.
#[test]
#[should_panic(expected = "all that it has missed is recent")]
fn a_crossing_that_commits_after_a_long_outage_needs_no_snapshot() {
    let mut world = watching(WEST, None, &["inbox"]);
    world.stopped.push(WEST);
    let transit = world.depart(WEST, EAST, world.row("player", 1, &[("at", at(middle(EAST)))]));
    put_up(&mut world, EAST, 7, "of no concern");
    world.pass(70);
    world.log(EAST).trimmed = world.head(EAST).1.0 as usize;
    world.stopped.clear();
    world.land(WEST, transit);
    world.pass(3);
    assert_eq!(resets(&world), [], "all that it has missed is recent");
}

/// Open bug ledger-6.
#[test]
#[should_panic(expected = "the view is still tied to the stopped zone")]
fn a_stream_leaves_a_stopped_zone_from_which_a_row_was_on_its_way_into_a_view() {
    let mut world = watching_both_ends();
    let sign = world.row("sign", 7, &[("at", at(256)), ("text", text("on its way"))]);
    let transit = world.depart(EAST, WEST, sign);
    world.pass(1);
    world.stopped.push(EAST);
    world.arrive(EAST, &transit);
    world.send(ClientMessage::Unsubscribe(SubscriptionId(2)));
    shout(&mut world, 256, "freed");
    world.pass(10);
    assert!(world.heard().contains(&"freed".to_owned()), "the view is still tied to the stopped zone");
}

/// Bug ledger-8. The feed brings the transactions of 40 ms, or else of 100 ms, in every 100 ms.
#[test]
fn a_stream_of_one_zone_is_told_while_its_feed_falls_behind() {
    for (milliseconds, told) in [(40, &[&[WEST][..], &[]][..]), (100, &[])] {
        let mut world = watching(WEST, None, &["around"]);
        for count in 0..100 {
            world.pace = Duration::from_millis(if count == 80 { 8000 } else { milliseconds });
            shout(&mut world, 256, "busy");
            world.pass_briefly(10);
        }
        assert_eq!(stalls(&world), told);
    }
}

/// Bug ledger-1, for a subscription that comes with a token.
#[test]
fn an_old_token_does_not_show_the_past_through_a_new_subscription() {
    let mut world = watching_both_ends();
    let token = world.token();
    put_up(&mut world, EAST, 7, "long gone");
    world.update(world.row("sign", 7, &[("text", text("present"))]));
    world.resume(token, Frontier::default());
    world.send(ClientMessage::Unsubscribe(SubscriptionId(2)));
    world.subscribe("near", [at(middle(EAST))]);
    world.pass(2);
    assert_eq!(world.heard(), ["present"]);
}

/// Bug ledger-11.
#[test]
fn a_token_from_before_a_lull_can_leave_a_stopped_zone() {
    let mut world = watching_both_ends();
    let token = world.token();
    put_up(&mut world, EAST, 7, "closes the west");
    world.pass(1);
    world.log(WEST).trimmed = world.head(WEST).1.0 as usize;
    world.stopped.push(EAST);
    world.resume(token, Frontier::default());
    world.send(ClientMessage::Unsubscribe(SubscriptionId(2)));
    shout(&mut world, 256, "freed");
    world.pass(4);
    assert_eq!((world.heard(), resets(&world)), (vec!["freed".to_owned()], vec![]));
}

/// Bug x-token-stays-before-a-lull. The first frame stands still, since the west has yet to close its time.
#[test]
fn a_client_that_resumes_before_a_lull_beyond_the_retention_gets_a_token_that_has_passed_it() {
    let mut world = watching_both_ends();
    world.pass(2);
    let (token, last) = (world.token(), world.log(EAST).stamp());
    world.log(EAST).close(EAST, Stamp(last.0 + 1000));
    assert!(token.frontier.get(EAST) < Some(world.head(EAST).1));
    world.log(EAST).trimmed = world.head(EAST).1.0 as usize;
    world.resume(token, Frontier::default());
    world.pass(3);
    assert_eq!((world.token().frontier.get(EAST), resets(&world)), (Some(world.head(EAST).1), vec![]));
}

/// Bug waits-2.
#[test]
fn a_subscription_that_a_column_aims_into_a_stopped_zone_holds_up_no_later_one() {
    let mut world = watching(WEST, Some(key_at_home_in(EAST)), &["around"]);
    put_up(&mut world, MIDDLE, 6, "in the middle");
    (world.stopped, world.unsearchable) = (vec![EAST], vec![EAST]);
    world.subscribe("hall", []);
    world.pass(3);
    world.subscribe("near", [at(middle(MIDDLE))]);
    world.pass(2);
    assert_eq!((world.heard(), stalls(&world)), (vec!["in the middle".to_owned()], vec![&[EAST][..]]));
    (world.stopped, world.unsearchable) = Default::default();
    world.pass(3);
    assert!(world.token().frontier.contains(EAST));
}

/// Bug x-held-snapshot-spins. Holding the snapshot back takes a whole turn.
#[test]
fn a_snapshot_that_is_held_back_for_a_search_holds_up_no_frame_however_short_the_turns() {
    let mut world = World::new(GAME, |config| config.slice = Duration::from_nanos(100));
    let guild = key_at_home_in(EAST);
    world.insert(WEST, world.row("player", 1, &[("at", at(256)), ("guild", Value::Int(guild as i64))]));
    found(&mut world, guild);
    world.subscribe("around", []);
    world.pass(1);
    (world.stopped, world.unsearchable) = (vec![EAST], vec![EAST]);
    world.subscribe("hall", []);
    world.pass(2);
    shout(&mut world, 256, "meanwhile");
    world.pass(1);
    assert_eq!((world.heard(), stalls(&world)), (vec!["meanwhile".to_owned()], vec![&[EAST][..]]));
}

/// Bug x-snapshot-waits-for-the-sweep.
#[test]
fn a_snapshot_follows_its_mirrors_and_its_closing_without_waiting_for_the_sweep() {
    let mut world = World::new(GAME, |it| it.shortest_tick = it.longest_tick);
    world.pass(1);
    put_up(&mut world, MIDDLE, 6, "elsewhere");
    world.insert(EAST, world.row("sign", 7, &[("at", at(1030)), ("text", text("present"))]));
    world.subscribe("near", [at(1024)]);
    let began = world.rig.now;
    while world.heard().is_empty() && world.rig.now - began < Duration::from_secs(1) {
        world.pass_and_feed(Duration::from_millis(1));
    }
    assert!(world.rig.now - began < Duration::from_millis(15), "it took {:?}", world.rig.now - began);
}

/// Bug x-manual-limits.
#[test]
fn a_frame_ends_at_one_time_although_a_feed_filter_hides_some_changes() {
    let mut world = watching(WEST, None, &[]);
    world.log(WEST).is_sifted = true;
    [WEST, EAST].into_iter().for_each(|zone| world.subscribe("near", [at(middle(zone))]));
    world.pass(1);
    shout(&mut world, 10, "earlier");
    let (_, earlier) = world.head(WEST);
    put_up(&mut world, EAST, 7, "in the east");
    (0..2).for_each(|_| shout(&mut world, 10, "later"));
    world.feed();
    world.silent.push(EAST);
    world.pass_briefly(50);
    assert_eq!(world.heard(), ["in the east"]);
    assert_eq!(world.token().frontier.get(WEST), Some(earlier), "the frame stops short");
}

/// Bug x-closings-without-quota. Here two zones cost as much as a guest's 64 do by default.
#[test]
fn a_stream_of_many_quiet_zones_closes_them_only_a_few_times_a_second() {
    let mut world = World::new(GAME, |it| it.rest_a_closing = Duration::from_millis(125));
    world.insert(WEST, world.row("player", 1, &[("at", at(256))]));
    world.subscribe("around", []);
    world.subscribe("near", [at(1024)]);
    world.pass(1);
    let (_, before) = world.head(EAST);
    for _ in 0..200 {
        shout(&mut world, 256, "busy");
        world.pass_briefly(1);
    }
    world.pass_briefly(50);
    assert_eq!((world.heard().len(), stalls(&world).len()), (200, 0));
    assert!(world.head(EAST).1.0 - before.0 <= 10, "{:?}", world.head(EAST));
}

#[test]
fn a_change_far_from_a_parked_view_closes_no_zone_and_one_within_it_does() {
    let mut world = watching(WEST, None, &["around"]);
    step(&mut world, 500);
    world.pass(4);
    let (_, before) = world.head(MIDDLE);
    for _ in 0..20 {
        shout(&mut world, 10, "far away");
        world.pass_briefly(4);
    }
    assert!(world.head(MIDDLE).1.0 - before.0 <= 2, "from {before:?} to {:?}", world.head(MIDDLE));
    shout(&mut world, 490, "near");
    world.pass_briefly(4);
    assert_eq!(world.heard(), ["near"]);
}

/// Bug brink-4.
#[test]
fn a_change_beside_a_followed_row_closes_no_zone_and_one_of_that_row_does() {
    let mut world = watching(WEST, None, &["around"]);
    put_up(&mut world, EAST, 7, "followed");
    world.subscribe("track", []);
    world.pass(2);
    let (_, before) = world.head(WEST);
    for key in 100..120 {
        put_up(&mut world, EAST, key, "beside it");
        world.pass_briefly(4);
    }
    assert_eq!(world.head(WEST).1, before);
    world.update(world.row("sign", 7, &[("at", at(middle(EAST))), ("text", text("changed"))]));
    world.pass_briefly(4);
    assert_eq!(world.heard(), ["followed", "changed"]);
}

/// Bug brink-7. The stream outlasts its mirror's retention, and more closings than a mirror keeps beyond that.
#[test]
fn closings_cost_a_stream_next_to_nothing_however_long_it_stays_before_them() {
    for (closings, most) in [(0, 0), (100, 0), (1500, 3)] {
        let mut world = watching_both_ends();
        world.pass(2);
        let counts = |world: &World| (world.frames().count(), world.rig.gateway.metrics().feed_snapshots);
        let ((_, before), earlier, token) = (world.head(WEST), counts(&world), world.token());
        let first = world.log(EAST).stamp();
        for step in 1..=closings {
            world.log(EAST).close(EAST, Stamp(first.0 + step));
            world.pass_and_feed(Duration::from_millis(100));
        }
        world.pass_in_steps(700, Duration::from_millis(100));
        assert!(world.head(WEST).1.0 - before.0 <= most, "{:?}", world.head(WEST));
        // One mirror is narrowed meanwhile, with or without closings.
        assert_eq!(counts(&world), (earlier.0, earlier.1 + 1));
        shout(&mut world, 256, "at last");
        world.pass_briefly(4);
        assert_eq!((world.heard(), counts(&world).1), (vec!["at last".to_owned()], earlier.1 + 1));

        world.log(EAST).trimmed = world.head(EAST).1.0 as usize - 1;
        world.resume(token, Frontier::default());
        world.pass(2);
        assert_eq!((world.heard(), resets(&world)), (vec!["at last".to_owned()], vec![]));
    }
}

/// A filtered feed makes a change that it leaves out look like a closing, but no lull would keep a token before it good.
#[test]
fn a_change_that_a_feed_filter_hides_is_passed_in_time() {
    let mut world = watching(WEST, None, &["around"]);
    put_up(&mut world, EAST, 7, "followed");
    world.log(EAST).is_sifted = true;
    world.subscribe("track", []);
    world.pass(2);
    shout(&mut world, middle(EAST), "filtered out");
    world.pass(2);
    assert_eq!(world.token().frontier.get(EAST), Some(world.head(EAST).1));
}

#[test]
fn a_change_near_a_parked_view_closes_no_zone_unless_one_of_its_queries_shows_it() {
    let mut world = watching(WEST, None, &["around"]);
    step(&mut world, 500);
    let stranger =
        |world: &World, guild| world.row("player", 2, &[("at", at(495)), ("guild", Value::Int(guild))]);
    world.insert(WEST, stranger(&world, 0));
    world.pass(4);
    let (_, before) = world.head(MIDDLE);
    for guild in 1..10 {
        world.update(stranger(&world, guild));
        world.pass_briefly(4);
        let owned = world.row(
            "sign",
            100 + guild as u64,
            &[("at", world.owner("player", 2)), ("text", text("theirs"))],
        );
        world.insert(WEST, owned);
        world.pass_briefly(4);
    }
    assert_eq!(world.head(MIDDLE).1, before);
    world.insert(WEST, world.row("sign", 7, &[("at", at(490)), ("text", text("near"))]));
    world.pass_briefly(4);
    assert_eq!(world.heard(), ["near"]);
    assert!(world.rig.gateway.metrics().frames_in_groups > 0);
}

/// Bug x-resume-is-not-told-of-its-stall. The zone's mirror comes during the wait, and stays short of the floor.
#[test]
fn a_resume_that_waits_for_its_floor_in_a_zone_outside_its_token_is_told_so() {
    let mut world = watching(WEST, None, &["around"]);
    let token = world.token();
    world.travel(WEST, MIDDLE, world.row("player", 1, &[("at", at(middle(MIDDLE)))]));
    world.answer = (MIDDLE, Position(100));
    world.resume(token, Frontier::from_iter([world.answer]));
    world.pass(2);
    assert_eq!(stalls(&world), [[MIDDLE]]);
    (0..100).for_each(|_| shout(&mut world, middle(MIDDLE), "catching up"));
    world.pass(2);
    assert_eq!((stalls(&world), resets(&world)), (vec![&[MIDDLE][..], &[]], vec![]));
}
