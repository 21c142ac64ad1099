//! A client that resumes gets what it could have got if it had stayed, and nothing else.

use crate::logs::{World, ZONES, at, text};
use std::time::Duration;
use zonedb_format::request::RowsSent;
use zonedb_model::{Cells, Frontier, Key, Position, ShardId, Timestamp, Value};
use zonedb_protocol::{Call, ClientMessage, Reset, ServerMessage, SubscriptionId};

pub const GAME: &str = r#"
import { call, event, query, shared, t, table } from "zonedb";
export const player = table({ id: t.key(), at: t.position(), guild: t.key().optional() });
export const guild = table({ id: t.key(), at: t.position() });
export const sign = table({ id: t.key(), at: t.positionOrOwner(player), text: t.string() });
export const ware = shared({ id: t.key(), text: t.string() });
export const shout = event({ at: t.position(), text: t.string() });
export const notice = event({ to: t.owner(player), text: t.string() });
export const decree = event({ to: t.owner(guild), text: t.string() });
export const act = call(player, {}, () => {});
export const around = query({}, (q) => q.from(sign, shout).within(30).of(player, q.caller));
export const hearsay = query({}, (q) => q.from(sign.without("at")).within(30).of(player, q.caller));
export const near = query({ at: t.point() }, (q, { at }) => q.from(sign).within(30).of(at));
export const inbox = query({}, (q) => q.from(notice).ownedBy(player, q.caller));
export const hall = query({}, (q) => q.from(decree).ownedBy(guild, q.row(player, q.caller).guild));
export const signs = query({ at: t.point() }, (q, { at }) => q.from(sign).within(30).of(at)).requires("gm");
export const line = table({ id: t.key(), of: t.owner(guild), text: t.string() });
export const lines = query({}, (q) => q.from(line).ownedBy(guild, q.row(player, q.caller).guild));
export const track = query({}, (q) => q.from(sign).keys(7));
export const closest = query({ at: t.point() }, (q, { at }) => q.from(sign).within(30).of(at).nearest(1));
export const first = query({}, (q) => q.from(sign).ownedBy(player, q.caller).orderBy("id").limit(1));
export const shop = query({}, (q) => q.from(ware).all());
"#;

pub const WEST: ShardId = ShardId(0);
pub const MIDDLE: ShardId = ShardId(1);
pub const EAST: ShardId = ShardId(2);
pub const SHARED: ShardId = ShardId(ZONES as u16);

/// The middle of a zone, in metres.
pub fn middle(zone: ShardId) -> i32 {
    256 + 512 * i32::from(zone.0)
}

pub fn key_at_home_in(zone: ShardId) -> u64 {
    (100..).find(|key| World::grid().home(Key(*key)) == zone).unwrap()
}

/// The player stands in the middle of `zone`, in this guild, and has the snapshots of these queries.
pub fn watching(zone: ShardId, guild: Option<u64>, queries: &[&str]) -> World {
    let mut world = World::new(GAME, |_| {});
    let key = guild.map_or(Value::Null, |key| Value::Int(key as i64));
    world.insert(zone, world.row("player", 1, &[("at", at(middle(zone))), ("guild", key)]));
    guild.into_iter().for_each(|key| found(&mut world, key));
    queries.iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    world
}

pub fn found(world: &mut World, guild: u64) {
    let home = World::grid().home(Key(guild));
    world.insert(home, world.row("guild", guild, &[("at", at(middle(home)))]));
}

pub fn step(world: &mut World, to: i32) {
    world.update(world.row("player", 1, &[("at", at(to))]));
}

pub fn shout(world: &mut World, metres: i32, words: &str) {
    world.emit(
        ShardId((metres / 512) as u16),
        world.row("shout", 0, &[("at", at(metres)), ("text", text(words))]),
    );
}

pub fn join(world: &mut World, guild: Option<u64>) {
    world.update(world.row(
        "player",
        1,
        &[("guild", guild.map_or(Value::Null, |key| Value::Int(key as i64)))],
    ));
}

pub fn decree(world: &mut World, zone: ShardId, guild: u64, words: &str) {
    world.emit(zone, world.row("decree", 0, &[("to", world.owner("guild", guild)), ("text", text(words))]));
}

/// What the client hears if it is away while `story` happens.
pub fn missed(mut world: World, story: impl FnOnce(&mut World)) -> Vec<String> {
    let token = world.token();
    story(&mut world);
    world.resume(token, Frontier::default());
    world.pass(3);
    assert!(world.frames().all(|frame| frame.reset.is_none()));
    world.heard()
}

