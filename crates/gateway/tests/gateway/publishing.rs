//! Requests that are under way during a publish, and games that an earlier release should not have published.

use crate::logs::{World, at, text};
use crate::resuming::{EAST, WEST};
use crate::rig::Rig;
use std::time::Duration;
use zonedb_format::request::{Ask, Decline};
use zonedb_gateway::Config;
use zonedb_model::access::{Claims, Rules};
use zonedb_model::query::{Operand, Scope, Select};
use zonedb_model::schema::{CallDef, Extension, Schema, Type};
use zonedb_model::{Cells, Frontier, ShardId, TableId, Timestamp, Value};
use zonedb_protocol::{Call, ClientMessage, ServerMessage, Subscription, SubscriptionId, Token};

#[test]
fn calls_and_arrivals_are_sent_again_with_the_claims_that_the_new_game_reads() {
    let calls = vec![CallDef { name: "own".into(), table: TableId(0), key: None, params: Vec::new() }];
    let mut rig = Rig::new(Schema { calls: calls.clone(), ..Schema::default() }, |_| {});
    let claim = |name: &str| (name.to_owned(), "true".to_owned());
    rig.claims = Claims { roles: Vec::new(), values: vec![claim("suspended"), claim("private")] }.into();
    let id = rig.connect(1, None);
    let schema = Schema { calls, presence: Some(TableId(0)), ..Schema::default() };
    rig.publish(schema.clone());
    let call =
        Call { number: 1, name: "own".into(), args: Cells::default(), settled_below: 1, born: Timestamp(0) };
    rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
    rig.pass(Duration::from_millis(100), |_| Err(Decline::Early));

    let rules = Rules { claims: vec!["suspended".into()], ..Rules::default() };
    rig.publish(Schema { extensions: vec![Extension::Access(rules)], ..schema });
    let mut latest = [const { None }; 3];
    rig.pass(Duration::from_millis(200), |ask| {
        match ask {
            Ask::Call(call) => {
                latest[0] = Some((call.game_version, call.claims.clone()));
                latest[1] = call.arrival.as_ref().map(|news| (news.game_version, news.claims.clone()));
            }
            Ask::Presence(news) => latest[2] = Some((news.game_version, news.claims.clone())),
            _ => {}
        }
        Err(Decline::Early)
    });
    let readable = Claims { roles: Vec::new(), values: vec![claim("suspended")] };
    assert_eq!(latest, [(); 3].map(|()| Some((3, Some(readable.clone().into())))));
}

/// What a client is told that subscribes to `view`, after `change` has been made to the query's selects.
fn subscribe(source: &str, change: impl FnOnce(&mut Schema)) -> Vec<ServerMessage> {
    let source = format!("import {{ query, shared, t, table }} from 'zonedb'; {source}");
    let mut schema = zonedb_script::compile(&zonedb_script::Sources::single(&source), None).unwrap().schema;
    change(&mut schema);
    let mut rig = Rig::new(schema, |_| {});
    let id = rig.connect(1, None);
    let view = Subscription { id: SubscriptionId(1), query: "view".into(), args: Cells::default() };
    rig.gateway.on_client(rig.now, id, ClientMessage::Subscribe(view));
    rig.pass(Duration::from_millis(500), |_| Err(Decline::Early))
}

#[test]
fn a_select_of_no_tables_stops_no_gateway() {
    let source = "export const ware = shared({ id: t.key() }), view = query({}, (q) => q.from(ware).all());";
    let told = subscribe(source, |schema| {
        let scope = Scope::Keys(Operand::Constant(Value::Int(1)));
        schema.queries[0].selects.insert(0, Select { sources: vec![], only: None, scope, filters: vec![] });
    });
    assert!(!format!("{told:?}").contains("Error"), "{told:?}");
}

#[test]
fn a_filter_that_would_show_what_it_should_hide_is_refused() {
    let source = "export const door = table({ id: t.key(), state: t.string() }), trap = table({ id: t.key(), state: t.string() });
        export const view = query({}, (q) => q.from(door, trap).where('state', '!=', 'hidden').keys(1));";
    let told = subscribe(source, |schema| schema.tables[1].columns[0].kind = Type::Bytes);
    assert!(format!("{told:?}").contains("no filter can compare `state`"), "{told:?}");
}

