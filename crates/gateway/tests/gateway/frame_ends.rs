//! Where a frame may end, and which shards it must have by then.

use crate::logs::{World, at, text};
use crate::resuming::*;
use zonedb_model::{Frontier, Key, Position, Value};
use zonedb_protocol::{ErrorCode, Reset, ServerMessage, Token};

fn sign(world: &mut World, key: u64, place: Value, words: &str) {
    world.insert(WEST, world.row("sign", key, &[("at", place), ("text", text(words))]));
}

fn ware(world: &mut World, key: u64, words: &str) {
    world.insert(SHARED, world.row("ware", key, &[("text", text(words))]));
}

#[test]
fn an_owners_events_go_on_through_its_deletion_and_its_return() {
    let guild = key_at_home_in(WEST);
    let heard = missed(watching(WEST, Some(guild), &["hall"]), |world| {
        decree(world, WEST, guild, "before");
        world.delete(world.row("guild", guild, &[]).id);
        decree(world, WEST, guild, "between");
        found(world, guild);
        decree(world, WEST, guild, "after");
    });
    assert_eq!(heard, ["before", "between", "after"]);
}

/// Nothing that the zone still has needs the player's.
#[test]
fn a_zone_that_has_lost_the_past_and_needs_no_other_is_not_skipped_in_silence() {
    let mut world = watching(WEST, None, &["around"]);
    let token = world.token();
    step(&mut world, 500);
    shout(&mut world, 520, "lost");
    shout(&mut world, 520, "kept");
    world.log(MIDDLE).trimmed = 1;
    world.resume(token, Frontier::default());
    world.pass(3);
    assert!(world.frames().any(|frame| frame.reset == Some(Reset::Expired)), "it was skipped in silence");
}

/// The zone heard of the player's step, and has since made a transaction over a retention later.
#[test]
fn a_zone_that_has_lost_the_past_and_heard_of_the_step_long_ago_is_not_skipped_in_silence() {
    let mut world = watching(WEST, None, &["around"]);
    let token = world.token();
    step(&mut world, 500);
    shout(&mut world, 520, "lost");
    shout(&mut world, 520, "kept");
    world.hear_from(MIDDLE, WEST);
    world.pace = std::time::Duration::from_secs(61);
    shout(&mut world, 520, "much later");
    world.log(MIDDLE).trimmed = 1;
    world.resume(token, Frontier::default());
    world.pass(3);
    assert!(world.frames().any(|frame| frame.reset == Some(Reset::Expired)), "it was skipped in silence");
}

/// The deletion is older than the past that the zone's mirror was asked for.
#[test]
fn a_frontier_has_the_zone_that_deleted_a_named_row_however_late_its_home_hears() {
    let guild = key_at_home_in(MIDDLE);
    let mut world = watching(WEST, None, &["hall"]);
    found(&mut world, guild);
    world.travel(MIDDLE, EAST, world.row("guild", guild, &[("at", at(middle(EAST)))]));
    let token = world.token();
    world.delete_unheard(world.row("guild", guild, &[]).id);
    (0..5).for_each(|_| shout(&mut world, 10, "time passes"));
    join(&mut world, Some(guild));
    world.hear_of_deletion(world.row("guild", guild, &[]).id, EAST);
    let heads: Frontier = [EAST, MIDDLE].map(|shard| world.head(shard)).into_iter().collect();
    world.resume(token, Frontier::default());
    world.pass(3);
    let named = &world.frames().find(|frame| frame.frontier.contains(MIDDLE)).unwrap().frontier;
    let knows = |shard| named.get(shard) >= heads.get(shard);
    assert!(knows(EAST) || knows(MIDDLE), "no shard of the frontier knows of the deletion");
}

#[test]
fn a_row_that_arrives_mid_view_from_a_zone_that_has_just_joined_enters_before_its_update() {
    let mut world = watching(WEST, None, &["around"]);
    step(&mut world, 470);
    world.insert(MIDDLE, world.row("sign", 7, &[("at", at(600)), ("text", text("a"))]));
    world.pass(1);
    let heard = missed(world, |world| {
        let transit =
            world.depart(MIDDLE, WEST, world.row("sign", 7, &[("at", at(484)), ("text", text("a"))]));
        step(world, 485);
        world.land(MIDDLE, transit);
        world.update(world.row("sign", 7, &[("text", text("b"))]));
    });
    assert_eq!(heard, ["a", "b"]);
}

