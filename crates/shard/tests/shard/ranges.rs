//! `ctx.between` orders values as the game sees them. Bug runs-2.

use crate::world::{SHARDS, World};
use zonedb_model::Value;

/// The first enum gives "gold" a lower id than "bronze".
const GAME: &str = r#"import { call, t, table } from "zonedb";
export const thing = table({ id: t.key(), at: t.position(), ore: t.enum("iron", "gold").optional() });
export const rival = table({
  id: t.key(), league: t.enum("bronze", "gold", "platinum").optional().indexed(), name: t.string().indexed(),
});
export const join = call(thing, { at: t.point() }, (ctx, { at }) => {
  ctx.insert(thing, { id: ctx.caller, at });
  for (const [league, name] of [["platinum", "p"], ["bronze", "qa"], [null, "q😀"], ["gold", "r"]])
    ctx.insert(rival, { league, name });
});
export const search = call(thing, { args: t.string() }, (ctx, { args }) =>
  ctx.between(rival, ...JSON.parse(args)).map((row) => row.name).join());
"#;

#[test]
fn a_range_has_an_enums_declared_order_and_javascripts_order_of_strings() {
    let mut world = World::running(GAME);
    let key = world.join(SHARDS[0], SHARDS[0]);
    let searches = [
        (r#"["league", "bronze", "platinum"]"#, "p,qa,r"),
        (r#"["league", "gold", "platinum"]"#, "p,r"),
        (r#"["league", "gold", "bronze"]"#, ""),
        (r#"["league", null, "gold"]"#, "qa,q😀,r"),
        (r#"["league", "bronze", "platinum", { "limit": 2 }]"#, "p,qa"),
        (r#"["name", "q", "q\uffff"]"#, "qa,q😀"),
    ];
    for (args, found) in searches {
        assert_eq!(
            world.call(key, "search", &[Value::Text(args.into())]),
            Ok(Value::Text(found.into())),
            "{args}"
        );
    }
}