#[test]
fn it_hears_each_place_for_just_the_time_that_its_player_was_there() {
    let heard = missed(watching(WEST, None, &["around"]), |world| {
        shout(world, 256, "before leaving");
        shout(world, 316, "not there yet");
        step(world, 316);
        shout(world, 256, "left behind");
        shout(world, 316, "beside it");
        step(world, 256);
        shout(world, 316, "left behind again");
        shout(world, 256, "back");
    });
    assert_eq!(heard, ["before leaving", "beside it", "back"]);
}

#[test]
fn it_hears_the_zones_that_its_player_passed_through_and_their_neighbours() {
    let heard = missed(watching(WEST, None, &["around"]), |world| {
        shout(world, 1030, "not there yet");
        world.travel(WEST, MIDDLE, world.row("player", 1, &[("at", at(1020))]));
        shout(world, 1030, "over the border");
        shout(world, 256, "left behind");
        world.travel(MIDDLE, WEST, world.row("player", 1, &[("at", at(256))]));
        shout(world, 1030, "left behind again");
    });
    assert_eq!(heard, ["over the border"]);
}

#[test]
fn steps_that_make_no_difference_to_any_change_take_no_frames_of_their_own() {
    let mut world = watching(WEST, None, &["around"]);
    let token = world.token();
    for metres in (250..260).cycle().take(500) {
        step(&mut world, metres);
        shout(&mut world, 256, "near");
    }
    world.resume(token, Frontier::default());
    world.pass(1);
    assert_eq!(world.heard().len(), 500);
    assert_eq!(world.frames().filter(|frame| !frame.sections.is_empty()).count(), 1);
}

#[test]
fn it_hears_a_guild_for_just_the_times_that_it_was_a_member() {
    for zone in [WEST, MIDDLE] {
        let guild = key_at_home_in(zone);
        let heard = missed(watching(WEST, Some(guild), &["hall"]), |world| {
            decree(world, zone, guild, "before");
            join(world, None);
            decree(world, zone, guild, "secret");
            join(world, Some(guild));
            decree(world, zone, guild, "after");
            join(world, None);
            decree(world, zone, guild, "last secret");
        });
        assert_eq!(heard, ["before", "after"]);
    }
}

#[test]
fn it_hears_a_guild_that_has_since_moved_and_been_deleted() {
    let guild = key_at_home_in(MIDDLE);
    let heard = missed(watching(WEST, None, &["hall"]), |world| {
        found(world, guild);
        world.travel(MIDDLE, EAST, world.row("guild", guild, &[("at", at(middle(EAST)))]));
        decree(world, EAST, guild, "secret");
        join(world, Some(guild));
        decree(world, EAST, guild, "in the east");
        world.travel(EAST, WEST, world.row("guild", guild, &[("at", at(middle(WEST)))]));
        decree(world, WEST, guild, "in the west");
        world.travel(WEST, EAST, world.row("guild", guild, &[("at", at(middle(EAST)))]));
        world.delete(world.row("guild", guild, &[]).id);
        decree(world, MIDDLE, guild, "at home");
    });
    assert_eq!(heard, ["in the east", "in the west", "at home"]);
}

/// A zone that joins at a floor takes along what it needs, so that one frame passes several changes of the column.
#[test]
fn floors_that_force_a_long_frame_do_not_show_what_was_said_in_between() {
    let guild = key_at_home_in(WEST);
    let mut world = watching(WEST, Some(guild), &["around", "hall"]);
    let token = world.token();
    step(&mut world, 500);
    join(&mut world, None);
    decree(&mut world, WEST, guild, "secret");
    join(&mut world, Some(guild));
    world.hear_from(MIDDLE, WEST);
    decree(&mut world, WEST, guild, "after");
    world.resume(token, [world.head(MIDDLE)].into_iter().collect());
    world.pass(3);
    assert_eq!(world.heard(), ["after"]);
}

#[test]
fn it_hears_an_event_for_its_deleted_row() {
    let home = World::grid().home(Key(1));
    let heard = missed(watching(ShardId((home.0 + 1) % ZONES as u16), None, &["inbox"]), |world| {
        world.delete(world.row("player", 1, &[]).id);
        world
            .emit(home, world.row("notice", 0, &[("to", world.owner("player", 1)), ("text", text("slain"))]));
    });
    assert_eq!(heard, ["slain"]);
}

