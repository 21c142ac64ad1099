//! Queries of a table whose rows are being migrated.

use crate::logs::{World, at, text};
use zonedb_format::versions::ClusterVersion;
use zonedb_model::schema::Game;
use zonedb_model::{Frontier, ShardId, Value};
use zonedb_protocol::{ClientMessage, Features, Reset, ServerMessage, SubscriptionId};
use zonedb_script::Sources;

const HERE: ShardId = ShardId(0);
const NEXT: ShardId = ShardId(1);

const FIRST: &str = r#"import { event, migrate, query, t, table } from "zonedb";
    export const letter = table({
      id: t.key(), at: t.position(), text: t.string(), next: t.key().optional(), secret: t.u8().default(1),
    });
    const near = (q, source = letter) => q.from(source).within(50).of({ x: 500, y: 1 });
    export const board = query({}, (q) => near(q).where("secret", "==", 0));
    export const texts = query({}, (q) => near(q, letter.with("text")));
    export const first = query({}, (q) => near(q, letter.with("text")).orderBy("text").limit(1));
    export const places = query({}, (q) => near(q, letter.with("at")));
    export const around = query({}, (q) => q.from(letter.with("text")).within(5).of(letter, q.caller));
    export const own = query({}, (q) => q.from(letter.with("text")).keys(q.caller));
    export const cry = event({ at: t.position(), text: t.string() });
    export const square = query({}, (q) => q.from(letter, cry).within(50).of(letter, q.caller).nearest(5));
    export const reply = query({}, (q) => q.from(letter.with("text")).keys(q.row(letter, q.caller).next));
    export const chain = query({}, (q) => q.from(letter.with("text")).keys(q.row(letter, q.row(letter, q.caller).next).next));"#;
const MIGRATION: &str = "export const convert = migrate(letter, () => ({}));";

fn compile(source: &str, previous: Option<&Game>) -> Game {
    zonedb_script::compile_with_any_filters(&Sources::single(source), previous, &Default::default()).unwrap()
}

