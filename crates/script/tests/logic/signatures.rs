//! Arguments that were packed for one game and are read by another.

use crate::{World, assert_says, compile};
use zonedb_model::logic::Entry;
use zonedb_model::query::{Operand, Scope};
use zonedb_model::schema::{Field, Game};
use zonedb_model::{Cells, ColumnId, RowId, Value};

/// A game in which a call, a handler and a query all take these parameters. The first two log their arguments.
fn game(params: &str, previous: Option<&Game>) -> Game {
    let text = format!(
        "const params = {{ {params} }};
        const show = (ctx, args) => ctx.log(Object.entries(args).sort().join(' '));
        export const buy = call(hero, params, show), paid = handler(params, show).returned(show);
        export const shop = query(params, (q, args) => q.from(hero).keys(args.item));"
    );
    compile(&text, previous).unwrap()
}

fn numbers(params: &[Field]) -> Vec<(u8, &str)> {
    params.iter().map(|param| (param.id.0, param.name.as_str())).collect()
}

/// What `{ item: 7, count: 1 }`, packed for the first game, means to a call, a handler and its `returned` part.
fn meaning(game: &Game) -> Result<String, String> {
    let (mut world, args) = (World::of(game), Cells::numbered([Value::Int(7), Value::Int(1)]));
    let mut read = |entry| world.run(RowId::default(), entry, &args).map(|_| world.zone.log.pop().unwrap());
    let called = read(Entry::Call("buy"));
    for entry in [Entry::Handler("paid"), Entry::Returned("paid", "no")] {
        assert_eq!(read(entry).ok(), called.clone().ok());
    }
    called
}

const FIRST: &str = "item: t.key(), count: t.u32()";

#[test]
fn a_parameter_keeps_its_number_wherever_it_is_declared() {
    let first = game(FIRST, None);
    let second = game("tip: t.u8().default(2), count: t.u32(), item: t.key()", Some(&first));
    assert_eq!(meaning(&second).unwrap(), "count,1 item,7 tip,2");
    assert_eq!(zonedb_script::broken_handlers(&first, &second), []);
    let query = &second.schema.queries[0];
    assert_eq!(numbers(&query.params), [(0, "item"), (1, "count"), (2, "tip")]);
    assert_eq!(query.params, second.schema.calls[0].params);
    assert_eq!(query.selects[0].scope, Scope::Keys(Operand::Param(ColumnId(0))));
}

#[test]
fn a_number_is_never_given_to_another_parameter() {
    let first = game(FIRST, None);
    let without_count = game("item: t.key()", Some(&first));
    let without_anything = compile("", Some(&first)).unwrap();
    for previous in [&first, &without_count, &without_anything] {
        let renamed = game("item: t.key(), price: t.u32().optional()", Some(previous));
        assert_eq!(numbers(&renamed.schema.queries[0].params), [(0, "item"), (2, "price")]);
        assert_says(meaning(&renamed), &["more arguments"]);
        let restored = game("count: t.u32(), item: t.key()", Some(&renamed));
        assert_eq!(meaning(&restored).unwrap(), "count,1 item,7");
        assert_says(meaning(&game("count: t.string(), item: t.key()", Some(previous))), &["`count`"]);
    }
}

#[test]
fn running_out_of_numbers_is_refused_with_a_remedy() {
    let text = |name: &str, prefix: &str| {
        let params: String = (0..40).map(|n| format!("{prefix}{n}: t.u8(),")).collect();
        format!("export const {name} = call(hero, {{ {params} }}, () => {{}});")
    };
    let first = compile(&text("f", "a"), None).unwrap();
    assert_says(compile(&text("f", "b"), Some(&first)), &["`f`", "more than 64", "new name"]);
    compile(&text("g", "b"), Some(&first)).unwrap();
}

