//! Histories that random runs seldom make.

use crate::judge::{Counts, judge};
use crate::play::Play;
use crate::queries::{Keys, Order, Scope, Select};
use crate::world::GRID;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use zonedb_model::planted::{self, Bug};
use zonedb_model::{Key, Point, ShardId, Stamp, Value};
use zonedb_protocol::Op;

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
export const disband = call(guild, {}, (ctx) => {
  ctx.emit(decree, { at: { owner: ctx.key }, secret: 0 });
  ctx.delete(guild, ctx.key);
});
export const enlist = call(player, { guild: t.key().optional() }, (ctx, { guild }) => {
  if (ctx.get(player, ctx.key)) ctx.update(player, ctx.key, { guild });
  else ctx.insert(player, { id: ctx.key, at: { x: 5, y: 0 }, secret: 0, guild, friends: [] });
});
export const befriend = call(player, { pal: t.key(), zone: t.u8() }, (ctx, { pal, zone }) => {
  const at = { x: zone * 512 + 256, y: 0 };
  if (ctx.get(player, ctx.key)) ctx.update(player, ctx.key, { at, pal });
  else ctx.insert(player, { id: ctx.key, at, secret: 0, pal, friends: [] });
});
export const craft = call(player, {}, (ctx) => {
  ctx.insert(thing, { at: { owner: ctx.key }, secret: 0 });
});
export const ownGuild = query({}, (q) => q.from(line, decree).ownedBy(guild, q.caller));
";

const GUILD: Key = Key(1);
/// The member's zone, which the client always watches.
const ELSEWHERE: ShardId = ShardId(0);
const HOME: ShardId = ShardId(1);
const FIRST: ShardId = ShardId(2);
const SECOND: ShardId = ShardId(3);

fn key_at_home_in(zone: ShardId) -> Key {
    (100..).map(Key).find(|key| GRID.home(*key) == zone).unwrap()
}

fn the_guild() -> Keys {
    Keys(vec![GUILD.0], &[])
}

fn the_members_guild() -> Keys {
    Keys(vec![key_at_home_in(ELSEWHERE).0], &[("player", "guild")])
}

impl Play {
    /// The guild is in the zone `FIRST`. The client watches the lines and decrees of `guild`, and the players as far as `east_mm`.
    fn scene(guild: Keys, east_mm: i32) -> Self {
        assert_eq!(GRID.home(GUILD), HOME);
        let select = |tables, scope| Select {
            tables,
            scope,
            secret_below: None,
            order: None,
            count: 0,
            hides_place: false,
            conditions: Vec::new(),
        };
        let query = vec![
            select(vec!["player"], Scope::Rect(Point { x: 0, y: 0 }, Point { x: east_mm, y: 1000 })),
            select(vec!["line", "decree"], Scope::OwnedBy("guild", guild)),
        ];
        let mut play = Play::empty(SmallRng::seed_from_u64(0), vec![query], CALLS_OF_A_GUILD);
        play.use_a_plain_gateway();
        play.march(HOME, FIRST);
        play.world.settle();
        play.connect();
        play.subscribe();
        play.settle();
        play
    }

    /// The call is stamped later than every transaction so far, however the writers' clocks differ.
    fn call<const N: usize>(&mut self, zone: ShardId, name: &str, table: &str, key: Key, args: [Value; N]) {
        self.settle();
        self.world.call(zone, name, table, key, args);
    }

    fn march(&mut self, from: ShardId, to: ShardId) {
        self.call(from, "march", "guild", GUILD, [Value::Int(to.0.into())]);
        self.world.deliver(from, to);
    }

    fn donate(&mut self, zone: ShardId) {
        self.call(zone, "donate", "player", key_at_home_in(zone), []);
    }

    fn enlist(&mut self, guild: Option<Key>) {
        let guild = guild.map_or(Value::Null, |key| Value::Int(key.0 as i64));
        self.call(ELSEWHERE, "enlist", "player", key_at_home_in(ELSEWHERE), [guild]);
    }

    /// The client comes back with a floor at a zone's head, as if it had seen that zone since its token.
    fn return_with_floor_of(&mut self, zone: ShardId) {
        let head = self.world.heads().get(zone).unwrap();
        self.held.seen.raise(zone, head);
        self.connect();
    }