/// The world is put back to a copy, and then takes its logs beyond the token again.
#[test]
fn a_token_of_transactions_that_the_logs_have_lost_gets_a_reset() {
    for query in ["hall", "around"] {
        let mut world = watching(WEST, None, &[]);
        let (copy, guild) = (world.logs.clone(), key_at_home_in(WEST));
        found(&mut world, guild);
        join(&mut world, Some(guild));
        world.subscribe(query, []);
        world.pass(1);
        let token = world.token();
        world.logs = copy;
        (0..5).for_each(|_| shout(&mut world, 10, "far away"));
        world.resume(token, Frontier::default());
        world.pass(1);
        assert_eq!(world.frames().next().unwrap().reset, Some(Reset::BadToken));
    }
}

#[test]
fn a_reset_waits_for_the_rows_of_shared_tables_that_it_would_take_away() {
    let mut world = watching(WEST, None, &["around"]);
    world.insert(SHARED, world.row("ware", 1, &[("text", text("sword"))]));
    world.subscribe("shop", []);
    world.pass(1);
    let spoilt = zonedb_protocol::Token { seal: "spoilt".into(), ..world.token() };
    world.silent.push(SHARED);
    world.resume(spoilt, Frontier::default());
    world.pass(5);
    assert!(world.frames().all(|frame| frame.reset.is_none()));
    assert!(world.told.contains(&ServerMessage::Stalled(vec![SHARED])));
    world.silent.clear();
    world.pass(1);
    assert_eq!(world.frames().find(|frame| frame.reset.is_some()).unwrap().sections.len(), 2);
    assert_eq!(world.heard(), ["sword"]);
}

/// The client makes a call, which is answered with the last position of this shard.
pub fn be_answered_in(world: &mut World, shard: ShardId) {
    be_answered_at(world, world.head(shard));
}

pub fn be_answered_at(world: &mut World, answer: (ShardId, Position)) {
    world.answer = answer;
    let born = Timestamp(world.rig.now.0);
    let call = Call { number: 1, name: "act".into(), args: Cells::default(), settled_below: 1, born };
    world.send(ClientMessage::Call(call));
    world.pass(1);
    assert!(world.told.iter().any(|message| matches!(message, ServerMessage::Answer { .. })));
}

#[test]
fn a_snapshot_has_a_row_that_its_clients_call_has_sent_on_its_way() {
    let mut world = watching(WEST, None, &[]);
    world.depart(WEST, EAST, world.row("sign", 7, &[("at", at(middle(EAST))), ("text", text("mine"))]));
    be_answered_in(&mut world, WEST);
    world.subscribe("near", [at(middle(EAST))]);
    world.pass(1);
    assert_eq!(world.heard(), ["mine"]);
}

#[test]
fn a_snapshot_has_what_a_request_of_its_clients_call_wrote() {
    let mut world = watching(WEST, None, &[]);
    world.insert(EAST, world.row("sign", 7, &[("at", at(middle(EAST))), ("text", text("old"))]));
    world.subscribe("near", [at(middle(EAST) + 100)]);
    world.subscribe("near", [at(middle(EAST) - 100)]);
    world.pass(1);
    world.silent.push(EAST);
    world.update(world.row("sign", 7, &[("text", text("rung"))]));
    world.hear_from(WEST, EAST);
    be_answered_in(&mut world, WEST);
    world.subscribe("near", [at(middle(EAST))]);
    world.pass(1);
    world.silent.clear();
    world.pass(1);
    assert_eq!(world.heard(), ["rung"]);
}

#[test]
fn a_write_to_a_shared_table_holds_up_no_snapshot_of_other_tables() {
    let mut world = watching(WEST, None, &["shop"]);
    world.insert(WEST, world.row("sign", 7, &[("at", at(256)), ("text", text("here"))]));
    world.silent.push(SHARED);
    world.insert(SHARED, world.row("ware", 1, &[("text", text("sword"))]));
    be_answered_in(&mut world, SHARED);
    world.subscribe("around", []);
    world.pass(1);
    assert_eq!(world.heard(), ["here"]);
}

#[test]
fn a_query_that_has_lost_its_role_fails_and_the_others_resume() {
    let mut world = watching(WEST, None, &["around"]);
    world.roles = vec!["gm".into()];
    world.resume(world.token(), Frontier::default());
    world.subscribe("signs", [at(10)]);
    world.pass(1);
    assert!(world.frames().any(|frame| frame.sections.iter().any(|section| section.fresh)));
    world.roles.clear();
    let heard = missed(world, |world| {
        world.insert(WEST, world.row("sign", 7, &[("at", at(10)), ("text", text("secret"))]));
        shout(world, 256, "whisper");
    });
    assert_eq!(heard, ["whisper"]);
}