fn retyped() -> String {
    FIRST.replace("t.u8().default(1)", "t.bool().default(false)").replace(r#""==", 0"#, r#""==", false"#)
}

impl World {
    fn with_letters(letters: &[(ShardId, i32, &str)]) -> Self {
        let mut world = World::new(FIRST, |_| {});
        for (key, (shard, x, words)) in (1..).zip(letters) {
            world.insert(*shard, world.row("letter", key, &[("at", at(*x)), ("text", text(words))]));
        }
        world
    }

    fn publish_migration(&mut self, source: &str) {
        self.schema = compile(&format!("{source}{MIGRATION}"), Some(&compile(FIRST, None))).schema;
        self.rig.publish(self.schema.clone());
    }

    fn migrate(&mut self, key: u64, columns: &[(&str, Value)]) {
        let mut row = self.row("letter", key, columns);
        let table = self.schema.table(row.id.table()).unwrap();
        row.cells = self.schema.evolution(table.id).unwrap().marked(table, row.cells);
        self.update(row);
    }

    fn aim(&mut self, key: u64, next: Value) {
        self.update(self.row("letter", key, &[("next", next)]));
    }

    #[track_caller]
    fn expect(&mut self, stalled: &[ShardId], heard: &[&str]) {
        self.pass(3);
        let last = self
            .told
            .iter()
            .rev()
            .find_map(|it| if let ServerMessage::Stalled(it) = it { Some(&it[..]) } else { None });
        assert_eq!(self.heard(), heard);
        assert_eq!(last.unwrap_or_default(), stalled);
    }
}

#[test]
fn a_filter_on_a_retyped_column_waits_for_the_rows_in_its_area_and_reveals_none() {
    let mut world = World::with_letters(&[(HERE, 500, "private"), (HERE, 501, "public"), (HERE, 9, "far")]);
    world.subscribe("board", []);
    world.expect(&[], &[]);
    world.publish_migration(&retyped());
    world.migrate(2, &[("secret", Value::Bool(false))]);
    world.expect(&[HERE], &[]);
    world.migrate(1, &[("secret", Value::Bool(true))]);
    world.expect(&[], &["public"]);
}

#[test]
fn a_row_that_comes_unmigrated_holds_up_the_frame_in_transit_and_after_and_is_not_revealed() {
    let mut world = World::with_letters(&[(NEXT, 900, "private"), (NEXT, 900, "public")]);
    world.publish_migration(&retyped());
    world.subscribe("board", []);
    world.expect(&[], &[]);
    let transit = world.depart(NEXT, HERE, world.row("letter", 1, &[("at", at(500))]));
    world.expect(&[NEXT], &[]);
    world.land(NEXT, transit);
    world.travel(NEXT, HERE, world.row("letter", 2, &[("at", at(500))]));
    world.resume(world.token(), Frontier::default());
    world.expect(&[HERE], &[]);
    world.migrate(1, &[("secret", Value::Bool(true))]);
    world.migrate(2, &[("secret", Value::Bool(false))]);
    world.expect(&[], &["public"]);
    assert!(world.frames().all(|frame| frame.reset.is_none()));
}

#[test]
fn no_snapshot_shows_orders_or_aims_by_a_value_that_is_replaced_in_its_own_column() {
    for (query, heard) in [("texts", &["b", "c", "z"][..]), ("first", &["b"]), ("reply", &["c"])] {
        let mut world = World::with_letters(&[(HERE, 502, "a"), (HERE, 500, "b"), (HERE, 501, "c")]);
        world.update(world.row("letter", 1, &[("next", Value::Int(2))]));
        world.publish_migration(FIRST);
        [2, 3].into_iter().for_each(|key| world.migrate(key, &[]));
        world.subscribe(query, []);
        world.subscribe("places", []);
        world.expect(&[HERE], &[]);
        assert_eq!(world.frames().flat_map(|frame| &frame.sections).count(), 1, "places never change");
        world.migrate(1, &[("text", text("z")), ("next", Value::Int(3))]);
        world.pass(1);
        let mut all = world.heard();
        all.sort();
        assert_eq!(all, heard);
    }
}

#[test]
fn a_query_that_a_migration_does_not_redefine_goes_on_and_misses_no_change_however_short_its_frames() {
    let mut world = World::new(FIRST, |config| config.limits.changes_a_frame = 2);
    [1, 2].into_iter().for_each(|key| world.insert(HERE, world.row("letter", key, &[("at", at(500))])));
    world.subscribe("texts", []);
    world.expect(&[], &[]);
    world.publish_migration(FIRST);
    world.migrate(1, &[]);
    let words = ["a", "b", "c", "d", "e", "f", "g", "h"];
    words.into_iter().for_each(|word| world.update(world.row("letter", 1, &[("text", text(word))])));
    world.expect(&[], &words);
    world.migrate(2, &[]);
    world.expect(&[], &words);
    assert!(world.frames().all(|frame| frame.reset.is_none()));
}

#[test]
fn a_view_waits_only_while_an_unmigrated_row_is_within_it() {
    let mut world = World::with_letters(&[(HERE, 100, "me"), (HERE, 107, "failed")]);
    world.publish_migration(FIRST);
    world.migrate(1, &[]);
    world.subscribe("around", []);
    for (x, stalled) in [(101, &[][..]), (103, &[HERE]), (100, &[])] {
        world.update(world.row("letter", 1, &[("at", at(x))]));
        world.expect(stalled, &["me"]);
    }
}

#[test]
fn a_new_filter_on_a_column_that_is_migrated_in_place_reveals_no_row_that_comes_late() {
    for resumes in [false, true] {
        let mut world = World::with_letters(&[(NEXT, 900, "private")]);
        world.publish_migration(&FIRST.replace(r#""==", 0"#, r#""<", 10"#));
        world.subscribe("board", []);
        world.expect(&[], &[]);
        if resumes {
            world.resume(world.token(), Frontier::default());
        }
        world.travel(NEXT, HERE, world.row("letter", 1, &[("at", at(500))]));
        world.expect(&[HERE], &[]);
        world.migrate(1, &[("secret", Value::Int(10))]);
        world.expect(&[], &[]);
    }
}

impl World {
    fn resume_with_partial_resets(&mut self) {
        self.rig.features = Features::PARTIAL_RESETS;
        self.resume(self.token(), Frontier::default());
    }

    fn dropped(&self) -> Vec<u32> {
        assert!(self.frames().all(|frame| frame.reset.is_none()));
        self.frames().flat_map(|frame| &frame.ended).map(|id| id.0).collect()
    }

    fn write(&mut self, key: u64, words: &str) {
        self.update(self.row("letter", key, &[("text", text(words))]));
    }
}

/// Bug cuts-4.
#[test]
fn a_client_that_is_away_during_a_migration_catches_up_in_as_many_frames_as_it_takes() {
    let mut world = World::new(FIRST, |it| (it.limits.snapshot_bytes, it.limits.changes_a_frame) = (500, 16));
    world.insert(HERE, world.row("letter", 1, &[("at", at(500))]));
    world.subscribe("texts", []);
    world.pass(1);
    (0..200).for_each(|count| world.write(1, &count.to_string()));
    world.publish_migration(FIRST);
    world.migrate(1, &[]);
    world.resume(world.token(), Frontier::default());
    world.pass(3);
    assert_eq!((world.dropped(), world.heard().len()), (vec![], 200));
}

/// Bug cuts-5, for a query that the publish redefines.
#[test]
fn a_snapshot_that_waits_for_a_failed_row_lets_the_other_queries_go_on() {
    let mut world = World::with_letters(&[(HERE, 9, "mine"), (HERE, 500, "failed")]);
    ["own", "board"].into_iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    world.resume_with_partial_resets();
    world.pass(1);
    world.publish_migration(&retyped());
    world.write(1, "meanwhile");
    world.pass(3);
    world.expect(&[HERE], &["meanwhile"]);
    world.migrate(2, &[("secret", Value::Bool(false))]);
    world.expect(&[], &["meanwhile", "failed"]);
    assert_eq!(world.dropped(), [2]);
}

/// Bug wires-1. A client that has just unsubscribed takes the drop for the answer, and ignores the snapshot.
#[test]
fn a_token_may_lack_a_subscription_only_if_its_result_has_been_dropped() {
    for (forgotten, moves) in [(2, 0), (2, 1), (1, 0)] {
        let mut world = World::with_letters(&[(HERE, 9, "mine"), (HERE, 500, "failed")]);
        ["own", "board"].into_iter().for_each(|query| world.subscribe(query, []));
        world.pass(1);
        world.resume_with_partial_resets();
        world.pass(1);
        world.publish_migration(&retyped());
        world.pass(6);
        world.migrate(2, &[("secret", Value::Bool(false))]);
        world.expect(&[], &["failed"]);
        assert_eq!(world.dropped(), [2]);
        for _ in 0..moves {
            world.resume_with_partial_resets();
            world.pass(1);
        }
        let mut token = world.token();
        token.subscriptions.retain(|it| it.id.0 != forgotten);
        world.write(1, "meanwhile");
        world.resume(token, Frontier::default());
        world.pass(1);
        let reset = world.frames().find_map(|frame| frame.reset);
        assert_eq!(reset, (forgotten == 1).then_some(Reset::BadToken));
        assert_eq!(world.heard(), [if forgotten == 1 { "failed" } else { "meanwhile" }]);
    }
}

/// The same for a result that meets such a row later. A client that cannot lose a result waits, but misses nothing.
#[test]
fn a_result_that_meets_a_failed_row_costs_the_other_queries_no_change() {
    for takes_partial_resets in [true, false] {
        let mut world = World::with_letters(&[(HERE, 9, "mine"), (HERE, 9, "failed")]);
        world.publish_migration(FIRST);
        world.migrate(1, &[]);
        ["own", "texts"].into_iter().for_each(|query| world.subscribe(query, []));
        world.pass(1);
        world.rig.features = if takes_partial_resets { Features::PARTIAL_RESETS } else { Features(0) };
        world.resume(world.token(), Frontier::default());
        world.pass(1);
        world.update(world.row("letter", 2, &[("at", at(500))]));
        world.write(1, "meanwhile");
        world.pass(1);
        world.log(HERE).trimmed = world.head(HERE).1.0 as usize;
        world.pass(70);
        world.expect(&[HERE], &["meanwhile"][..usize::from(takes_partial_resets)]);
        world.migrate(2, &[]);
        world.expect(&[], &["meanwhile", "failed"]);
        assert_eq!(world.dropped(), Vec::from_iter(takes_partial_resets.then_some(2)));
    }
}

/// Bug waits-1.
#[test]
fn a_failed_row_holds_up_no_other_snapshot_of_a_publish_or_of_a_reset() {
    for is_expired in [false, true] {
        let mut world = World::with_letters(&[(HERE, 9, "mine"), (HERE, 500, "failed")]);
        ["own", "board"].into_iter().for_each(|query| world.subscribe(query, []));
        world.pass(1);
        world.publish_migration(&retyped().replace("keys(q.caller)", "keys([1, 9])"));
        world.migrate(1, &[]);
        world.log(HERE).trimmed = if is_expired { world.head(HERE).1.0 as usize } else { 0 };
        world.resume_with_partial_resets();
        world.pass(3);
        world.expect(&[HERE], &["mine"]);
        assert_eq!(Vec::from_iter(world.frames().flat_map(|it| &it.ended).map(|id| id.0)), [2]);
        world.migrate(2, &[("secret", Value::Bool(false))]);
        world.expect(&[], &["mine", "failed"]);
    }
}

/// The player has the results of `own` and `square`, and a row whose migration has failed then comes into the square.
fn meeting_a_failed_row(features: Features) -> World {
    let mut world = World::with_letters(&[(HERE, 500, "mine"), (HERE, 9, "failed")]);
    world.publish_migration(FIRST);
    world.migrate(1, &[]);
    ["own", "square"].into_iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    (world.rig.features, world.rig.cluster_version) = (features, ClusterVersion::FOURTH);
    world.resume(world.token(), Frontier::default());
    world.pass(1);
    world.update(world.row("letter", 2, &[("at", at(501))]));
    world
}

const WITH_EVENTS: Features = Features(Features::PARTIAL_RESETS.0 | Features::EVENTS_WITHOUT_ROWS.0);

fn cry(world: &mut World, metres: i32, words: &str) {
    let zone = if metres < 512 { HERE } else { NEXT };
    world.emit(zone, world.row("cry", 0, &[("at", at(metres)), ("text", text(words))]));
}

/// Bug x-manual-limits.
#[test]
fn a_result_that_waits_for_a_migration_misses_no_event_and_shows_no_row() {
    let mut world = meeting_a_failed_row(WITH_EVENTS);
    cry(&mut world, 500, "before the drop");
    world.pass(5);
    assert_eq!(world.dropped(), [2]);
    assert!(world.frames().any(|it| !it.ended.is_empty() && it.keeps_events_of(it.ended[0])));
    cry(&mut world, 520, "from the next zone");
    cry(&mut world, 430, "too far");
    world.update(world.row("letter", 1, &[("at", at(460))]));
    cry(&mut world, 430, "after a step");
    world.write(1, "only once");
    world.expect(&[HERE], &["before the drop", "only once", "from the next zone", "after a step"]);

    cry(&mut world, 460, "while away");
    world.resume(world.token(), Frontier::default());
    world.expect(&[HERE], &["while away"]);
    world.migrate(2, &[]);
    cry(&mut world, 460, "with the snapshot");
    world.pass(1);
    cry(&mut world, 460, "afterwards");
    world.expect(&[], &["while away", "with the snapshot", "only once", "failed", "afterwards"]);
    assert!(world.dropped().is_empty());
}

const SQUARE: &str = "q.from(letter, cry).within(50).of(letter, q.caller).nearest(5)";

impl World {
    /// The player has results for `own` and `square`. A publish then redefines the square, and one row in it fails to migrate.
    fn with_redefined_square(square: &str) -> Self {
        let mut world =
            World::with_letters(&[(HERE, 400, "mine"), (HERE, 401, "failed"), (HERE, 402, "third")]);
        ["own", "square"].into_iter().for_each(|query| world.subscribe(query, []));
        world.pass(1);
        (world.rig.features, world.rig.cluster_version) = (WITH_EVENTS, ClusterVersion::FOURTH);
        world.resume(world.token(), Frontier::default());
        world.pass(1);
        world.told.clear();
        world.publish_migration(&retyped().replace(SQUARE, square));
        [1, 3].into_iter().for_each(|key| world.migrate(key, &[]));
        world
    }
}

/// Bug sluice-1.
#[test]
fn a_redefined_result_that_waits_for_a_migration_gets_the_events_of_its_new_query() {
    for (square, reach) in [
        (SQUARE.to_owned(), 50),
        (SQUARE.replace(".nearest(5)", ""), 50),
        (SQUARE.replace("50", "60"), 60),
        (SQUARE.replace("50", "20"), 20),
        (SQUARE.replace("nearest(5)", "nearest(2)"), 2),
    ] {
        let mut world = World::with_redefined_square(&square);
        for (words, seconds) in [("before the drop", 5), ("after it", 1)] {
            cry(&mut world, 400 + reach - 1, words);
            cry(&mut world, 400 + reach + 1, "too far");
            world.pass(seconds);
        }
        assert_eq!(world.dropped(), [2]);
        world.expect(&[HERE], &["before the drop", "after it"]);

        cry(&mut world, 400, "while away");
        world.resume(world.token(), Frontier::default());
        world.expect(&[HERE], &["while away"]);
        world.migrate(2, &[]);
        world.pass(1);
        assert!(world.heard().contains(&"failed".to_owned()) && world.frames().all(|it| it.reset.is_none()));
    }
}

#[test]
fn events_without_a_result_outlast_further_redefinitions() {
    let mut world = World::with_redefined_square(SQUARE);
    let mut game = compile(&format!("{}{MIGRATION}", retyped()), Some(&compile(FIRST, None)));
    for (radius, seconds) in [("40", 1), ("30", 5)] {
        cry(&mut world, 400, "before");
        world.pass(seconds);
        game = compile(
            &format!("{}{MIGRATION}", retyped().replace(SQUARE, &SQUARE.replace("50", radius))),
            Some(&game),
        );
        world.schema = game.schema.clone();
        world.rig.publish(world.schema.clone());
        cry(&mut world, 400, radius);
    }
    world.pass(5);
    world.expect(&[HERE], &["before", "40", "before", "30"]);
}

/// This shows an exception that S6 states: the stream has no position in the next zone from which to send its events.
#[test]
#[should_panic(expected = "a redefined query has missed an event")]
fn a_result_that_is_redefined_to_read_another_zone_misses_no_event() {
    let mut world = World::with_redefined_square(&SQUARE.replace("50", "150"));
    cry(&mut world, 400, "meanwhile");
    world.pass(5);
    assert_eq!(world.dropped(), [2]);
    assert!(world.heard().contains(&"meanwhile".to_owned()), "a redefined query has missed an event");
}

/// And this one shows another: a token has no plan from which to make a successor.
#[test]
#[should_panic(expected = "a redefined query has missed an event")]
fn a_redefined_result_misses_no_event_although_its_client_resumes_before_the_drop() {
    let mut world = World::with_letters(&[(HERE, 400, "mine"), (HERE, 401, "failed")]);
    ["own", "square"].into_iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    let token = world.token();
    (world.rig.features, world.rig.cluster_version) = (WITH_EVENTS, ClusterVersion::FOURTH);
    world.publish_migration(&retyped());
    world.migrate(1, &[]);
    world.resume(token, Frontier::default());
    cry(&mut world, 400, "meanwhile");
    world.pass(5);
    assert_eq!(world.dropped(), [2]);
    assert!(world.heard().contains(&"meanwhile".to_owned()), "a redefined query has missed an event");
}

#[test]
fn only_a_client_that_asks_gets_events_without_a_result() {
    for resumes_without in [false, true] {
        let mut world =
            meeting_a_failed_row(if resumes_without { WITH_EVENTS } else { Features::PARTIAL_RESETS });
        world.pass(5);
        if resumes_without {
            world.resume_with_partial_resets();
            world.pass(5);
        }
        cry(&mut world, 500, "missed");
        world.expect(&[HERE], &[]);
        assert_eq!(world.dropped(), [2]);
        assert!(world.frames().all(|it| it.sections.iter().all(|it| it.subscription.0 != 2)));
    }
}

#[test]
fn events_without_a_result_end_with_their_subscription_and_with_a_reset() {
    for is_reset in [false, true] {
        let mut world = meeting_a_failed_row(WITH_EVENTS);
        world.pass(5);
        if is_reset {
            world.write(1, "beyond the retention");
            world.log(HERE).trimmed = world.head(HERE).1.0 as usize;
            world.resume(world.token(), Frontier::default());
        } else {
            world.told.clear();
            world.send(ClientMessage::Unsubscribe(SubscriptionId(2)));
        }
        world.pass(6);
        cry(&mut world, 500, "missed");
        world.pass(1);
        assert_eq!(world.frames().any(|it| it.reset.is_some()), is_reset);
        assert!(world.frames().all(|it| it.sections.iter().all(|it| it.subscription.0 != 2)));
        world.migrate(2, &[]);
        world.pass(1);
        assert_eq!(world.heard().contains(&"failed".to_owned()), is_reset);
    }
}

/// This shows the exception that S6 states for the rows of a result that waits for a migration.
#[test]
#[should_panic(expected = "an unchanged query has missed a change")]
fn a_result_that_meets_a_failed_row_misses_no_change_itself() {
    let mut world = World::with_letters(&[(HERE, 501, "mine"), (HERE, 9, "failed")]);
    world.publish_migration(FIRST);
    world.migrate(1, &[]);
    ["places", "texts"].into_iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    world.resume_with_partial_resets();
    world.update(world.row("letter", 2, &[("at", at(500))]));
    ["passing", "lasting"].into_iter().for_each(|words| world.write(1, words));
    world.pass(5);
    world.migrate(2, &[]);
    world.pass(1);
    assert!(world.heard().contains(&"passing".to_owned()), "an unchanged query has missed a change");
}

/// Letter 1 comes to name letter 2, which lacks the migration, and whose migration will name letter 3.
fn aimed_through_an_unmigrated_row(named_before: i64) -> World {
    let mut world = World::with_letters(&[(HERE, 9, ""), (HERE, 9, ""), (HERE, 9, "first")]);
    world.aim(2, Value::Int(named_before));
    world.publish_migration(FIRST);
    [1, 3].into_iter().for_each(|key| world.migrate(key, &[]));
    world.subscribe("chain", []);
    world.pass(1);
    world.aim(1, Value::Int(2));
    ["passing", "lasting"].into_iter().for_each(|words| world.write(3, words));
    world
}

/// Bug tally-3.
#[test]
fn a_query_that_is_aimed_through_an_unmigrated_row_goes_by_its_migrated_value_and_misses_nothing() {
    for (comes_and_goes, named_before) in [(false, 3), (true, 3), (false, 4), (true, 4)] {
        let mut world = aimed_through_an_unmigrated_row(named_before);
        if comes_and_goes {
            world.aim(1, Value::Null);
        }
        world.pass(1);
        world.migrate(2, &[("next", Value::Int(3))]);
        world.pass(2);
        assert!(world.heard().contains(&"passing".to_owned()), "{comes_and_goes} {named_before}");
        assert!(world.frames().all(|frame| frame.reset.is_none()));
    }
}

/// Only a zone that lacks the game makes such a change.
#[test]
fn a_query_is_reset_if_the_row_that_aims_it_changes_before_its_migration() {
    let mut world = aimed_through_an_unmigrated_row(4);
    world.aim(2, Value::Int(3));
    world.migrate(2, &[]);
    world.pass(2);
    assert!(!world.heard().contains(&"passing".to_owned()) && world.frames().any(|it| it.reset.is_some()));
}

/// Bug tally-3. A zone that has the game migrates the row first.
#[test]
fn a_row_that_comes_and_goes_is_shown_unless_it_does_so_before_its_migration_and_the_client_is_then_told() {
    for (query, path, is_migrated_first, is_told) in [
        ("texts", [500, 9], true, false),
        ("texts", [500, 9], false, true),
        ("texts", [8, 9], false, false),
        ("around", [500, 9], false, true),
        ("around", [8, 9], false, false),
    ] {
        let mut world = World::with_letters(&[(HERE, 500, ""), (HERE, 9, "passing")]);
        world.publish_migration(FIRST);
        world.migrate(1, &[]);
        world.subscribe(query, []);
        world.pass(1);
        if is_migrated_first {
            world.migrate(2, &[]);
        }
        path.into_iter().for_each(|x| world.update(world.row("letter", 2, &[("at", at(x))])));
        world.migrate(2, &[]);
        world.pass(2);
        assert_eq!(world.heard().contains(&"passing".to_owned()), is_migrated_first);
        assert_eq!(world.frames().any(|frame| frame.reset.is_some()), is_told, "{query} {path:?}");
    }
}

#[test]
fn a_query_is_told_of_an_unmigrated_row_that_has_changed_while_it_passed_by() {
    for query in ["around", "reply"] {
        let mut world = World::with_letters(&[(HERE, 500, ""), (HERE, 507, "")]);
        world.publish_migration(FIRST);
        world.migrate(1, &[]);
        world.subscribe(query, []);
        world.pass(1);
        world.update(world.row("letter", 1, &[("at", at(503)), ("next", Value::Int(2))]));
        world.write(2, "passing");
        world.update(world.row("letter", 1, &[("at", at(500)), ("next", Value::Null)]));
        world.pass(2);
        assert!(world.frames().any(|frame| frame.reset.is_some()), "{query}");
    }
}

/// Bug surge-2. Pongs that were sent before the publish still arrive.
#[test]
fn a_subscription_to_a_gateway_that_has_missed_a_publish_gets_no_unmigrated_row() {
    let mut world = World::with_letters(&[(HERE, 500, "old")]);
    world.subscribe("places", []);
    world.pass(1);
    world.rig.vouches = false;
    world.pass(1);
    world.subscribe("texts", []);
    world.expect(&[HERE], &[]);
    world.publish_migration(FIRST);
    world.rig.vouches = true;
    world.expect(&[HERE], &[]);
    world.migrate(1, &[("text", text("new"))]);
    world.expect(&[], &["new"]);
}

/// The gateway is sure of its game, but the publish overtakes the subscription's snapshot.
#[test]
fn a_subscription_requires_the_migration_of_a_game_that_comes_before_its_first_snapshot() {
    let mut world = World::with_letters(&[(HERE, 500, "old")]);
    world.pass(1);
    world.subscribe("texts", []);
    world.publish_migration(FIRST);
    world.expect(&[HERE], &[]);
    world.migrate(1, &[("text", text("new"))]);
    world.expect(&[], &["new"]);
}

/// Bug x-altered-token. The token is authentic, but its client has put another query into it.
#[test]
fn a_token_for_other_queries_gets_no_unmigrated_row_from_a_gateway_that_has_missed_a_publish() {
    let mut world = World::with_letters(&[(HERE, 500, "old")]);
    world.subscribe("places", []);
    world.pass(1);
    let mut token = world.token();
    token.subscriptions[0].query = "texts".into();
    world.rig.vouches = false;
    world.pass(1);
    world.rig.token = Some(token);
    world.rig.connect_session(1, 2, Some(1));
    world.expect(&[HERE], &[]);
    world.publish_migration(FIRST);
    world.rig.vouches = true;
    world.expect(&[HERE], &[]);
    world.migrate(1, &[("text", text("new"))]);
    world.expect(&[], &["new"]);
}

#[test]
fn no_filter_or_centre_goes_by_a_viewers_column_that_is_yet_to_be_migrated() {
    let queries = r#"
        export const alike = query({}, (q) =>
          q.from(letter.with("text")).where("next", "==", q.row(letter, q.caller).next).keys([2, 3]));
        export const beside = query({}, (q) =>
          q.from(letter.with("text")).within(0).of(letter, q.row(letter, q.caller).next));"#;
    for query in ["alike", "beside"] {
        let mut world = World::with_letters(&[(HERE, 100, "a"), (HERE, 200, "b"), (HERE, 300, "c")]);
        world.aim(1, Value::Int(2));
        world.publish_migration(&format!("{FIRST}{queries}"));
        [2, 3].into_iter().for_each(|key| world.migrate(key, &[("next", Value::Int(key as i64))]));
        world.subscribe(query, []);
        world.expect(&[HERE], &[]);
        world.migrate(1, &[("next", Value::Int(3))]);
        world.expect(&[], &["c"]);
    }
}