    /// Lets the client catch up, and returns the zones of the guild's inserts and events that it was sent, in order.
    fn finish(&mut self) -> Vec<ShardId> {
        self.is_lagging.fill(false);
        (0..8).for_each(|_| self.settle());
        self.world.settle();
        (0..8).for_each(|_| self.settle());
        let player = self.world.schema.table_named("player").unwrap().id;
        let sections = self.frames.iter().flat_map(|it| &it.frame.sections);
        let zone = |op| match op {
            Op::Insert { at, id, .. } | Op::Event { at, id, .. } if id.table() != player => Some(at.shard),
            _ => None,
        };
        sections.flat_map(|it| it.ops.iter()).map(Result::unwrap).filter_map(zone).collect()
    }

    #[track_caller]
    fn assert_it_hears_from(&mut self, zones: &[ShardId]) {
        let heard = self.finish();
        judge(self, &mut Counts::default(), true).unwrap();
        assert_eq!(crate::first_violation(self).map(|it| it.what), None);
        assert_eq!(heard, zones);
    }
}

/// The member leaves, and its guild then makes a decree. The guild's zone stamps that above all the times that it has
/// closed, as it would if a majority had echoed them. If it `restarts` first, with a slow clock, it knows only its log.
/// Returns whether the oracle and the checker each reject a frame.
fn judges_reject_a_decree(bug: Option<Bug>, restarts: bool) -> [bool; 2] {
    planted::plant(bug);
    let (mut play, zone) = (Play::scene(the_members_guild(), 1000), usize::from(FIRST.0));
    play.enlist(Some(GUILD));
    play.finish();
    play.enlist(None);
    play.finish();
    let clock = if restarts { 0 } else { play.world.closings[zone].0 + 1 };
    play.world.shards[zone].set_clock(Stamp(clock));
    play.call(FIRST, "march", "guild", GUILD, [Value::Int(FIRST.0.into())]);
    play.finish();
    planted::plant(None);
    let verdict = judge(&play, &mut Counts::default(), false);
    [verdict.is_err_and(|why| why.starts_with("frame")), crate::first_violation(&play).is_some()]
}

#[test]
fn both_judges_find_that_an_echoed_watermark_does_not_survive_a_restart() {
    assert_eq!(judges_reject_a_decree(Some(Bug::CloseTimeWithoutLogging), false), [false; 2]);
    assert_eq!(judges_reject_a_decree(Some(Bug::CloseTimeWithoutLogging), true), [true; 2]);
    assert_eq!(judges_reject_a_decree(None, true), [false; 2]);
}

#[test]
fn an_owners_event_is_not_sent_again_when_a_late_gift_leads_back_to_its_zone() {
    let mut play = Play::scene(the_guild(), 600_000);
    // The home passes a gift on to the first zone. The gateway hears of that only after the guild has left there.
    play.is_lagging[usize::from(HOME.0)] = true;
    play.donate(ELSEWHERE);
    play.world.deliver(ELSEWHERE, HOME);
    play.world.tend(HOME);
    play.march(FIRST, SECOND);
    play.settle();
    assert!(!play.held.token.frontier.contains(SECOND), "the stream went on without the home");
    play.assert_it_hears_from(&[ELSEWHERE, FIRST]);
}

#[test]
fn an_owners_events_come_from_below_a_floor_as_it_departs_and_as_it_is_deleted() {
    let mut play = Play::scene(the_guild(), 1000);
    play.leave();
    play.march(FIRST, SECOND);
    play.march(SECOND, FIRST);
    play.march(FIRST, SECOND);
    play.call(SECOND, "disband", "guild", GUILD, []);
    play.return_with_floor_of(SECOND);
    play.assert_it_hears_from(&[FIRST, SECOND, FIRST, SECOND]);
}

#[test]
fn a_newly_named_owners_rows_and_events_come_from_below_a_floor() {
    let mut play = Play::scene(the_members_guild(), 1000);
    play.leave();
    play.enlist(Some(GUILD));
    play.donate(FIRST);
    play.march(FIRST, FIRST);
    play.return_with_floor_of(FIRST);
    play.assert_it_hears_from(&[FIRST, FIRST]);
}