/// A client watches the first signs by a hidden column, whose values go up to `most`.
fn ranked_game(most: u32) -> String {
    format!(
        r#"import {{ query, t, table }} from "zonedb";
        export const sign = table({{ id: t.key(), at: t.position(), rank: t.int(0, {most}), text: t.string() }});
        export const best = query({{ at: t.point() }}, (q, {{ at }}) =>
          q.from(sign).where("rank", "==", 3).within(30).of(at).orderBy("rank").limit(2));"#
    )
}

fn watching_ranks() -> World {
    let mut world = World::new(&ranked_game(50), |_| {});
    world.subscribe("best", [at(10)]);
    world.pass(1);
    world
}

fn misses_nothing(mut world: World, token: Token) -> bool {
    let sign = world.row("sign", 7, &[("at", at(10)), ("rank", Value::Int(3)), ("text", text("new"))]);
    world.insert(ShardId(0), sign);
    world.resume(token, Frontier::default());
    world.pass(1);
    world.heard() == ["new"] && world.frames().all(|frame| frame.reset.is_none())
}

#[test]
fn widening_a_column_that_a_query_filters_and_sorts_by_cuts_nobody() {
    let mut world = watching_ranks();
    let token = world.token();
    world.schema = World::new(&ranked_game(60), |_| {}).schema;
    world.rig.publish(world.schema.clone());
    world.pass(1);
    assert!(world.frames().all(|frame| frame.reset.is_none()));
    assert!(misses_nothing(world, token));
}

#[test]
fn a_token_of_an_earlier_release_gets_a_reset() {
    let mut world = watching_ranks();
    let token = Token {
        seal: b"rV\xf7{\xf6wO\xd0\xf5\xb9\xf8h\xe6\xed;U\xa4 \x18\xe7.\xe6es"[..].into(),
        ..world.token()
    };
    world.resume(token, Frontier::default());
    world.pass(1);
    let frame = world.frames().next().unwrap();
    assert!(frame.reset == Some(zonedb_protocol::Reset::BadToken) && frame.sections[0].fresh);
}

/// The subscriptions that fail when the queries `a` and `b` change from the scopes `old` to the scopes `new`.
fn failed_by_publish(old: [&str; 2], new: [&str; 2], configure: fn(&mut Config)) -> Vec<SubscriptionId> {
    let game = |[a, b]: [&str; 2]| {
        let source = format!(
            "import {{ query, t, table }} from 'zonedb';
            export const npc = table({{ id: t.key(), at: t.position() }});
            export const a = query({{}}, (q) => q.from(npc).{a}), b = query({{}}, (q) => q.from(npc).{b});"
        );
        zonedb_script::compile(&zonedb_script::Sources::single(&source), None).unwrap().schema
    };
    let failed = |rig: &mut Rig| -> Vec<_> {
        let told = rig.pass(Duration::from_millis(100), |_| Err(Decline::Early));
        let failure = |message| match message {
            ServerMessage::SubscriptionFailed { id, .. } => Some(id),
            _ => None,
        };
        told.into_iter().filter_map(failure).collect()
    };
    let mut rig = Rig::new(game(old), configure);
    let connection = rig.connect(1, None);
    for (id, query) in [(1, "a"), (2, "b")] {
        let it = Subscription { id: SubscriptionId(id), query: query.into(), args: Cells::default() };
        rig.gateway.on_client(rig.now, connection, ClientMessage::Subscribe(it));
    }
    assert_eq!(failed(&mut rig), []);
    rig.publish(game(new));
    failed(&mut rig)
}

#[test]
fn a_publish_holds_only_the_new_queries_to_the_limit_on_followed_rows() {
    let (one, two, three) = ("keys([1])", "keys([1, 2])", "keys([1, 2, 3])");
    let failed = |old, new| failed_by_publish(old, new, |config| config.limits.anchors = 3);
    assert_eq!(failed([one, two], [two, one]), []);
    // A query that fails leaves its room to the others.
    assert_eq!(failed([one, two], [three, "keys([1, 2, 3, 4])"]), [SubscriptionId(2)]);
    // The limit still holds, and a query that has not changed is never the one to fail.
    assert_eq!(failed([one, two], [two, two]), [SubscriptionId(1)]);
    assert_eq!(failed([one, one], [two, two]), [SubscriptionId(2)]);
}

#[test]
fn a_publish_holds_only_the_new_queries_to_the_limit_on_zones() {
    let (none, one) = ("keys([1])", "inside({ x: 1, y: 1 }, { x: 2, y: 2 })");
    let failed = |old, new| failed_by_publish(old, new, |config| config.limits.zones = 1);
    assert_eq!(failed([none, one], [one, none]), []);
    assert_eq!(failed([none, one], [one, one]), [SubscriptionId(1)]);
}