#[test]
fn a_backlog_that_is_larger_than_a_frame_fails_no_query_when_an_aim_has_changed() {
    let guild = key_at_home_in(EAST);
    for is_a_walk in [true, false] {
        let mut world = World::new(GAME, |config| {
            (config.limits.snapshot_bytes, config.limits.changes_a_frame) = (500, 16)
        });
        world.insert(WEST, world.row("player", 1, &[("at", at(470)), ("guild", Value::Null)]));
        found(&mut world, guild);
        ["around", "hall"].into_iter().for_each(|query| world.subscribe(query, []));
        world.pass(1);
        let heard = missed(world, |world| {
            if is_a_walk {
                step(world, 490)
            } else {
                join(world, Some(guild))
            }
            (0..200).for_each(|_| shout(world, 480, "one of many"));
            step(world, 470);
        });
        assert_eq!(heard.len(), 200);
    }
}

#[test]
fn a_member_hears_nothing_while_its_gateway_cannot_tell_whether_it_still_is_one() {
    let guild = key_at_home_in(EAST);
    let mut world = watching(WEST, Some(guild), &["hall"]);
    world.stopped.push(WEST);
    world.pass(2);
    decree(&mut world, EAST, guild, "in time");
    join(&mut world, None);
    decree(&mut world, EAST, guild, "secret");
    world.pass(2);
    assert!(world.told.contains(&ServerMessage::Stalled(vec![WEST])));
    world.stopped.clear();
    world.pass(2);
    assert_eq!(world.heard(), ["in time"]);
}

#[test]
fn a_stopped_zone_that_has_answered_a_client_does_not_keep_it_from_snapshots_of_others() {
    let mut world = watching(WEST, None, &[]);
    world.insert(EAST, world.row("sign", 7, &[("at", at(middle(EAST))), ("text", text("there"))]));
    world.rig.sent = RowsSent::Nothing(Frontier::default());
    be_answered_in(&mut world, WEST);
    world.stopped.push(WEST);
    world.subscribe("near", [at(middle(EAST))]);
    world.pass(2);
    assert_eq!(world.heard(), ["there"]);
}

#[test]
fn a_column_that_changes_faster_than_rows_are_found_does_not_leave_its_stream_behind() {
    let guilds: Vec<_> = (100..).filter(|key| World::grid().home(Key(*key)) == WEST).take(100).collect();
    let mut world = watching(WEST, None, &["hall"]);
    guilds.iter().for_each(|guild| found(&mut world, *guild));
    world.rig.latency = Duration::from_millis(200);
    for ten in guilds.chunks(10) {
        for &guild in ten {
            join(&mut world, Some(guild));
            decree(&mut world, WEST, guild, "welcome");
        }
        world.pass(1);
    }
    assert_eq!(world.heard().len(), guilds.len());
}

/// The guild's zone would join at the floor, while the player's stayed at the time when it was a member.
#[test]
fn floors_do_not_show_a_former_member_what_its_guild_has_now() {
    let guild = key_at_home_in(EAST);
    let mut world = watching(WEST, None, &["lines"]);
    found(&mut world, guild);
    let token = world.token();
    join(&mut world, Some(guild));
    join(&mut world, None);
    world
        .insert(EAST, world.row("line", 7, &[("of", world.owner("guild", guild)), ("text", text("secret"))]));
    world.resume(token, [world.head(EAST)].into_iter().collect());
    world.pass(3);
    assert_eq!(world.token().frontier.get(WEST), Some(world.head(WEST).1));
    assert_eq!(world.heard(), [""; 0]);
}

#[test]
fn a_frame_that_has_waited_for_a_mirror_does_not_also_wait_for_later_moves() {
    let mut world = watching(WEST, None, &["around"]);
    world.insert(WEST, world.row("sign", 7, &[("at", at(10))]));
    world.subscribe("track", []);
    world.pass(1);
    world.silent = vec![MIDDLE, EAST];
    shout(&mut world, 256, "near");
    world.travel(WEST, MIDDLE, world.row("sign", 7, &[("at", at(middle(MIDDLE)))]));
    world.pass(1);
    world.travel(MIDDLE, EAST, world.row("sign", 7, &[("at", at(middle(EAST)))]));
    world.silent = vec![EAST];
    world.pass(1);
    assert_eq!(world.heard(), ["near"]);
}