#[test]
fn naming_an_absent_owner_reaches_its_home_and_not_the_zone_that_deleted_it() {
    let mut play = Play::scene(the_members_guild(), 1000);
    play.leave();
    play.call(FIRST, "disband", "guild", GUILD, []);
    play.enlist(Some(GUILD));
    play.settle();
    play.world.settle();
    play.march(HOME, HOME);
    play.donate(FIRST);
    play.world.settle();
    let away = play.held.clone();
    play.connect();
    play.finish();
    // A frame that ends while the owner is absent keeps the zone that says so. The next one then has the gift's departure.
    let is_read = play.frames.iter().any(|it| it.before.token.frontier.contains(FIRST));
    play.assert_it_hears_from(&[HOME, if is_read { FIRST } else { HOME }]);

    // With the mirrors at hand and the zones closed, the same absence takes one frame.
    play.leave();
    (play.held, play.frames) = (away, Vec::new());
    play.connect();
    play.assert_it_hears_from(&[HOME, HOME]);
}

/// Bug streams-2.
#[test]
fn a_gift_to_a_deleted_owner_is_an_insert_though_the_homes_mirror_begins_after_it() {
    let mut play = Play::scene(the_guild(), 10_000);
    play.is_lagging[usize::from(FIRST.0)] = true;
    play.call(FIRST, "disband", "guild", GUILD, []);
    play.donate(HOME);
    // The member's zone comes to need a later position of the home, and has a change for the client.
    play.call(HOME, "march", "guild", key_at_home_in(HOME), [Value::Int(ELSEWHERE.0.into())]);
    play.world.deliver(HOME, ELSEWHERE);
    play.enlist(None);
    play.settle();
    let stranger = (1000..).map(Key).find(|key| GRID.home(*key) == HOME).unwrap();
    play.let_a_stranger_watch(stranger, "ownGuild");
    play.settle();
    play.assert_it_hears_from(&[FIRST, HOME]);
}

/// Bugs record-1 and record-7.
#[test]
fn a_stream_stalls_while_either_zone_lags_and_its_guilds_events_go_by_the_column_as_it_was_then() {
    for late in [ELSEWHERE, FIRST] {
        let mut play = Play::scene(the_members_guild(), 10_000);
        play.enlist(Some(GUILD));
        play.settle();
        play.is_lagging[usize::from(late.0)] = true;
        play.march(FIRST, FIRST);
        play.enlist(None);
        (0..6).for_each(|_| play.march(FIRST, FIRST));
        assert_eq!(play.stalls, [[late]]);
        play.assert_it_hears_from(&[FIRST]);
        assert_eq!(play.stalls, [vec![late], vec![]]);
    }
}

/// Bug queries-2641. A player that is its own pal names another, and crosses a border with its things in that transaction.
#[test]
fn the_zone_for_which_a_former_owners_rows_depart_gives_just_the_changes_of_the_new_owners() {
    for pals_zone in [FIRST, SECOND] {
        let [walker, pal] = [ELSEWHERE, pals_zone].map(key_at_home_in);
        let scope = Scope::OwnedBy("player", Keys(vec![walker.0], &[("player", "pal")]));
        let select = Select {
            tables: vec!["thing"],
            scope,
            secret_below: None,
            order: None,
            count: 0,
            hides_place: false,
            conditions: Vec::new(),
        };
        let mut play = Play::empty(SmallRng::seed_from_u64(0), vec![vec![select]], CALLS_OF_A_GUILD);
        let befriend = |pal: Key, zone: ShardId| [Value::Int(pal.0 as i64), Value::Int(zone.0.into())];
        play.use_a_plain_gateway();
        play.call(pals_zone, "befriend", "player", pal, befriend(pal, pals_zone));
        play.call(ELSEWHERE, "befriend", "player", walker, befriend(walker, ELSEWHERE));
        play.call(ELSEWHERE, "craft", "player", walker, []);
        play.connect();
        play.subscribe();
        play.settle();
        play.leave();
        play.call(ELSEWHERE, "befriend", "player", walker, befriend(pal, FIRST));
        play.world.settle();
        play.call(FIRST, "craft", "player", walker, []);
        play.call(pals_zone, "craft", "player", pal, []);
        play.return_with_floor_of(FIRST);
        play.assert_it_hears_from(&[pals_zone]);
    }
}

