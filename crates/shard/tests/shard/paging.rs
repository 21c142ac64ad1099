//! The `limit` and `after` of a game's searches.

use crate::completing::{number, world};
use crate::world::SHARDS;
use zonedb_model::Value;
use zonedb_shard::Limits;

const GAME: &str = r#"
export const rock = table({ id: t.key(), at: t.position(), size: t.u8().indexed() }).visibleAcross(0.3);
const around = (ctx) => ({ x: ctx.zone.centre.x + ctx.random() / 5, y: ctx.zone.centre.y + ctx.random() / 5 });
const size = (ctx) => Math.floor(ctx.random() * 5);
function stir(ctx) {
  for (const { id } of ctx.all(rock)) {
    if (ctx.random() < 0.1) ctx.delete(rock, id);
    else if (ctx.random() < 0.3) ctx.update(rock, id, { at: around(ctx), size: size(ctx) });
  }
  for (const { id } of ctx.all(item)) if (ctx.random() < 0.2) ctx.delete(item, id);
  for (let n = 0; n < 12; n++) {
    ctx.insert(rock, { at: around(ctx), size: size(ctx) });
    ctx.insert(item, { at: { owner: ctx.key } });
  }
}
const same = (ctx, one, other) => JSON.stringify(one) === JSON.stringify(other) || ctx.reject("the pages differ");
export const compare = call(player, { limit: t.u8() }, (ctx, { limit }) => {
  stir(ctx);
  let found = 0;
  for (const search of [
    (page) => ctx.all(rock, page),
    (page) => ctx.ownedBy(item, ctx.key, page),
    (page) => ctx.within(rock, ctx.zone.centre, 0.2, page),
    (page) => ctx.find(rock, "size", 2, page),
    (page) => ctx.between(rock, "size", 1, 3, page),
  ]) {
    const whole = search();
    for (let from = 0; from <= whole.length; from += limit)
      same(ctx, search({ limit, after: whole[from - 1]?.id }), whole.slice(from, from + limit));
    same(ctx, [search({ limit: 0 }), search({ after: null })], [[], whole]);
    found += whole.length;
  }
  same(ctx, [rock, item].map(ctx.all), [ctx.all(rock), ctx.all(item)]);
  const near = (page) => ctx.nearby(rock, ctx.zone.centre, 0.3, page);
  same(ctx, near({ limit }), near().slice(0, limit));
  return found;
});
export const misuse = call(player, { how: t.u8() }, (ctx, { how }) =>
  void ctx.nearby(rock, ctx.zone.centre, 0.1, [5, { limit: -1 }, { limit: 1.5 }, { offset: 1 }, { after: 1 }][how]));
"#;

#[test]
fn the_pages_of_a_search_add_up_to_it_with_the_runs_own_writes() {
    let mut world = world(Limits::default(), "", GAME);
    let key = world.join(SHARDS[0], SHARDS[0]);
    for limit in [1, 2, 3, 5, 8, 200].repeat(3) {
        let Ok(Value::Int(found)) = world.call(key, "compare", &[number(limit)]) else {
            panic!("limit {limit}")
        };
        assert!(found >= 24);
    }
}

#[test]
fn a_page_that_cannot_be_honoured_is_refused() {
    let mut world = world(Limits::default(), "", GAME);
    let key = world.join(SHARDS[0], SHARDS[0]);
    for (how, words) in
        (0..).zip(["needs an object", "`limit` of", "`limit` of", "no such field", "no `after`"])
    {
        let why = world.call(key, "misuse", &[number(how)]).unwrap_err();
        assert!(why.contains(words), "{why}");
    }
}

/// The searches are held against `ctx.get` of every key, after each of a run's writes.
#[test]
fn searches_between_a_runs_writes_find_just_the_rows_that_match() {
    let more = "export const egg = table({ id: t.key(), at: t.positionOrOwner(player), size: t.u8().indexed() });
        export const churn = call(player, {}, (ctx) => {
          const keys = ctx.all(egg).map(({ id }) => id), any = () => keys[Math.floor(ctx.random() ** 2 * keys.length)];
          for (let n = 0; n < 40; n++) {
            const key = any(), values = { at: ctx.random() < 0.5 ? around(ctx) : { owner: ctx.key }, size: size(ctx) };
            if (!key || !ctx.get(egg, key) || ctx.random() < 0.2) keys.push(ctx.insert(egg, values));
            else ctx.random() < 0.5 ? ctx.delete(egg, key) : ctx.update(egg, key, values);
            const page = { limit: 1 + size(ctx) ** 2, after: ctx.random() < 0.5 ? any() : 0 }, { x, y } = ctx.zone.centre;
            const rows = keys.flatMap((id) => (id > page.after && ctx.get(egg, id)) || []);
            const check = (found, test) => same(ctx, found, rows.filter(test).slice(0, page.limit));
            check(ctx.all(egg, page), () => true);
            check(ctx.ownedBy(egg, ctx.key, page), ({ at }) => at.owner);
            check(ctx.find(egg, 'size', 2, page), (it) => it.size === 2);
            check(ctx.between(egg, 'size', 1, 3, page), (it) => it.size >= 1 && it.size <= 3);
            check(ctx.within(egg, { x, y }, 0.15, page), ({ at }) => Math.hypot(at.x - x, at.y - y) <= 0.15 + 1e-9);
          }
        });";
    let mut world = world(Limits::default(), "", &format!("{GAME}{more}"));
    let key = world.join(SHARDS[0], SHARDS[0]);
    (0..30).for_each(|_| assert_eq!(world.call(key, "churn", &[]), Ok(Value::Null)));
}