#[test]
fn a_row_that_moves_mid_view_while_its_position_is_hidden_enters_before_its_update() {
    let mut world = watching(WEST, None, &["hearsay"]);
    sign(&mut world, 7, at(290), "a");
    world.pass(1);
    let heard = missed(world, |world| {
        step(world, 266);
        world.update(world.row("sign", 7, &[("at", at(265))]));
        world.update(world.row("sign", 7, &[("text", text("b"))]));
    });
    assert_eq!(heard, ["a", "b"]);
}

/// What a client hears of sign 8, which takes the place of sign 7 in its result while it is away and then changes twice.
fn missed_of_the_runner_up(
    query: &str,
    args: &[Value],
    places: impl Fn(&World) -> [Value; 2],
) -> Vec<String> {
    let mut world = watching(WEST, None, &[]);
    let [first, second] = places(&world);
    sign(&mut world, 7, first, "winner");
    sign(&mut world, 8, second, "runner-up");
    world.subscribe(query, args.to_vec());
    world.pass(1);
    assert_eq!(world.heard(), ["winner"]);
    missed(world, |world| {
        world.delete(world.row("sign", 7, &[]).id);
        world.update(world.row("sign", 8, &[("text", text("passing"))]));
        world.update(world.row("sign", 8, &[("text", text("last"))]));
    })
}

#[test]
fn a_resume_has_the_changes_of_a_row_that_became_the_nearest() {
    let heard = missed_of_the_runner_up("closest", &[at(100)], |_| [at(101), at(110)]);
    assert_eq!(heard, ["runner-up", "passing", "last"], "a change was skipped");
}

/// Bug queries-261. All of it happens within 50 ms.
#[test]
fn a_resume_has_the_changes_of_a_row_that_became_the_nearest_in_a_crowd() {
    let mut world = watching(WEST, None, &[]);
    for (key, metres) in [(7, 101), (8, 110)] {
        world.insert(WEST, world.row("sign", key, &[("at", at(metres)), ("text", text("first"))]));
    }
    world.subscribe("closest", [at(100)]);
    world.pass(1);
    world.pace = std::time::Duration::from_millis(1);
    let heard = missed(world, |world| {
        world.delete(world.row("sign", 7, &[]).id);
        (0..40).for_each(|count| world.update(world.row("sign", 8, &[("text", text(&count.to_string()))])));
    });
    assert_eq!(heard.len(), 41, "a change was skipped");
}

#[test]
fn a_resume_has_the_changes_of_a_row_that_came_within_a_limit() {
    let heard = missed_of_the_runner_up("first", &[], |world| [(); 2].map(|()| world.owner("player", 1)));
    assert_eq!(heard, ["runner-up", "passing", "last"], "a change was skipped");
}

/// The guild has never been in the east, and no query touches that zone.
#[test]
fn a_stopped_zone_that_a_named_rows_home_has_heard_from_holds_up_no_stream() {
    let guild = key_at_home_in(MIDDLE);
    let mut world = watching(WEST, None, &["around", "hall"]);
    let token = world.token();
    join(&mut world, Some(guild));
    shout(&mut world, 1300, "far away");
    world.hear_from(MIDDLE, EAST);
    found(&mut world, guild);
    shout(&mut world, 256, "near");
    world.stopped.push(EAST);
    world.resume(token, Frontier::default());
    world.pass(20);
    assert_eq!(world.heard(), ["near"], "the stream waits for the east");
}

#[test]
fn changes_beyond_a_nearest_k_that_stays_full_take_no_frames_of_their_own() {
    let mut world = watching(WEST, None, &[]);
    sign(&mut world, 7, at(101), "winner");
    sign(&mut world, 8, at(110), "runner-up");
    world.subscribe("closest", [at(100)]);
    world.pass(1);
    let token = world.token();
    for (key, words) in [(7, "a"), (8, "b"), (7, "c"), (8, "d"), (7, "e")] {
        world.update(world.row("sign", key, &[("text", text(words))]));
    }
    world.resume(token, Frontier::default());
    world.pass(1);
    assert_eq!(world.heard(), ["a", "c", "e"]);
    assert_eq!(world.frames().filter(|frame| !frame.sections.is_empty()).count(), 1);
}