#[test]
fn a_query_that_a_publish_takes_away_fails_and_cuts_no_other() {
    let inspect = "export const inspect = query({}, (q) => q.from(sign).keys(2))";
    for after in [format!("{inspect}.requires('gm')"), String::new()] {
        let mut world = World::new(&(ranked_game(50) + inspect), |_| {});
        world.subscribe("best", [at(10)]);
        world.subscribe("inspect", []);
        world.pass(1);
        world.told.clear();
        world.schema = World::new(&(ranked_game(50) + &after), |_| {}).schema;
        world.rig.publish(world.schema.clone());
        world.pass(1);
        let is_failure =
            |it: &_| matches!(it, ServerMessage::SubscriptionFailed { id: SubscriptionId(2), .. });
        let failure = world.told.iter().position(is_failure).unwrap();
        // Though nothing has changed in the world, a frame ends the result and brings a token without it.
        world.told.drain(..failure);
        assert_eq!(world.frames().map(|frame| frame.reset).collect::<Vec<_>>(), [None]);
        let mut token = world.token();
        token.subscriptions.pop();
        assert!(misses_nothing(world, token));
    }
}

#[test]
fn a_query_that_a_publish_removes_while_its_client_is_away_cuts_no_other() {
    let inspect = "export const inspect = query({}, (q) => q.from(sign).keys(2))";
    let resumes_after = |after: &str| {
        let mut world = World::new(&(ranked_game(50) + inspect), |_| {});
        world.subscribe("best", [at(10)]);
        world.subscribe("inspect", []);
        world.pass(1);
        let token = world.token();
        world.schema = World::new(&(ranked_game(50) + after), |_| {}).schema;
        world.rig.publish(world.schema.clone());
        world.pass(1);
        misses_nothing(world, token)
    };
    assert!(resumes_after(&format!("{inspect}.requires('gm')")), "a new role must reset nothing");
    assert!(resumes_after(""), "the query that remains was reset");
}

/// Each query has a part of the seal: a reach, a cutoff, what a column names, or a followed row.
#[test]
fn whichever_query_is_removed_while_its_client_is_away_the_others_go_on_as_they_were_aimed() {
    use crate::resuming::{EAST, GAME, WEST, decree, key_at_home_in, watching};
    let names = ["closest", "first", "hall", "track", "nearest"];
    let game = GAME.to_owned()
        + "export const nearest = query({}, (q) => q.from(sign).within(30).of(player, q.caller).nearest(1));";
    let story = |published: String| {
        let guild = key_at_home_in(EAST);
        let mut world = watching(WEST, Some(guild), &[]);
        let publish = |world: &mut World, game: &str| {
            world.schema = World::new(game, |_| {}).schema;
            world.rig.publish(world.schema.clone());
            world.pass(1);
        };
        publish(&mut world, &game);
        let owner = world.owner("player", 1);
        let places = [at(101), at(102), owner.clone(), owner, at(257), at(258), at(400)];
        for (key, place) in (1..).zip(places) {
            world.insert(WEST, world.row("sign", key, &[("at", place), ("text", text(""))]));
        }
        names.iter().for_each(|name| world.subscribe(name, (*name == "closest").then(|| at(100))));
        world.pass(1);
        let token = world.token();
        publish(&mut world, &published);
        for (key, words) in (1..).zip(["closest", "far", "first", "second", "nearest", "far", "track"]) {
            world.update(world.row("sign", key, &[("text", text(words))]));
        }
        decree(&mut world, EAST, guild, "hall");
        world.resume(token, Frontier::default());
        world.pass(3);
        let mut heard = world.heard();
        heard.sort();
        (heard, world.frames().any(|frame| frame.reset.is_some()))
    };
    for removed in names {
        let without = game.replace(&format!("export const {removed} ="), &format!("const {removed} = () =>"));
        let mut others: Vec<_> = names.iter().filter(|it| **it != removed).map(|it| it.to_string()).collect();
        others.sort();
        assert_eq!(story(without.clone()), (others, false), "without {removed}");
        let (_, is_reset) = story(without.replace("keys(7)", "keys(6)").replace("limit(1)", "limit(2)"));
        assert!(is_reset, "a query that was redefined went on");
    }
}

