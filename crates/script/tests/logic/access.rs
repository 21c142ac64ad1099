//! What a game is told when it misuses roles, claims, `onAdmit` or `ctx.kick`.

use super::{World, assert_says, compile};
use zonedb_model::logic::{Edition, Entry};
use zonedb_model::{Cells, RowId};

const IMPORTS: &str = "import { claims, onAdmit } from 'zonedb'; ";

#[test]
fn a_requirement_names_its_roles_once() {
    for roles in [".requires()", ".requires(['gm'])", ".requires('')"] {
        let game = compile(&format!("export const f = call(hero, {{}}, () => {{}}){roles};"), None);
        assert_says(game, &["index.ts:2", ".requires(\"gm\")"]);
    }
    let twice = "export const f = query({}, (q) => q.from(hero).keys(1)).requires('a').requires('b');";
    assert_says(compile(twice, None), &["index.ts:2", "may be used once"]);
}

#[test]
fn clients_learn_no_rule() {
    let roles = "export const f = call(hero, { on: t.key() }, () => {}).requires('gm').addressedTo('on');";
    let schema = compile(roles, None).unwrap().schema;
    assert_eq!(schema.access().calls[0].roles, ["gm"]);
    assert!(schema.for_clients().extensions.is_empty());
    let hook = compile(&format!("{IMPORTS}export const door = onAdmit(hero, () => {{}});"), None).unwrap();
    assert!(hook.schema.access().has_admit_hook && hook.schema.for_clients().extensions.is_empty());
}

#[test]
fn claims_must_be_declared_and_are_unknown_in_handlers() {
    let mut world = World::new(&format!(
        "{IMPORTS}export const used = claims('name');
        export const known = call(hero, {{}}, (ctx) => ctx.claim('name') === undefined);
        export const other = call(hero, {{}}, (ctx) => ctx.claim('email'));
        export const later = handler({{}}, (ctx) => {{ ctx.hasRole('gm') }});
        export const boot = call(hero, {{}}, (ctx) => ctx.kick(7, 'spam'));"
    ));
    assert_eq!(world.call("known", []), Ok(zonedb_model::Value::Bool(true)));
    assert_says(world.call("other", []), &["index.ts:4", "claims(\"name\")"]);
    let handled = world.run(RowId::default(), Entry::Handler("later"), &Cells::default());
    assert_says(handled, &["index.ts:5", "as an argument"]);
    assert_says(world.call("boot", []), &["index.ts:6", ".addressedTo()"]);
}

#[test]
fn the_admit_hook_may_only_read_and_shows_the_client_no_hidden_value() {
    let admit = |body: &str| {
        let mut world =
            World::new(&format!("{IMPORTS}export const door = onAdmit(hero, (ctx) => {{ {body} }});"));
        world.logic.run(Entry::Admit, &Cells::default(), &mut world.zone).unwrap_err().reason
    };
    assert!(
        admit("ctx.insert(hero, { at: { x: 1, y: 1 } })")
            .contains("index.ts:2: `onAdmit` runs at every resume")
    );
    assert!(!admit("ctx.get(hero, 'hidden')").contains("hidden"));
}

#[test]
fn an_admit_hook_that_returns_a_verdict_lets_nobody_in() {
    let admit = |verdict: &str, edition| {
        let hook = format!(
            "const checks = {{ of: () => {verdict} }}; export const door = onAdmit(hero, checks.of);"
        );
        let game = compile(&format!("{IMPORTS}{hook}"), None).unwrap();
        let mut world = World::of(&zonedb_script::with_edition(&game, edition));
        world.logic.run(Entry::Admit, &Cells::default(), &mut world.zone).map_err(|error| error.reason)
    };
    for verdict in ["false", "true", "'banned'", "''", "0", "null", "({ ok: false })"] {
        assert_says(admit(verdict, Edition::LATEST), &["`onAdmit`", "ctx.reject"]);
        assert_eq!(admit(verdict, Edition::Release04).is_err(), ["false", "true"].contains(&verdict));
    }
    admit("undefined", Edition::LATEST).unwrap();
}

/// Bug plugs-9.
#[test]
fn an_admit_hook_that_returns_its_reason_is_not_published() {
    let publish = |hook: &str| {
        let helpers = "const banOf = (ctx) => ctx.claim('ban');
            function emailOf(ctx) { return ctx.claim('email') ?? ctx.reject('no email'); }
            const checks = { emailOf }, note = (ctx) => ctx.log(ctx.key);";
        compile(&format!("{IMPORTS}export const door = onAdmit(hero, {hook}); {helpers}"), None).map(drop)
    };
    for hook in [
        "() => 'banned'",
        "() => 0",
        "() => false",
        "(ctx) => ctx.get(hero, ctx.key)?.name ?? undefined",
        "(ctx) => ctx.roles.includes('gm') ? undefined : `${ctx.key} is no gm`",
        "(ctx) => { if (ctx.key === 1) ctx.reject('banned'); if (ctx.key === 2) return 'banned'; }",
        "(ctx) => banOf(ctx)",
        "(ctx) => { const reason = banOf(ctx); if (reason) return reason; }",
        "reasonOf); function reasonOf(ctx) { return ctx.claim('ban'); } (0",
        "(ctx) => ctx.claim('email') ?? ctx.reject('no email')",
        "(ctx) => ctx.key === 1 ? ctx.reject('banned') : null",
        "(ctx) => { const row = ctx.get(hero, ctx.key); if (!row) throw new Error('who?'); return row; }",
        "(ctx) => ctx.key === 1 && ctx.log('the first')",
        "(ctx) => emailOf(ctx)",
        "emailOf",
    ] {
        assert_says(publish(hook), &["index.ts:", "`onAdmit`", "ctx.reject"]);
    }
    for hook in [
        "(ctx) => { ctx.claim('email') ?? ctx.reject('no email'); }",
        "(ctx) => ctx.key === 1 ? ctx.reject('banned') : undefined",
        "(ctx) => { if (ctx.key === 1) return ctx.reject('banned'); }",
        "({ reject }) => reject('closed')",
        "(ctx) => { if (ctx.key === 1) return; ctx.log(ctx.roles.map((role) => { return `${role}!`; })); }",
        "(ctx) => void emailOf(ctx)",
        "(ctx) => checks.assertInvited(ctx.key)",
        "(ctx) => checks.assertInvited?.(ctx.key)",
        "(ctx) => note(ctx)",
    ] {
        assert_eq!(publish(hook), Ok(()), "{hook}");
    }
}