/// Each sign that becomes the nearest changes fifty times a second, but the result loses a row only every 2 s.
#[test]
fn a_resume_has_the_changes_of_busy_rows_that_become_the_nearest_over_a_second_apart() {
    let mut world = watching(WEST, None, &[]);
    (1..=4).for_each(|key| sign(&mut world, key, at(100 + key as i32), "first"));
    world.subscribe("closest", [at(100)]);
    world.pass(1);
    let mut said = Vec::new();
    world.pace = std::time::Duration::from_millis(20);
    let heard = missed(world, |world| {
        for key in 1..=4 {
            said.extend((key > 1).then(|| "first".to_owned()));
            for words in (0..100).map(|count| format!("{key}: {count}")) {
                world.update(world.row("sign", key, &[("text", text(&words))]));
                said.push(words);
            }
            world.delete(world.row("sign", key, &[]).id);
        }
    });
    assert_eq!(heard.len(), said.len(), "a change was skipped");
    assert_eq!(heard, said);
}

/// A busy gateway gives a client about ten frames a second, so one that needed more would fall behind for good.
#[test]
fn a_nearest_k_that_loses_a_row_fifty_times_a_second_needs_few_frames() {
    let mut world = watching(WEST, None, &[]);
    sign(&mut world, 7, at(101), "one");
    sign(&mut world, 8, at(102), "other");
    world.subscribe("closest", [at(100)]);
    world.pass(1);
    let token = world.token();
    world.pace = std::time::Duration::from_millis(20);
    // Each in turn steps past the other, and so beyond the bound of any earlier frame.
    for (step, key) in (1..).zip([7, 8].repeat(50)) {
        let place = Value::Point(zonedb_model::Point { x: 102_000 + 100 * step, y: 1000 });
        world.update(world.row("sign", key, &[("at", place)]));
    }
    world.resume(token, Frontier::default());
    world.pass(5);
    let frames = world.frames().filter(|frame| !frame.sections.is_empty()).count();
    assert!((1..=10).contains(&frames), "two seconds took {frames} frames");
}

/// A busy gateway gives a client about ten turns a second.
#[test]
fn five_quiet_nearest_ks_together_need_few_turns() {
    let mut world = watching(WEST, None, &[]);
    let centres = [50, 130, 210, 290, 370];
    for (key, centre) in (10..).step_by(2).zip(centres) {
        sign(&mut world, key, at(centre + 1), "one");
        sign(&mut world, key + 1, at(centre + 2), "other");
        world.subscribe("closest", [at(centre)]);
    }
    world.pass(1);
    let token = world.token();
    world.pace = std::time::Duration::from_millis(26);
    for round in 0..20 {
        for (key, centre) in (10..).step_by(2).zip(centres) {
            for (key, step) in [(key, 2 * round + 1), (key + 1, 2 * round + 2)] {
                let place =
                    Value::Point(zonedb_model::Point { x: (centre + 2) * 1000 + 100 * step, y: 1000 });
                world.update(world.row("sign", key, &[("at", place)]));
            }
        }
    }
    world.resume(token, Frontier::default());
    let mut turns = 0;
    for _ in 0..10_000 {
        let told = world.told.len();
        world.pass_and_feed(std::time::Duration::from_millis(1));
        turns += usize::from(world.told[told..].iter().any(|it| matches!(it, ServerMessage::Frame(_))));
    }
    assert_eq!(world.frames().last().unwrap().frontier.get(WEST), Some(world.head(WEST).1));
    assert!(turns <= 50, "five seconds took {turns} turns");
}