#[test]
fn a_zone_whose_history_begins_after_the_player_came_there_is_not_skipped_in_silence() {
    let mut world = watching(WEST, None, &["around"]);
    let token = world.token();
    step(&mut world, 500);
    shout(&mut world, 520, "lost");
    world.hear_from(MIDDLE, WEST);
    world.log(MIDDLE).trimmed = 2;
    world.resume(token, Frontier::default());
    world.pass(3);
    assert!(world.frames().any(|frame| frame.reset == Some(Reset::Expired)));
}

/// A client resumes after so many shouts and seconds, within a retention of a day. The nodes have trimmed their logs, so
/// only the mirror can serve it. Returns its reset, and how many shouts it hears.
fn resumption_after(shouts: u64, seconds: u64) -> (Option<Reset>, u64) {
    let mut world = World::new(GAME, |_| {});
    let (day, zones) = (std::time::Duration::from_secs(86_400), vec![None; crate::logs::ZONES]);
    world.rig =
        crate::rig::Rig::retaining(day, zones, world.schema.clone(), |it| it.long_history_bytes = 10_000);
    world.client = world.rig.connect(1, None);
    world.insert(WEST, world.row("player", 1, &[("at", at(middle(WEST)))]));
    world.subscribe("around", []);
    world.pass(1);
    let token = world.token();
    for _ in 0..shouts {
        shout(&mut world, 256, &"x".repeat(1000));
        world.pass(1);
    }
    world.pass(seconds - shouts);
    world.log(WEST).trimmed = world.head(WEST).1.0 as usize;
    world.told.clear();
    world.rig.token = Some(token);
    world.rig.connect_session(1, 2, None);
    world.pass(3);
    (world.frames().find_map(|frame| frame.reset), world.heard().len() as u64)
}

/// Bug hooks-17.
#[test]
fn a_mirror_keeps_history_beyond_a_minute_only_while_it_is_small() {
    assert_eq!(resumption_after(8, 70), (None, 8));
    assert_eq!(resumption_after(12, 55), (None, 12));
    assert_eq!(resumption_after(12, 70), (Some(Reset::Expired), 0));
}

/// What is left of hooks-17.
#[test]
#[should_panic(expected = "it was reset within the retention")]
fn a_client_resumes_within_a_long_retention_however_much_it_has_missed() {
    assert_eq!(resumption_after(12, 70), (None, 12), "it was reset within the retention");
}

/// The stream passes a change in the east without a frame, and then hears of an earlier step in the west.
#[test]
fn every_frame_whose_seal_lacks_a_subscription_says_that_it_has_ended() {
    let mut world = watching(WEST, None, &["around"]);
    world.subscribe("near", [at(middle(EAST))]);
    world.subscribe("inbox", []);
    world.pass(1);
    world.silent.push(WEST);
    step(&mut world, 300);
    while world.token().frontier.get(EAST) == Some(world.head(EAST).1) {
        shout(&mut world, 1030, "far away");
        world.pass_briefly(15);
    }
    world.silent.clear();
    world.feed();
    world.told.clear();
    world.send(ClientMessage::Unsubscribe(SubscriptionId(3)));
    world.pass(1);
    assert_eq!(world.frames().next().unwrap().ended, [SubscriptionId(3)]);
}

#[test]
fn a_frontier_has_the_zone_that_deleted_a_named_row_until_its_home_has_heard() {
    let guild = key_at_home_in(MIDDLE);
    let mut world = watching(WEST, None, &["hall"]);
    found(&mut world, guild);
    world.travel(MIDDLE, EAST, world.row("guild", guild, &[("at", at(middle(EAST)))]));
    let token = world.token();
    world.delete_unheard(world.row("guild", guild, &[]).id);
    let (_, deletion) = world.head(EAST);
    join(&mut world, Some(guild));
    world.hear_of_deletion(world.row("guild", guild, &[]).id, EAST);
    world.log(EAST).extra_past = 1;
    world.resume(token, Frontier::default());
    world.pass(3);
    let named = world.frames().find(|frame| frame.frontier.contains(MIDDLE)).unwrap();
    assert!(named.frontier.get(EAST) >= Some(deletion));
}

/// While drafts hold too much memory, the largest gets the others' turns. This one cannot use them for a while.
#[test]
fn a_large_snapshot_that_has_to_wait_holds_up_no_other_and_is_finished_afterwards() {
    let counts = Vec::from_iter((980..1020).step_by(3).map(rows_sent_around_a_stop));
    assert!(counts.iter().all(|counts| *counts == (4000, 40_000)), "{counts:?}");
}