/// A client that takes partial resets hears what is around it, and tracks a sign by the subscription 2.
fn tracking() -> World {
    let mut world = World::new(crate::resuming::GAME, |config| config.limits.changes_a_frame = 2);
    world.insert(WEST, world.row("player", 1, &[("at", at(256))]));
    for (key, words) in [(6, "new sign"), (7, "old sign")] {
        world.insert(EAST, world.row("sign", key, &[("at", at(1200)), ("text", text(words))]));
    }
    ["around", "track"].into_iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    world.rig.features = zonedb_protocol::Features::PARTIAL_RESETS;
    world.resume(world.token(), Frontier::default());
    world.pass(1);
    world
}

#[test]
fn a_publish_replaces_only_the_result_whose_query_it_changes_and_no_event_is_lost() {
    for is_away in [false, true] {
        let mut world = tracking();
        let (token, shouts) = (world.token(), ["one", "two", "three", "four", "five"]);
        shouts.into_iter().for_each(|words| crate::resuming::shout(&mut world, 256, words));
        world.update(world.row("sign", 7, &[("text", text("no longer shown"))]));
        world.schema = World::new(&crate::resuming::GAME.replace("keys(7)", "keys(6)"), |_| {}).schema;
        match is_away {
            true => world.resume(token, Frontier::default()),
            false => world.rig.publish(world.schema.clone()),
        }
        world.pass(3);
        assert_eq!(world.heard(), [&shouts[..], &["new sign"]].concat());
        assert!(world.frames().all(|frame| frame.reset.is_none()));
        let fresh = world.frames().flat_map(|frame| &frame.sections).filter(|section| section.fresh);
        assert_eq!(Vec::from_iter(fresh.map(|section| section.subscription.0)), [2]);
    }
}

#[test]
fn a_query_that_the_client_has_swapped_is_not_taken_for_one_that_the_game_has_changed() {
    let mut world = tracking();
    let mut token = world.token();
    token.subscriptions[1].query = "inbox".into();
    world.resume(token, Frontier::default());
    world.pass(2);
    assert_eq!(world.frames().next().unwrap().reset, Some(zonedb_protocol::Reset::BadToken));
}

#[test]
fn a_frame_ends_a_result_whose_query_is_dropped_while_it_waits_to_be_replaced() {
    let mut world = tracking();
    let before = world.frames().count();
    for (old, new) in [("keys(7)", "keys(6)"), ("const track", "const other")] {
        world.schema = World::new(&crate::resuming::GAME.replace(old, new), |_| {}).schema;
        world.rig.publish(world.schema.clone());
    }
    world.pass(3);
    assert_eq!(world.frames().count(), before + 1);
}

/// Bug record-4.
#[test]
fn a_publish_loses_no_event_of_an_unchanged_query_however_many_were_missed() {
    use crate::resuming::{GAME, key_at_home_in, shout};
    let mut world = World::new(GAME, |it| (it.limits.snapshot_bytes, it.limits.changes_a_frame) = (500, 16));
    world.insert(WEST, world.row("player", 1, &[("at", at(256))]));
    ["around", "track"].into_iter().for_each(|query| world.subscribe(query, []));
    world.pass(1);
    (0..200).for_each(|_| shout(&mut world, 256, "one of many"));
    world.schema =
        World::new(&GAME.replace("keys(7)", &format!("keys({})", key_at_home_in(WEST))), |_| {}).schema;
    world.rig.features = zonedb_protocol::Features::PARTIAL_RESETS;
    world.resume(world.token(), Frontier::default());
    world.pass(3);
    assert_eq!(world.heard().len(), 200, "an unchanged query has lost events");
    assert_eq!(world.frames().next().unwrap().ended, [zonedb_protocol::SubscriptionId(2)]);
    let fresh = world.frames().flat_map(|frame| &frame.sections).filter(|section| section.fresh);
    assert_eq!(Vec::from_iter(fresh.map(|section| section.subscription.0)), [2]);
}