/// Bug queries-481.
#[test]
fn five_quiet_nearest_ks_together_need_few_frames() {
    let mut world = watching(WEST, None, &[]);
    let centres = [50, 130, 210, 290, 370];
    for (key, centre) in (10..).step_by(2).zip(centres) {
        sign(&mut world, key, at(centre + 1), "one");
        sign(&mut world, key + 1, at(centre + 2), "other");
        world.subscribe("closest", [at(centre)]);
    }
    world.pass(1);
    let token = world.token();
    world.pace = std::time::Duration::from_millis(26);
    for round in 0..20 {
        for (key, centre) in (10..).step_by(2).zip(centres) {
            for (key, step) in [(key, 2 * round + 1), (key + 1, 2 * round + 2)] {
                let place =
                    Value::Point(zonedb_model::Point { x: (centre + 2) * 1000 + 100 * step, y: 1000 });
                world.update(world.row("sign", key, &[("at", place)]));
            }
        }
    }
    world.resume(token, Frontier::default());
    world.pass(10);
    let frames = world.frames().filter(|frame| !frame.sections.is_empty()).count();
    assert!(frames <= 50, "five seconds took {frames} frames");
}

/// The gateway either lags in the shared shard, or has no mirror of it at all.
#[test]
fn no_frame_shows_a_zone_that_has_used_a_version_before_it_shows_that_version() {
    for resumes in [false, true] {
        let mut world = watching(WEST, None, &["around", "shop"]);
        world.silent.push(SHARED);
        if resumes {
            world.resume(world.token(), Frontier::default());
        }
        ware(&mut world, 1, "new price");
        sign(&mut world, 7, at(256), "sold at the old price");
        world.pass(1);
        world.hear_from(WEST, SHARED);
        sign(&mut world, 8, at(256), "sold at the new price");
        world.pass(1);
        assert_eq!(world.heard(), ["sold at the old price"]);
        world.silent.clear();
        world.pass(3);
        let first = world.frames().find(|it| it.frontier.get(WEST) == Some(world.head(WEST).1)).unwrap();
        assert_eq!(first.frontier.get(SHARED), Some(world.head(SHARED).1));
    }
}

#[test]
fn a_version_that_is_made_in_steps_comes_in_one_frame() {
    let mut world = World::new(GAME, |config| config.limits.changes_a_frame = 1);
    world.subscribe("shop", []);
    world.pass(1);
    for key in 1..4 {
        ware(&mut world, key, "step");
        world.need_next(SHARED);
        world.pass(1);
    }
    world.subscribe("shop", []);
    world.pass(1);
    ware(&mut world, 4, "last step");
    world.pass(1);
    let mut ends: Vec<_> = world.frames().filter_map(|frame| frame.frontier.get(SHARED)).collect();
    ends.dedup();
    assert_eq!((ends, world.heard().len()), (vec![Position(0), Position(4)], 8));
}

/// Each snapshot is within the limit, and no two together are.
#[test]
fn a_reset_leaves_no_result_empty_however_large_they_are_together() {
    for (count, fitting) in [(2, 2), (8, 6)] {
        let mut world = World::new(GAME, |config| config.limits.snapshot_bytes = 500);
        for metres in (1..=count).map(|step| 50 * step) {
            sign(&mut world, metres as u64, at(metres), &"x".repeat(300));
            world.subscribe("near", [at(metres)]);
        }
        world.pass(1);
        assert_eq!(world.heard().len(), count as usize);
        world.resume(Token { seal: "spoilt".into(), ..world.token() }, Frontier::default());
        world.pass(1);
        let is_reset =
            |it: &ServerMessage| matches!(it, ServerMessage::Frame(it) if it.reset == Some(Reset::BadToken));
        let has_failed = |it: &&ServerMessage| matches!(it, ServerMessage::SubscriptionFailed { error, .. } if error.code == ErrorCode::Limit);
        let failed = world.told.iter().take_while(|it| !is_reset(it)).filter(has_failed).count();
        let reset = world.frames().find(|frame| frame.reset.is_some()).unwrap();
        assert_eq!((reset.sections.len(), failed), (fitting, count as usize - fitting));
    }
}

/// The gateway has heard the east up to a transaction that needs the expulsion, by way of the middle.
fn after_a_joining_zone_has_forced_a_long_frame() -> World {
    let guild = key_at_home_in(WEST);
    let mut world = watching(WEST, Some(guild), &["around", "hall"]);
    world.subscribe("near", [at(middle(EAST))]);
    world.pass(1);
    world.silent.push(WEST);
    step(&mut world, 500);
    decree(&mut world, WEST, guild, "in time");
    join(&mut world, None);
    world.hear_from(MIDDLE, WEST);
    world.hear_from(EAST, MIDDLE);
    world.insert(EAST, world.row("sign", 7, &[("at", at(middle(EAST))), ("text", text("far"))]));
    world.pass_briefly(30);
    assert_eq!(world.heard(), [""; 0]);
    world.silent.clear();
    world.pass(3);
    world
}

