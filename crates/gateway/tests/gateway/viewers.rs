//! Conditions that take arguments, and where a client plays whose view follows an account. The oracle judges the rest.

use crate::logs::{World, at, text};
use crate::resuming::WEST;
use crate::rig::{EDGE, Rig};
use std::time::Duration;
use zonedb_edge::Input;
use zonedb_format::request::{Answer, Outcome};
use zonedb_model::{Cells, GatewayId, Position, ShardId, Value};
use zonedb_protocol::{ClientMessage, ErrorCode, ServerMessage, Subscription, SubscriptionId};

const GAME: &str = r#"
import { query, t, table } from "zonedb";
export const account = table({ id: t.key(), playing: t.key().optional(), allies: t.list(t.u32()).optional() });
export const hero = table({ id: t.key(), at: t.position(), price: t.u32(), text: t.string() });
export const page = query({ price: t.u32().optional(), id: t.key().optional() }, (q, args) =>
  q.from(hero).within(9).of({ x: 5, y: 1 }).orderBy("price").after(args.price, args.id).limit(2));
export const either = query({ prices: t.list(t.u32()).optional(), text: t.string().optional() }, (q, args) =>
  q.from(hero).whereAny(["price", "in", args.prices], ["text", "==", args.text]).within(9).of({ x: 5, y: 1 }));
export const allied = query({}, (q) =>
  q.from(hero).where("price", "in", q.row(account, q.caller).allies).within(9).of({ x: 5, y: 1 }));
export const played = query({}, (q) => q.from(hero).within(9).of(hero, q.row(account, q.caller).playing));
"#;

/// The heroes `a` to `e` have the keys 1 to 5, and all but the first the same price.
fn heroes() -> World {
    let mut world = World::new(GAME, |_| {});
    for (key, name) in (1..).zip(["a", "b", "c", "d", "e"]) {
        let price = Value::Int(if key == 1 { 9 } else { 7 });
        world.insert(WEST, world.row("hero", key, &[("at", at(5)), ("price", price), ("text", text(name))]));
    }
    world
}

/// The names in a snapshot, or why there is none.
fn snapshot(mut world: World, query: &str, args: Vec<Value>) -> Result<String, ErrorCode> {
    world.subscribe(query, args);
    world.pass(1);
    let failure = world.told.iter().find_map(|message| match message {
        ServerMessage::SubscriptionFailed { error, .. } => Some(error.code),
        _ => None,
    });
    let mut names = world.heard();
    names.sort();
    failure.map_or(Ok(names.concat()), Err)
}

fn list(numbers: impl IntoIterator<Item = i64>) -> Value {
    Value::List(numbers.into_iter().map(Value::Int).collect())
}

#[test]
fn a_cursor_pages_through_equal_values() {
    let page = |args: &[i64]| snapshot(heroes(), "page", args.iter().copied().map(Value::Int).collect());
    let pages = [&[][..], &[7, 3], &[7, 5], &[9, 1]].map(|args| page(args).unwrap());
    assert_eq!(pages, ["bc", "de", "a", ""]);
    assert_eq!(page(&[7]), Err(ErrorCode::BadArguments));
}

#[test]
fn an_alternative_whose_argument_is_null_is_left_out() {
    let either = |prices, name| snapshot(heroes(), "either", vec![prices, name]).unwrap();
    assert_eq!(either(list([1, 9]), text("c")), "ac");
    assert_eq!(either(Value::Null, text("c")), "c");
    assert_eq!(either(list([]), Value::Null), "");
    assert_eq!(either(Value::Null, Value::Null), "abcde");
}

#[test]
fn a_list_is_read_from_a_column_and_has_the_limit_of_keys() {
    let allied = |allies: Value| {
        let mut world = heroes();
        world
            .insert(World::grid().home(zonedb_model::Key(1)), world.row("account", 1, &[("allies", allies)]));
        snapshot(world, "allied", Vec::new())
    };
    assert_eq!([allied(list([8, 9])), allied(Value::Null)], [Ok("a".into()), Ok("".into())]);
    assert_eq!(allied(list(0..1025)), Err(ErrorCode::Limit));
    assert_eq!(snapshot(heroes(), "either", vec![list(0..1025)]), Err(ErrorCode::Limit));
}

#[test]
fn a_newcomer_is_not_sent_to_the_gateway_of_its_account() {
    let is_sent_on = |query: &str| {
        let servers = (0..40).map(|zone| Some(GatewayId(1 + zone / 20))).collect();
        let mut rig = Rig::among(servers, heroes().schema, |_| {});
        rig.gateway.on_edge_input(
            rig.now,
            Input::Usable(EDGE, vec![GatewayId(1), GatewayId(2)].into_iter().collect()),
        );
        let id = rig.connect(1, None);
        let subscription =
            Subscription { id: SubscriptionId(1), query: query.into(), args: Cells::default() };
        rig.gateway.on_client(rig.now, id, ClientMessage::Subscribe(subscription));
        let outcome = || Outcome::Committed(Value::Bool(true));
        let found = || Answer::Done { shard: ShardId(30), position: Position(1), outcome: outcome() };
        let told = rig.pass(Duration::from_millis(200), |_| Ok(found()));
        told.iter().any(|message| matches!(message, ServerMessage::Redirect { .. }))
    };
    assert_eq!(["allied", "played"].map(is_sent_on), [true, false]);
}