/// Bug core-2.
#[test]
fn a_new_default_a_wider_parameter_or_another_order_of_filters_redefines_no_query() {
    const GAME: &str = r#"import { query, t, table } from "zonedb";
        export const hero = table({ id: t.key(), at: t.position(), level: t.u32(), rank: t.u8(), pal: t.key() });
        export const strong = query({ least: t.u8().default(1) }, (q, { least }) =>
          q.from(hero).keys([1, 2]).where("level", ">=", least).where("rank", "==", 0).orderBy("level").limit(1));
        export const pal = query({}, (q) => q.from(hero).keys(q.row(hero, q.caller).pal));"#;
    for (old, new, is_redefined) in [
        ("level: t.u32()", "level: t.u32().default(1)", false),
        ("pal: t.key()", "pal: t.key().optional()", false),
        ("least: t.u8()", "least: t.float()", false),
        (
            r#""level", ">=", least).where("rank", "==", 0"#,
            r#""rank", "==", 0).where("level", ">=", least"#,
            false,
        ),
        (r#""==", 0"#, r#""==", 1"#, true),
    ] {
        for is_away in [false, true] {
            let mut world = World::new(GAME, |_| {});
            ["strong", "pal"].into_iter().for_each(|query| world.subscribe(query, []));
            world.pass(1);
            world.schema = World::new(&GAME.replace(old, new), |_| {}).schema;
            match is_away {
                true => world.resume(world.token(), Frontier::default()),
                false => world.rig.publish(world.schema.clone()),
            }
            world.pass(1);
            assert_eq!(world.frames().any(|frame| frame.reset.is_some()), is_redefined, "{new}");
        }
    }
}

/// Bug kits-6.
#[test]
fn a_token_is_not_bad_because_a_publish_has_ended_all_its_queries() {
    let mut world = tracking();
    let game =
        crate::resuming::GAME.replace("const track", "const one").replace("const around", "const other");
    world.schema = World::new(&game, |_| {}).schema;
    world.resume(world.token(), Frontier::default());
    world.pass(2);
    assert_eq!(Vec::from_iter(world.frames().map(|frame| frame.reset)), [None]);
}

/// Bug ledger-7.
#[test]
fn unsubscribing_from_a_stopped_zone_frees_a_stream_whose_other_query_is_redefined() {
    let mut world = tracking();
    world.stopped.push(EAST);
    crate::resuming::step(&mut world, 257);
    let game = crate::resuming::GAME.replace("shout).within(30)", "shout).within(31)");
    world.rig.publish(World::new(&game, |_| {}).schema);
    world.pass(2);
    world.send(zonedb_protocol::ClientMessage::Unsubscribe(zonedb_protocol::SubscriptionId(2)));
    world.pass(3);
    crate::resuming::shout(&mut world, 256, "freed");
    world.pass(1);
    assert_eq!(world.heard(), ["freed"]);
}

/// Bug x-lone-result.
#[test]
fn a_redefined_result_that_holds_up_no_other_is_not_dropped_to_leave_a_stopped_zone() {
    use crate::resuming::{GAME, key_at_home_in, watching};
    let (mut world, key) = (watching(WEST, None, &[]), key_at_home_in(WEST));
    world.insert(EAST, world.row("sign", 7, &[("at", at(1200)), ("text", text("old"))]));
    world.insert(WEST, world.row("sign", key, &[("at", at(200)), ("text", text("new"))]));
    world.subscribe("track", []);
    world.pass(1);
    world.stopped.push(EAST);
    world.schema = World::new(&GAME.replace("keys(7)", &format!("keys({key})")), |_| {}).schema;
    world.rig.features = zonedb_protocol::Features::PARTIAL_RESETS;
    world.resume(world.token(), Frontier::default());
    world.pass(4);
    assert_eq!(world.heard(), ["new"]);
    assert!(world.frames().all(|frame| frame.ended.is_empty()), "the result was dropped");
}

#[test]
fn a_redefined_result_is_dropped_for_a_stopped_zone_only_once_a_stall_has_been_told() {
    use crate::resuming::{GAME, MIDDLE, key_at_home_in, shout};
    for is_brief in [true, false] {
        let (mut world, key) = (tracking(), key_at_home_in(MIDDLE));
        world.insert(MIDDLE, world.row("sign", key, &[("at", at(700)), ("text", text("new"))]));
        world.subscribe("near", [at(700)]);
        world.pass(1);
        world.send(ClientMessage::Unsubscribe(SubscriptionId(3)));
        world.pass_briefly(10);
        world.stopped.push(MIDDLE);
        world.pass_briefly(10);
        world.told.clear();
        world.rig.publish(World::new(&GAME.replace("keys(7)", &format!("keys({key})")), |_| {}).schema);
        shout(&mut world, 256, "meanwhile");
        world.pass_briefly(if is_brief { 20 } else { 200 });
        assert!(is_brief || world.heard() == ["meanwhile"]);
        world.stopped.clear();
        world.pass(3);
        let mut heard = world.heard();
        heard.sort();
        assert_eq!(heard, ["meanwhile", "new"]);
        let stall = world.told.iter().position(|it| matches!(it, ServerMessage::Stalled(_)));
        let drop =
            world.told.iter().position(|it| matches!(it, ServerMessage::Frame(it) if !it.ended.is_empty()));
        assert_eq!(drop.is_none(), is_brief);
        assert!(is_brief || stall.is_some() && stall < drop);
    }
}

/// Bug surge-2.
#[test]
fn a_name_is_unknown_only_to_a_gateway_that_is_sure_of_its_game() {
    use zonedb_format::request::Answer;
    use zonedb_protocol::ErrorCode::{Unavailable, UnknownName};
    let game = |names: &[&str]| {
        let call =
            |name: &&str| CallDef { name: (*name).into(), table: TableId(0), key: None, params: Vec::new() };
        Schema { calls: names.iter().map(call).collect(), ..Schema::default() }
    };
    for (is_published, vouches, refusal) in
        [(true, false, None), (false, true, Some(UnknownName)), (false, false, Some(Unavailable))]
    {
        let mut rig = Rig::new(game(&["old"]), |_| {});
        let id = rig.connect(1, None);
        rig.vouches = false;
        rig.pass(Duration::from_secs(1), |_| Ok(Answer::Unknown));
        for (number, name) in [(1, "new"), (2, "old")] {
            let call = Call {
                number,
                name: name.into(),
                args: Cells::default(),
                settled_below: 1,
                born: Timestamp(0),
            };
            rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
        }
        if is_published {
            rig.publish(game(&["old", "new"]));
        }
        rig.vouches = vouches;
        let told = rig.pass(Duration::from_millis(1500), |_| Ok(Answer::Unknown));
        let answers = told.iter().filter_map(|message| match message {
            ServerMessage::Answer { number, answer: zonedb_protocol::Answer::Refused(why) } => {
                Some((*number, Some(why.code)))
            }
            ServerMessage::Answer { number, .. } => Some((*number, None)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(answers), [(1, refusal), (2, None)]);
    }
}

/// Bug reed-8.
#[test]
fn a_call_under_way_that_the_new_game_does_not_take_is_refused_unless_it_has_run() {
    use zonedb_format::request::{Answer, Function, Outcome};
    use zonedb_model::{ColumnId, Position};
    use zonedb_protocol::ErrorCode::{BadArguments, Unauthorized, UnknownName};
    let first = "import { call, t, table } from 'zonedb'; export const hero = table({ id: t.key() });
        export const grant = call(hero, { item: t.string() }, () => {});";
    let compile =
        |source: &str, old| zonedb_script::compile(&zonedb_script::Sources::single(source), old).unwrap();
    let old = compile(first, None);
    for (from, to, refusal) in [
        ("t.string()", "t.enum('sword')", BadArguments),
        ("{});", "{}).requires('gm');", Unauthorized),
        ("grant", "give", UnknownName),
    ] {
        for has_run in [false, true] {
            let mut rig = Rig::new(old.schema.clone(), |_| {});
            let id = rig.connect(1, None);
            let args = Cells::new([(ColumnId(0), text("sword"))]);
            let call = Call { number: 1, name: "grant".into(), args, settled_below: 1, born: Timestamp(0) };
            rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
            rig.pass(Duration::from_millis(100), |_| Err(Decline::Early));
            rig.publish(compile(&first.replace(from, to), Some(&old)).schema);
            let done = |outcome| Ok(Answer::Done { shard: ShardId(0), position: Position(1), outcome });
            let told = rig.pass(Duration::from_millis(500), |ask| match ask {
                Ask::Call(_) if has_run => done(Outcome::Committed(Value::Null)),
                Ask::Call(call) if call.name == Function::Inquiry => Err(Decline::NotRun),
                Ask::Call(_) => done(Outcome::Rejected("it does not fit".into())),
                _ => Err(Decline::Early),
            });
            let answer = told.iter().find_map(|message| match message {
                ServerMessage::Answer { answer, .. } => Some(answer),
                _ => None,
            });
            match answer {
                Some(zonedb_protocol::Answer::Refused(why)) if !has_run => assert_eq!(why.code, refusal),
                Some(zonedb_protocol::Answer::Committed { .. }) if has_run => {}
                other => panic!("{other:?} after {to}"),
            }
        }
    }
}