/// Bugs queries-441 and promises-980.
#[test]
fn a_member_that_is_within_the_retention_is_not_reset_if_a_joining_zone_forces_a_long_frame() {
    let world = after_a_joining_zone_has_forced_a_long_frame();
    assert!(world.frames().all(|frame| frame.reset.is_none()), "a client within the retention was reset");
    assert_eq!(world.heard(), ["in time", "far"]);
}

#[test]
fn a_member_does_not_miss_its_guilds_last_words_in_silence_if_a_floor_forces_a_long_frame() {
    let guild = key_at_home_in(WEST);
    let mut world = watching(WEST, Some(guild), &["around", "hall"]);
    let token = world.token();
    step(&mut world, 500);
    decree(&mut world, WEST, guild, "in time");
    join(&mut world, None);
    decree(&mut world, WEST, guild, "secret");
    world.hear_from(MIDDLE, WEST);
    world.resume(token, [world.head(MIDDLE)].into_iter().collect());
    world.pass(3);
    assert!(world.frames().all(|frame| frame.reset.is_none()));
    assert_eq!(world.heard(), ["in time"]);
}

/// The column's first change only adds a key. A floor forces the frame past both that and the change that drops one.
#[test]
fn a_forced_frame_does_not_skip_a_change_from_between_two_changes_of_a_list() {
    let game = GAME
        .replace("guild: t.key().optional() }", "guild: t.key().optional(), marks: t.list(t.key()) }")
        + "export const marked = query({}, (q) => q.from(sign).keys(q.row(player, q.caller).marks));";
    let marks = |keys: &[i64]| ("marks", Value::List(keys.iter().copied().map(Value::Int).collect()));
    for is_in_time in [true, false] {
        let mut world = World::new(&game, |_| {});
        world.insert(WEST, world.row("player", 1, &[("at", at(middle(WEST))), marks(&[7])]));
        (7..=8).for_each(|key| sign(&mut world, key, at(10), "first"));
        ["around", "marked"].into_iter().for_each(|query| world.subscribe(query, []));
        world.pass(1);
        let token = world.token();
        step(&mut world, 500);
        let mut changes = [
            world.row("player", 1, &[marks(&[7, 8])]),
            world.row("sign", 7, &[("text", text("changed"))]),
            world.row("player", 1, &[marks(&[8])]),
        ];
        changes[1..].rotate_left(usize::from(!is_in_time));
        changes.into_iter().for_each(|change| world.update(change));
        world.hear_from(MIDDLE, WEST);
        world.resume(token, [world.head(MIDDLE)].into_iter().collect());
        world.pass(3);
        assert_eq!(world.heard(), if is_in_time { &["changed", "first"][..] } else { &["first"] });
        assert!(world.frames().all(|frame| frame.reset.is_none()));
    }
}

/// Bug queries-2471: the list names a sign, that sign changes, and the list drops it, all within one forced frame.
#[test]
fn a_forced_frame_does_not_skip_the_change_of_a_row_that_a_list_named_in_passing() {
    let game = GAME
        .replace("guild: t.key().optional() }", "guild: t.key().optional(), marks: t.list(t.key()) }")
        + "export const marked = query({}, (q) => q.from(sign).keys(q.row(player, q.caller).marks));";
    let marks = |keys: &[i64]| ("marks", Value::List(keys.iter().copied().map(Value::Int).collect()));
    for (before, after, changed) in [(vec![vec![7, 8]], vec![7], 8), (vec![vec![], vec![7]], vec![], 7)] {
        let mut world = World::new(&game, |_| {});
        world.insert(WEST, world.row("player", 1, &[("at", at(middle(WEST))), marks(&[7])]));
        (7..=8).for_each(|key| sign(&mut world, key, at(10), "first"));
        ["around", "marked"].into_iter().for_each(|query| world.subscribe(query, []));
        world.pass(1);
        let token = world.token();
        step(&mut world, 500);
        before.iter().for_each(|keys| world.update(world.row("player", 1, &[marks(keys)])));
        world.update(world.row("sign", changed, &[("text", text("changed"))]));
        world.update(world.row("player", 1, &[marks(&after)]));
        world.hear_from(MIDDLE, WEST);
        world.resume(token, [world.head(MIDDLE)].into_iter().collect());
        world.pass(3);
        assert!(world.frames().all(|frame| frame.reset.is_none()));
        assert_eq!(world.heard(), ["first", "changed"]);
    }
}