/// The first client asks for its snapshot this long after the stop. Returns how many rows the second has been sent during
/// the stop, and the first in the end.
fn rows_sent_around_a_stop(delay_ms: u64) -> (usize, usize) {
    let mut world = World::new(GAME, |config| {
        (config.draft_bytes, config.slice) = (0, Duration::from_micros(5));
        config.shortest_tick = config.longest_tick;
    });
    let guild = key_at_home_in(MIDDLE);
    found(&mut world, guild);
    world.insert(
        WEST,
        world.row("player", 1, &[("at", at(middle(WEST))), ("guild", Value::Int(guild as i64))]),
    );
    for key in 0..44_000 {
        let (place, words) = if key < 40_000 { (middle(EAST), "many") } else { (middle(EAST) + 100, "few") };
        world.insert(EAST, world.row("sign", 1000 + key, &[("at", at(place)), ("text", text(words))]));
    }
    let count = |world: &World, words: &str| world.heard().iter().filter(|it| *it == words).count();
    world.subscribe("hall", []);
    world.pass(1);
    // The first client's stream comes to wait for the zone of the column that aims it, in mid-snapshot.
    world.stopped.push(WEST);
    let millisecond = Duration::from_millis(1);
    world.pass_in_steps(delay_ms, millisecond);
    world.subscribe("near", [at(middle(EAST))]);
    world.pass_in_steps(2000, millisecond);
    let (other, args) = (world.rig.connect(2, None), Cells::numbered([at(middle(EAST) + 100)]));
    let id = zonedb_protocol::SubscriptionId(1);
    let subscription = zonedb_protocol::Subscription { id, query: "near".into(), args };
    world.rig.gateway.on_client(world.rig.now, other, ClientMessage::Subscribe(subscription));
    world.pass(3);
    let while_stopped = count(&world, "few");
    world.stopped.clear();
    world.pass(15);
    (while_stopped, count(&world, "many"))
}

/// Each short frame once looked through the whole remaining backlog, to learn whether the column would change.
#[test]
fn a_query_that_a_column_aims_does_not_multiply_the_work_of_catching_up() {
    let [plain, aimed] = ["inbox", "hall"].map(|query| {
        let mut world = World::new(GAME, |config| config.limits.changes_a_frame = 16);
        let owner = world.owner("player", 1);
        world.insert(WEST, world.row("player", 1, &[("at", at(256)), ("guild", Value::Null)]));
        world.insert(WEST, world.row("sign", 7, &[("at", owner), ("text", text("new"))]));
        ["first", query].into_iter().for_each(|query| world.subscribe(query, []));
        world.pass(1);
        let token = world.token();
        (0..4000).for_each(|count| world.update(world.row("sign", 7, &[("text", text(&count.to_string()))])));
        world.resume(token, Frontier::default());
        world.pass(5);
        assert_eq!(world.heard().len(), 4000);
        world.rig.gateway.metrics().work_nanos
    });
    assert!(aimed < 2 * plain, "{aimed} ns against {plain} ns");
}

/// The player follows a sign too, and its surveys take one step a turn.
fn watching_in_short_turns(guild: Value, query: &str) -> World {
    let mut world = World::new(GAME, |config| {
        (config.slice, config.entitlement) = (Duration::from_nanos(1), Duration::from_nanos(1))
    });
    world.insert(WEST, world.row("player", 1, &[("at", at(256)), ("guild", guild)]));
    world.insert(WEST, world.row("sign", 7, &[("at", at(10))]));
    found(&mut world, key_at_home_in(EAST));
    [query, "track"].into_iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    world
}

/// The client resumes again and again with this floor. The east's wider mirror comes a little later each time.
fn assert_hears_nothing_whenever_a_mirror_is_widened(mut world: World, floor: (ShardId, Position)) {
    let (token, guild) = (world.token(), world.row("guild", key_at_home_in(EAST), &[]).id);
    for delay in 0..200 {
        world.resume(token.clone(), [floor].into_iter().collect());
        while !world.has_feed_of(EAST, guild) {
            world.pass_and_feed(Duration::from_millis(1));
        }
        world.silent.push(EAST);
        world.pass_and_feed(Duration::from_millis(delay));
        world.silent.clear();
        world.feed();
        world.pass(1);
        assert_eq!(world.token().frontier.get(WEST), Some(world.head(WEST).1));
        assert_eq!(world.heard(), [""; 0], "with a mirror that takes {delay} ms");
    }
}