#[test]
fn a_call_keeps_its_address_for_ever() {
    let text = |call: &str| {
        format!(
            "export const guild = table({{ id: t.key() }});
            const on = (table) => call(table, {{ a: t.key(), b: t.key() }}, () => {{}});
            export const f = {call};"
        )
    };
    let addresses = ["on(hero)", "on(guild)", "on(hero).addressedTo('a')", "on(hero).addressedTo('b')"];
    for old in addresses {
        let first = compile(&text(old), None).unwrap();
        let dropped = compile(&text("query({}, (q) => q.from(hero).keys(1))"), Some(&first)).unwrap();
        for (new, previous) in addresses.into_iter().flat_map(|new| [(new, &first), (new, &dropped)]) {
            let reordered = text(new).replace("a: t.key(), b: t.key()", "b: t.key(), a: t.key()");
            match compile(&reordered, Some(previous)) {
                Ok(game) if new == old => assert_eq!(game.schema.calls, first.schema.calls),
                other if new != old => assert_says(other, &["`f`", "both rows", "new name"]),
                other => panic!("{old} was refused: {other:?}"),
            }
        }
    }
}

#[test]
fn a_request_keeps_its_kind_and_a_handler_its_parts() {
    let game = |declaration: &str, previous| {
        let text = format!(
            "import {{ request }} from 'zonedb'; const f = () => {{}}; export const pay = {declaration};"
        );
        compile(&text, previous).unwrap()
    };
    let whole = "request({}, f).replied(f).returned(f)";
    for (old, new, why) in [
        (whole, "handler({}, f).returned(f)", "it is no longer a request"),
        (whole, "request({}, f).returned(f)", "its .replied() is gone"),
        (whole, "request({}, f).replied(f)", "its .returned() is gone"),
        ("handler({}, f).returned(f)", "handler({}, f)", "its .returned() is gone"),
    ] {
        let (old, new) = (game(old, None), game(new, None));
        assert_eq!(zonedb_script::broken_handlers(&old, &new), [("pay".into(), why.into())]);
        assert_eq!(zonedb_script::broken_handlers(&new, &old), []);
    }
}

/// Bug apps-6.
#[test]
fn a_parameter_never_changes_between_text_and_bytes() {
    let publish = |params: &str, previous| {
        let source = format!(
            "import {{ call, t, table }} from 'zonedb'; export const player = table({{ id: t.key() }});
             export const f = call(player, {{ {params} }}, () => {{}});"
        );
        zonedb_script::compile(&zonedb_script::Sources::single(&source), Option::as_ref(&previous))
    };
    for shape in ["a: KIND", "a: t.list(KIND)", "a: t.struct({ b: KIND })", "a: t.enum({ b: { c: KIND } })"] {
        let [text, bytes] = ["t.string()", "t.bytes()"].map(|kind| shape.replace("KIND", kind));
        for (old, new) in [(&text, &bytes), (&bytes, &text)] {
            let first = publish(old, None).unwrap();
            let without = publish("", Some(first.clone())).unwrap();
            for previous in [first, without] {
                publish(old, Some(previous.clone())).unwrap();
                publish(&format!("other{new}"), Some(previous.clone())).unwrap();
                let error = publish(new, Some(previous)).unwrap_err().to_string();
                assert!(error.contains("would be misread"), "{error}");
            }
        }
    }
}

/// Bug kits-1. Release 0.3 may retype a parameter, and leaves the record as it was.
#[test]
fn a_running_game_that_contradicts_the_record_of_text_and_bytes_can_be_followed() {
    let source = |kind: &str| format!("export const f = call(hero, {{ avatar: t.{kind}() }}, () => {{}});");
    let running = crate::compile(&source("bytes"), None).unwrap();
    let (mut program, noted) = (running.program.to_vec(), b"\x0cbytes avatar");
    let start = program.windows(noted.len()).position(|bytes| bytes == noted).unwrap();
    program.splice(start..start + noted.len(), *b"\x0btext avatar");
    let running = zonedb_model::schema::Game { program: program.into(), ..running };
    crate::compile(&source("bytes"), Some(&running)).unwrap();
    crate::assert_says(crate::compile(&source("string"), Some(&running)), &["would be misread"]);
}