/// Bug queries-2471: the list gains a sign and keeps it, and that sign changes twice within the forced frame.
#[test]
fn a_forced_frame_does_not_skip_the_changes_of_a_row_that_a_list_has_gained() {
    let game = GAME
        .replace("guild: t.key().optional() }", "guild: t.key().optional(), marks: t.list(t.key()) }")
        + "export const marked = query({}, (q) => q.from(sign).keys(q.row(player, q.caller).marks));";
    let marks = |keys: &[i64]| ("marks", Value::List(keys.iter().copied().map(Value::Int).collect()));
    let mut world = World::new(&game, |_| {});
    world.insert(WEST, world.row("player", 1, &[("at", at(middle(WEST))), marks(&[7])]));
    (7..=8).for_each(|key| sign(&mut world, key, at(10), "first"));
    ["around", "marked"].into_iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    let token = world.token();
    step(&mut world, 500);
    world.update(world.row("player", 1, &[marks(&[7, 8])]));
    ["second", "third"].into_iter().for_each(|it| world.update(world.row("sign", 8, &[("text", text(it))])));
    world.hear_from(MIDDLE, WEST);
    world.resume(token, [world.head(MIDDLE)].into_iter().collect());
    world.pass(3);
    assert!(world.frames().all(|frame| frame.reset.is_none()));
    assert_eq!(world.heard(), ["first", "second", "third"]);
}

/// The list first names another sign of that zone, so the zone joins through a feed filter that makes the floor a blank.
#[test]
fn a_forged_floor_at_a_blank_shows_no_row_as_it_was_after_its_list_dropped_it() {
    let game = GAME
        .replace("guild: t.key().optional() }", "guild: t.key().optional(), marks: t.list(t.key()) }")
        + "export const marked = query({}, (q) => q.from(sign).keys(q.row(player, q.caller).marks));";
    let marks = |keys: &[i64]| ("marks", Value::List(keys.iter().copied().map(Value::Int).collect()));
    let mut world = World::new(&game, |config| config.limits.changes_a_frame = 1);
    world.log(MIDDLE).is_sifted = true;
    world.insert(WEST, world.row("player", 1, &[("at", at(middle(WEST))), marks(&[])]));
    for (key, words) in [(7, "other"), (8, "first")] {
        world.insert(MIDDLE, world.row("sign", key, &[("at", at(middle(MIDDLE))), ("text", text(words))]));
    }
    world.subscribe("marked", []);
    world.pass(1);
    let token = world.token();
    for keys in [&[7][..], &[7, 8], &[7]] {
        world.update(world.row("player", 1, &[marks(keys)]));
        (200..240).for_each(|metres| step(&mut world, metres));
    }
    world.update(world.row("sign", 8, &[("text", text("secret"))]));
    let floor = world.head(MIDDLE);
    world.update(world.row("sign", 8, &[("text", text("last"))]));
    world.resume(token, [floor].into_iter().collect());
    world.pass(5);
    assert_eq!(world.frames().last().unwrap().frontier.get(MIDDLE), Some(world.head(MIDDLE).1));
    assert_eq!(world.heard(), ["other"]);
}