/// The sign moves to the guild's zone, whose mirror must then be widened.
#[test]
fn the_floor_of_a_zone_in_the_frontier_shows_a_former_member_nothing_that_was_said_later() {
    let guild = key_at_home_in(EAST);
    let mut world = watching_in_short_turns(Value::Int(guild as i64), "hall");
    world.travel(WEST, EAST, world.row("sign", 7, &[("at", at(middle(EAST)))]));
    join(&mut world, None);
    decree(&mut world, EAST, guild, "secret");
    let floor = world.head(EAST);
    assert_hears_nothing_whenever_a_mirror_is_widened(world, floor);
}

/// The zone's first mirrors have only the sign and the guild's own row, so they have to guess the timestamp of the floor.
#[test]
fn a_floor_at_a_blank_shows_a_former_member_nothing_that_was_said_later() {
    let guild = key_at_home_in(EAST);
    let mut world = watching_in_short_turns(Value::Null, "lines");
    world.log(EAST).is_sifted = true;
    world.log(EAST).extra_past = 2;
    world.travel(WEST, EAST, world.row("sign", 7, &[("at", at(middle(EAST)))]));
    join(&mut world, Some(guild));
    join(&mut world, None);
    let owner = world.owner("guild", guild);
    world.insert(EAST, world.row("line", 7, &[("of", owner), ("text", text("secret"))]));
    let floor = world.head(EAST);
    shout(&mut world, 1300, "far away");
    assert_hears_nothing_whenever_a_mirror_is_widened(world, floor);
}

/// The world is put back to a copy, and nobody else plays in it.
#[test]
fn a_token_that_is_ahead_of_the_log_gets_a_snapshot_whatever_its_floors() {
    for has_floors in [true, false] {
        let mut world = watching(WEST, None, &["around"]);
        let copy = world.logs.clone();
        (250..260).for_each(|metres| step(&mut world, metres));
        world.pass(1);
        let token = world.token();
        world.logs = copy;
        world.answer = world.head(WEST);
        let floors = if has_floors { token.frontier.clone() } else { Frontier::default() };
        world.resume(token, floors);
        world.pass(3);
        let frame = world.frames().next().expect("a frame has come");
        assert_eq!(
            (frame.reset, frame.frontier.get(WEST)),
            (Some(Reset::BadToken), Some(world.head(WEST).1))
        );
    }
}

#[test]
fn a_token_that_is_only_ahead_of_the_gateways_feed_is_not_reset() {
    let mut world = watching(WEST, None, &["around"]);
    let copy = world.logs.clone();
    (250..260).for_each(|metres| step(&mut world, metres));
    world.pass(1);
    world.answer = world.head(WEST);
    let (token, logs) = (world.token(), std::mem::replace(&mut world.logs, copy));
    world.resume(token, Frontier::default());
    world.pass(3);
    world.logs = logs;
    world.pass(1);
    assert!(world.frames().count() > 0 && world.frames().all(|frame| frame.reset.is_none()));
}

/// The sign with the key 7 keeps the west in the frontier for a while, which once hid that the listing had stayed there.
#[test]
fn a_frontier_keeps_the_zone_of_a_row_that_has_yet_to_follow_its_owner() {
    let mut world = watching(WEST, None, &[]);
    world.insert(WEST, world.row("sign", 7, &[("at", at(middle(WEST)))]));
    world.insert(WEST, world.row("sign", 8, &[("at", world.owner("player", 1)), ("text", text("listing"))]));
    ["track", "first"].into_iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    for (table, key) in [("player", 1), ("sign", 7)] {
        world.travel(WEST, EAST, world.row(table, key, &[("at", at(middle(EAST)))]));
        world.pass(1);
        assert!(world.token().frontier.contains(WEST), "the listing is in no shard of the frontier");
    }
    world.travel(WEST, EAST, world.row("sign", 8, &[]));
    world.pass(1);
    assert_eq!(world.heard(), ["listing"]);
}

