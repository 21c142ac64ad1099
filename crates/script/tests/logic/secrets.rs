//! A failed call tells its caller where it failed, and tells only the developer which values were involved.

use crate::{World, assert_says};
use zonedb_model::logic::{Entry, without_numbers};
use zonedb_model::{Cells, Value};

/// Runs `body` on line 3, as a call or as a handler. Returns the rejection, and the details that were logged.
fn fail(entry: Entry, body: &str) -> (String, Option<String>) {
    let mut world = World::new(&format!(
        "const pin = 54321, word = 'sesame';
        const act = (ctx) => {{ {body} }};
        export const f = call(hero, {{}}, act), h = handler({{}}, act), note = handler({{ n: t.u8() }}, () => {{}});"
    ));
    let rejection = world.logic.run(entry, &Cells::default(), &mut world.zone).unwrap_err().reason;
    (rejection, world.zone.details)
}

fn has_secret(text: &str) -> bool {
    text.contains("54321") || text.contains("sesame")
}

#[test]
fn no_error_of_the_engine_shows_a_caller_a_value() {
    for body in [
        "ctx.insert(hero, { at: { x: 0, y: 0 }, level: pin })",
        "ctx.insert(hero, { at: { x: pin, y: NaN } })",
        "ctx.insert(hero, { [word]: 1 })",
        "ctx.insert(hero, word)",
        "ctx.get(hero, word)",
        "ctx.find(hero, word, 1)",
        "ctx.find(hero, 'level', pin)",
        "ctx.send(hero, 1, note, { n: pin })",
        "try { ctx.get(hero, word) } catch (error) { throw error }",
        "try { throw new Error('mine') } catch {} ctx.get(hero, 1)[word]",
        "Object.freeze({ [word]: 1 })[word] = 2",
        "JSON.parse(word)",
    ] {
        let (rejection, details) = fail(Entry::Call("f"), body);
        assert!(rejection.starts_with("index.ts:3: ") && !has_secret(&rejection), "{body}: {rejection}");
        assert!(details.as_deref().is_some_and(has_secret), "{body}: {details:?}");
        // Only operators read why a message or a timer failed.
        assert!(has_secret(&fail(Entry::Handler("h"), body).0), "{body}");
    }
    let (passed_on, _) =
        fail(Entry::Call("f"), "try { ctx.get(hero, word) } catch (e) { ctx.reject(e.message) }");
    assert_eq!(passed_on, "expected a key");
}

#[test]
fn what_a_game_throws_is_logged_and_reaches_no_run_that_a_player_hears_of() {
    for body in [
        "throw new Error(`not ${word}`)",
        "throw new Error(word + '🦀'.slice(0, 1))",
        "throw word",
        "throw pin",
        "throw { toString: () => word }",
        "throw new (class extends RangeError {})(word)",
        "try { ctx.get(hero, 'x') } catch (error) { error.message += word; throw error }",
        "ctx['sesame']()",
    ] {
        let mut world = World::new(&format!(
            "import {{ request, onAdmit }} from 'zonedb'; const pin = 54321, word = 'sesame';
            const act = (ctx) => {{ {body} }};
            export const f = call(hero, {{}}, act), door = onAdmit(hero, (ctx) => {{ act(ctx) }});
            export const r = request({{}}, act).replied(act).returned(act), h = handler({{}}, act);
            export const undone = handler({{}}, act).returned(() => {{}});"
        ));
        world.zone.sender = Some(world.zone.row);
        let (reply, failed) = (Entry::Replied("r", &Value::Null), Entry::Failed("r", ""));
        for entry in [
            Entry::Call("f"),
            Entry::Admit,
            Entry::Request("r"),
            reply,
            failed,
            Entry::Handler("h"),
            Entry::Handler("undone"),
        ] {
            let reason = world.logic.run(entry, &Cells::default(), &mut world.zone).unwrap_err().reason;
            assert_eq!(reason, "index.ts:3: the game's code failed, and the server's log says why", "{body}");
            assert!(
                world.zone.details.take().is_some_and(|it| has_secret(&it) || body.contains("toString")),
                "{body}"
            );
        }
    }
}

#[test]
fn a_caller_is_still_told_what_the_game_says_and_what_rule_was_broken() {
    for (body, words) in
        [("ctx.reject(`not ${word}`)", "not sesame"), ("for (;;);", "endless loop"), ("act(ctx)", "stack")]
    {
        let (rejection, details) = fail(Entry::Call("f"), body);
        let logged = (!body.starts_with("ctx.reject")).then(|| format!("the call `f` failed: {rejection}"));
        assert_says(Err::<(), _>(rejection), &[words]);
        assert_eq!(details, logged, "{body}");
    }
    let (rejection, _) = fail(Entry::Call("f"), "ctx.insert(hero, { level: pin })");
    assert_eq!(rejection, "index.ts:3: `level` of `hero` must be an integer from 0 to 255");
}

#[test]
fn a_shards_errors_keep_only_their_limits() {
    for (error, public) in [
        ("flag2 54321 is not in this shard", "flag2 … is not in this shard"),
        ("(-1.5, 20) is outside the world", "(…, …) is outside the world"),
        ("a row may take at most 65536 bytes, not 70004", "a row may take at most 65536 bytes, not …"),
        ("9 bytes of messages are waiting", "… bytes of messages are waiting"),
    ] {
        assert_eq!(without_numbers(error), public);
    }
}