/// Bug queries-2470: each change of the list went through all the keys that it had at the frame's start.
#[test]
fn a_frame_that_is_forced_past_many_changes_of_a_list_goes_through_its_keys_once() {
    let game = GAME
        .replace("guild: t.key().optional() }", "guild: t.key().optional(), marks: t.list(t.key()) }")
        + "export const marked = query({}, (q) => q.from(sign).keys(q.row(player, q.caller).marks));";
    let keys = Vec::from_iter((1000..).filter(|key| World::grid().home(Key(*key)) == WEST).take(500));
    let marks =
        |count| ("marks", Value::List(keys[..count].iter().map(|key| Value::Int(*key as i64)).collect()));
    let work = |listed: usize, changes: usize| {
        let mut world = World::new(&game, |_| {});
        world.insert(WEST, world.row("player", 1, &[("at", at(middle(WEST))), marks(listed)]));
        ["around", "marked"].into_iter().for_each(|query| world.subscribe(query, []));
        world.pass(3);
        let token = world.token();
        step(&mut world, 500);
        (0..changes).for_each(|index| world.update(world.row("player", 1, &[marks(index % 2)])));
        world.hear_from(MIDDLE, WEST);
        world.resume(token, [world.head(MIDDLE)].into_iter().collect());
        world.pass(10);
        assert_eq!(world.frames().last().unwrap().frontier.get(WEST), Some(world.head(WEST).1));
        world.rig.gateway.metrics().work_nanos
    };
    let (both, apart) = (work(500, 1000), work(500, 10) + work(2, 1000));
    assert!(both < 2 * apart, "a long list and many changes cost {both} ns together, and {apart} ns apart");
}

/// The frame first needs the old ally. That one's zone joins it at the client's floor, by which time there is a new ally.
#[test]
fn a_frame_that_needs_other_rows_once_a_zone_has_joined_it_does_not_search_for_ever() {
    let game = GAME
        .replace("guild = table({ id: t.key(),", "guild = table({ id: t.key(), ally: t.key().optional(),")
        + "export const allied = query({}, (q) =>
            q.from(decree).ownedBy(guild, q.row(guild, q.row(player, q.caller).guild).ally));";
    let mut world = World::new(&game, |_| {});
    let [own, old_ally, new_ally] = [WEST, MIDDLE, EAST].map(key_at_home_in);
    world.insert(WEST, world.row("player", 1, &[("at", at(middle(WEST)))]));
    [own, old_ally, new_ally].into_iter().for_each(|guild| found(&mut world, guild));
    let ally = |world: &mut World, key: u64| {
        world.update(world.row("guild", own, &[("ally", Value::Int(key as i64))]));
    };
    ally(&mut world, old_ally);
    world.subscribe("allied", []);
    world.pass(1);
    let token = world.token();
    join(&mut world, Some(own));
    ally(&mut world, new_ally);
    world.hear_from(MIDDLE, WEST);
    world.resume(token, [world.head(MIDDLE)].into_iter().collect());
    world.pass(3);
    decree(&mut world, EAST, new_ally, "welcome");
    world.pass(3);
    assert_eq!(world.heard(), ["welcome"], "the stream is stuck");
    assert!(world.frames().all(|frame| frame.reset.is_none()));
}

/// Bug queries-2640. The middle zone's history no longer shows where the sign came from, which a floor must not hide.
#[test]
fn a_named_row_that_cannot_be_traced_back_is_not_passed_over_in_silence() {
    let game = GAME.to_owned()
        + "export const marked = query({}, (q) => q.from(sign).keys(q.row(player, q.caller).guild));";
    let (mut world, key) = (World::new(&game, |_| {}), key_at_home_in(MIDDLE));
    world.insert(WEST, world.row("player", 1, &[("at", at(middle(WEST)))]));
    world.insert(WEST, world.row("sign", key, &[("at", at(middle(WEST))), ("text", text("first"))]));
    world.subscribe("marked", []);
    world.pass(1);
    let token = world.token();
    join(&mut world, Some(key));
    world.update(world.row("sign", key, &[("text", text("second"))]));
    let transit = world.depart(
        WEST,
        EAST,
        world.row("sign", key, &[("at", at(middle(EAST))), ("text", text("third"))]),
    );
    world.land(WEST, transit);
    world.travel(EAST, MIDDLE, world.row("sign", key, &[("at", at(middle(MIDDLE)))]));
    let floor = world.head(MIDDLE);
    world.log(MIDDLE).trimmed = floor.1.0 as usize;
    world.resume(token, [floor].into_iter().collect());
    world.pass(5);
    assert_eq!(
        world.frames().find_map(|frame| frame.reset),
        Some(zonedb_protocol::Reset::Expired),
        "{:?}",
        world.heard()
    );
}