/// Whether a client that resumes needs the middle zone's mirror fetched twice, if its socket `is_full` for a while.
/// The east's silence stands for the time that a feed snapshot with a large past takes.
fn fetches_a_mirror_twice(is_full: bool) -> bool {
    let mut world = World::new(GAME, |config| config.limits.changes_a_frame = 2);
    let sign = |world: &World, zone| world.row("sign", 7, &[("at", at(middle(zone))), ("text", text(""))]);
    world.insert(WEST, sign(&world, WEST));
    world.subscribe("track", []);
    world.pass(1);
    let (token, row) = (world.token(), sign(&world, WEST).id);
    for (from, to) in [(WEST, MIDDLE), (MIDDLE, WEST), (WEST, EAST), (EAST, MIDDLE)] {
        (0..9).for_each(|count| world.update(world.row("sign", 7, &[("text", text(&count.to_string()))])));
        world.travel(from, to, sign(&world, to));
    }
    world.update(world.row("sign", 7, &[("text", text("last"))]));
    world.silent.push(EAST);
    world.resume(token, Frontier::default());
    let mut is_mirrored = Vec::new();
    for second in 0..30 {
        world.silent.retain(|_| second < 20);
        world.pass(1);
        match second {
            1 if is_full => world.rig.gateway.on_blocked(world.client),
            19 if is_full => world.rig.gateway.on_drained(world.rig.now, world.client),
            _ => {}
        }
        is_mirrored.push(world.has_feed_of(MIDDLE, row));
    }
    assert_eq!(world.heard().last().map(String::as_str), Some("last"));
    is_mirrored.dedup();
    is_mirrored.windows(3).any(|it| it == [true, false, true])
}

#[test]
fn a_stream_that_catches_up_slowly_fetches_each_zone_that_its_row_passed_once() {
    assert!(!fetches_a_mirror_twice(false), "a mirror was fetched twice");
}

#[test]
fn a_stream_that_catches_up_through_a_full_socket_fetches_each_zone_that_its_row_passed_once() {
    assert!(!fetches_a_mirror_twice(true), "a mirror was fetched twice");
}

#[test]
fn a_stream_that_catches_up_slowly_keeps_no_zone_that_its_row_has_left_for_good() {
    let mut world = World::new(GAME, |config| config.limits.changes_a_frame = 2);
    let sign = |world: &World, zone| world.row("sign", 7, &[("at", at(middle(zone))), ("text", text(""))]);
    world.insert(WEST, sign(&world, WEST));
    world.subscribe("track", []);
    world.pass(1);
    let (token, row) = (world.token(), sign(&world, WEST).id);
    for (from, to) in [(WEST, MIDDLE), (MIDDLE, WEST), (WEST, EAST)] {
        (0..9).for_each(|count| world.update(world.row("sign", 7, &[("text", text(&count.to_string()))])));
        world.travel(from, to, sign(&world, to));
    }
    world.silent.push(EAST);
    world.resume(token, Frontier::default());
    world.pass(1);
    assert!(world.has_feed_of(MIDDLE, row));
    world.pass(20);
    assert!(!world.has_feed_of(MIDDLE, row));
}

/// Whether a client is reset that resumes at once after its row has passed through all three zones, if the gateway takes
/// so many seconds over each zone's feed snapshot. The nodes trim their logs once the retention has passed.
fn is_reset_while_catching_up(seconds_a_zone: u64) -> bool {
    let mut world = World::new(GAME, |_| {});
    let sign = |world: &World, zone| world.row("sign", 7, &[("at", at(middle(zone))), ("text", text(""))]);
    world.insert(WEST, sign(&world, WEST));
    world.subscribe("track", []);
    world.pass(1);
    let token = world.token();
    for (from, to) in [(WEST, MIDDLE), (MIDDLE, EAST)] {
        world.travel(from, to, sign(&world, to));
        world.update(world.row("sign", 7, &[("text", text("here"))]));
    }
    world.feed_snapshot_delay = std::time::Duration::from_secs(seconds_a_zone);
    world.resume(token, Frontier::default());
    world.pass(65);
    for zone in [WEST, MIDDLE, EAST] {
        world.log(zone).trimmed = world.head(zone).1.0 as usize;
    }
    world.feed_snapshot_delay = Default::default();
    world.pass(20);
    assert_eq!(world.heard().last().map(String::as_str), Some("here"));
    world.frames().any(|frame| frame.reset.is_some())
}

/// What is left of queries-1963. Each feed snapshot takes well under the retention, but they are fetched in turn.
#[test]
#[should_panic(expected = "catching up outlasted the retention")]
fn a_stream_that_follows_its_row_through_slow_zones_is_not_reset() {
    assert!(!is_reset_while_catching_up(5));
    assert!(!is_reset_while_catching_up(25), "catching up outlasted the retention");
}
