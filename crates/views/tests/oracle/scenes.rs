//! Histories that random runs seldom make.

use crate::judge::{Counts, judge};
use crate::play::Play;
use crate::queries::{Keys, Scope, Select};
use crate::world::GRID;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use zonedb_model::{Key, Point, ShardId, Value};

const CALLS_OF_A_GUILD: &str = "
export const march = call(guild, { zone: t.u8() }, (ctx, { zone }) => {
  const at = { x: zone * 512 + 256, y: 0 };
  if (ctx.get(guild, ctx.key)) ctx.update(guild, ctx.key, { at });
  else ctx.insert(guild, { id: ctx.key, at, secret: 0, friends: [] });
  ctx.emit(decree, { at: { owner: ctx.key }, secret: 0 });
});
export const donate = call(player, {}, (ctx) => {
  ctx.insert(line, { at: { owner: 1 }, secret: 0 });
});
";

#[test]
fn an_owners_event_is_not_sent_again_when_a_late_gift_leads_back_to_its_zone() {
    let (key, [elsewhere, home, first, second]) = (Key(1), [0, 1, 2, 3].map(ShardId));
    assert_eq!(GRID.home(key), home);
    let select = |tables, scope| Select { tables, scope, secret_below: None, order: None, count: 0 };
    let query = vec![
        select(vec!["player"], Scope::Rect(Point { x: 0, y: 0 }, Point { x: 600_000, y: 1000 })),
        select(vec!["line", "decree"], Scope::OwnedBy("guild", Keys(vec![key.0], &[]))),
    ];
    let mut play = Play::empty(SmallRng::seed_from_u64(0), vec![query], CALLS_OF_A_GUILD);
    play.world.call(home, "march", "guild", key, [Value::Int(first.0.into())]);
    play.world.settle();
    play.connect();
    play.subscribe();
    play.settle();

    // The home passes a gift on to the first zone. The gateway hears of that only after the guild has left there.
    play.is_lagging[usize::from(home.0)] = true;
    let donor = (100..).map(Key).find(|key| GRID.home(*key) == elsewhere).unwrap();
    play.world.call(elsewhere, "donate", "player", donor, []);
    play.world.deliver(elsewhere, home);
    play.world.tend(home);
    play.settle();
    play.world.call(first, "march", "guild", key, [Value::Int(second.0.into())]);
    play.world.deliver(first, second);
    play.settle();
    assert!(!play.held.token.frontier.contains(first));
    play.is_lagging[usize::from(home.0)] = false;
    play.world.settle();
    (0..8).for_each(|_| play.settle());

    judge(&play, &mut Counts::default(), false).unwrap();
    assert_eq!(crate::first_violation(&play).map(|it| it.what), None);
}