const CALLS_OF_A_RELIC: &str = "
export const relic = table({ id: t.key(), at: t.owner(player, guild), ...marks });
export const dedicate = call(player, {}, (ctx) => {
  const [found] = ctx.ownedBy(relic, { owner: 1, table: player });
  if (found) ctx.update(relic, found.id, { at: { owner: 1, table: guild } });
  else ctx.insert(relic, { at: { owner: 1, table: player }, secret: 0 });
});
";

#[test]
fn a_row_passes_from_one_result_to_the_other_between_owners_of_two_tables_that_have_one_key() {
    let owned_by = |table| {
        let scope = Scope::OwnedBy(table, the_guild());
        vec![Select {
            tables: vec!["relic"],
            scope,
            secret_below: None,
            order: None,
            count: 0,
            hides_place: false,
            conditions: Vec::new(),
        }]
    };
    let (queries, calls) =
        (vec![owned_by("player"), owned_by("guild")], [CALLS_OF_A_GUILD, CALLS_OF_A_RELIC].concat());
    let mut play = Play::empty(SmallRng::seed_from_u64(0), queries, &calls);
    play.use_a_plain_gateway();
    play.march(HOME, FIRST);
    play.call(HOME, "befriend", "player", GUILD, [2, SECOND.0.into()].map(Value::Int));
    play.world.settle();
    play.connect();
    for query in 0..2 {
        play.clients[0].repertoire = query..query + 1;
        play.subscribe();
    }
    (0..2).for_each(|_| play.call(SECOND, "dedicate", "player", GUILD, []));
    // Its way leads through the home, which neither query reads, so the guild's result gets it on arrival.
    play.assert_it_hears_from(&[SECOND, FIRST]);
}

/// Bug x-silent-row-leaves. One transaction raises a row into a limit, and changes only a hidden column of the row that it
/// pushes out.
#[test]
fn a_limit_removes_a_row_whose_silent_update_is_in_the_transaction_that_pushes_it_out() {
    let calls = "
export const stock = call(player, {}, (ctx) => {
  for (const score of [0, 1, 2]) ctx.insert(thing, { at: { x: 250 + score, y: 50 }, score, secret: 0 });
});
export const rise = call(player, {}, (ctx) => {
  ctx.insert(thing, { at: { x: 250, y: 50 }, score: 3, secret: 0 });
});
export const overtake = call(player, {}, (ctx) => {
  for (const { id, score } of [...ctx.all(thing)]) {
    if (score === 0) ctx.update(thing, id, { score: 4 });
    if (score === 2) ctx.update(thing, id, { secret: 1 });
  }
});";
    let select = Select {
        tables: vec!["thing"],
        scope: Scope::Rect(Point { x: 0, y: 0 }, Point { x: 500_000, y: 100_000 }),
        secret_below: None,
        order: Some(Order::Column { name: "score", descends: true }),
        count: 2,
        hides_place: false,
        conditions: Vec::new(),
    };
    let mut play = Play::empty(SmallRng::seed_from_u64(0), vec![vec![select]], calls);
    play.use_a_plain_gateway();
    let caller = key_at_home_in(ELSEWHERE);
    play.call(ELSEWHERE, "stock", "player", caller, []);
    play.connect();
    play.subscribe();
    play.finish();
    // Both are in one frame. The first makes the stream cache the ranks around its edge, by which it judges the second.
    for name in ["rise", "overtake"] {
        play.world.call(ELSEWHERE, name, "player", caller, []);
    }
    play.finish();
    judge(&play, &mut Counts::default(), true).unwrap();
    assert_eq!(crate::first_violation(&play).map(|it| it.what), None);
    let ops = play.frames.iter().flat_map(|it| &it.frame.sections).flat_map(|it| it.ops.iter());
    assert_eq!(ops.filter(|op| matches!(op, Ok(Op::Remove { .. }))).count(), 1);
}
