//! Requests, their two continuations, the reasons of returned messages, and `keyOf`.

use crate::{World, assert_says, compile};
use zonedb_model::logic::Entry;
use zonedb_model::{Cells, FastSet, Key, RowId, TableId, Value};

const GAME: &str = "import { request, keyOf } from 'zonedb';
    export const bare = request({}, () => 7);
    export const whole = request({ by: t.u8() }, (ctx, { by }) => by)
        .returned((ctx, args, reason) => ctx.log(reason))
        .replied((ctx, { by }, reply) => by * reply);
    export const note = handler({}, () => {}).returned((ctx, args, reason) => ctx.log(reason)).ordered();
    export const secret = request({}, (ctx) => ctx.insert(hero, { at: { x: 1, y: 1 }, level: 4711 }));
    export const askHandler = call(hero, {}, (ctx) => ctx.ask(hero, 1, note));
    export const sendRequest = call(hero, {}, (ctx) => ctx.send(hero, 1, bare));
    export const hash = call(hero, { texts: t.list(t.string()) }, (ctx, { texts }) => texts.map(keyOf));";

#[test]
fn a_reply_or_a_failure_reaches_its_own_function_or_passes_through() {
    let (mut world, row) = (World::new(GAME), RowId::new(TableId(0), Key(1)));
    let (none, by, five) = (Cells::default(), Cells::numbered([Value::Int(3)]), Value::Int(5));
    assert_eq!(world.run(row, Entry::Request("bare"), &none), Ok(Value::Int(7)));
    assert_eq!(world.run(row, Entry::Replied("bare", &five), &none), Ok(five.clone()));
    assert_eq!(world.run(row, Entry::Failed("bare", "no"), &none), Ok(Value::Text("no".into())));
    assert_eq!(world.run(row, Entry::Replied("whole", &five), &by), Ok(Value::Int(15)));
    world.run(row, Entry::Failed("whole", "sold"), &by).unwrap();
    world.run(row, Entry::Returned("note", "gone"), &none).unwrap();
    assert_eq!(world.zone.log, ["sold", "gone"]);
}

#[test]
fn a_requests_failure_quotes_no_value_since_a_client_is_told() {
    let mut world = World::new(GAME);
    let told =
        world.logic.run(Entry::Request("secret"), &Cells::default(), &mut world.zone).unwrap_err().reason;
    assert!(told.contains("index.ts:8") && !told.contains("4711"), "{told}");
    assert!(world.zone.details.unwrap().contains("4711"));
}

#[test]
fn requests_and_handlers_are_not_mistaken_for_each_other() {
    let mut world = World::new(GAME);
    assert_says(world.call("askHandler", []), &["index.ts:9", "must be a request(...)"]);
    assert_says(world.call("sendRequest", []), &["index.ts:10", "use ctx.ask"]);
}

#[test]
fn clients_are_told_whether_a_game_has_requests_and_a_request_cannot_be_dropped() {
    let old = compile(GAME, None).unwrap();
    let new = compile("export const note = handler({}, () => {}).returned(() => {}).ordered();", Some(&old))
        .unwrap();
    assert_eq!([&old, &new].map(|game| game.schema.for_clients().extensions.len()), [1, 0]);
    let broken = zonedb_script::broken_handlers(&old, &new);
    assert_eq!(Vec::from_iter(broken.iter().map(|(name, _)| &name[..])), ["bare", "whole", "secret"]);
}

#[test]
fn a_texts_key_never_changes_and_similar_texts_do_not_collide() {
    let mut world = World::new(GAME);
    let mut keys_of = |texts: Vec<String>| {
        let texts = Value::List(texts.into_iter().map(Value::Text).collect());
        let Ok(Value::List(keys)) = world.call("hash", [texts]) else { panic!("keyOf failed") };
        keys.into_iter().map(|key| key.as_int().unwrap() as u64).collect::<Vec<_>>()
    };
    assert_eq!(
        keys_of(vec!["".into(), "Ada".into(), "Zoë".into()]),
        [3247034613496332, 3053635619496983, 3597637429500685]
    );
    // A hash of only 32 bits would be expected to collide about ten times among these.
    let names = (0..300).flat_map(|batch| keys_of((0..1000).map(|n| format!("hero {batch}.{n}")).collect()));
    let keys: FastSet<_> = names.collect();
    assert!(keys.len() == 300_000 && keys.iter().all(|key| *key < Key::FIRST_MINTED));
}

#[test]
fn a_texts_key_can_be_a_constant() {
    let game = "import { keyOf } from 'zonedb'; const ADA = keyOf('Ada'); export const f = call(hero, {}, () => ADA);";
    assert_eq!(World::new(game).call("f", []), Ok(Value::Int(3053635619496983)));
}
