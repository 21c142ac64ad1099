//! Whoever causes a zone's messages, timers and records pays for them, and is the only one to be slowed or refused.
//! The runs here take simulated time: see `Timed` in the rig.

use crate::rig::{GATEWAY, Rig, Shape, ZONE, ms};
use std::collections::BTreeMap;
use std::sync::Arc;
use zonedb_format::Message;
use zonedb_format::request::{Answer, Ask, Call, Decline, Limit, Outcome, Reply, Request};
use zonedb_model::*;
use zonedb_node::Limits;
use zonedb_script::{DRIFTMERE, Sources};

const NEXT: ShardId = ShardId(1);

const EXTRAS: &str = r#"
    export const slab = table({ id: t.key(), at: t.position(), text: t.string().default("") });
    export const parcel = table({ id: t.key(), at: t.owner(player) });
    const spend = (ctx, { ms }) => { ctx.log("ran"); throw new Error(`took ${ms} ms`); };
    const lay = (ctx) => ctx.insert(slab, { at: ctx.get(player, ctx.key).at });
    export const slow = handler({ ms: t.u32() }, spend).returned(() => {});
    export const letters = call(player, { to: t.key(), ms: t.u32() }, (ctx, { to, ms }) => {
      for (let n = 0; n < 300; n++) ctx.send(player, to, slow, { ms });
    });
    export const bombs = call(player, { ms: t.u32() }, (ctx, { ms }) => {
      for (let n = 0; n < 300; n++) ctx.setTimer(slab, lay(ctx), slow, 10, { ms });
    });
    export const age = handler({}, () => {});
    export const pets = call(player, { ms: t.u32() }, (ctx, { ms }) => {
      for (let n = 0; n < 300; n++) {
        const key = lay(ctx);
        ctx.setTimer(slab, key, slow, 10, { ms });
        ctx.setInterval(slab, key, age, 1000);
      }
    });
    export const alarmLater = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, ring, 2000, {}));
    export const ring = handler({}, (ctx) => ctx.log("rang"));
    export const greet = call(player, { to: t.key() }, (ctx, { to }) => ctx.send(player, to, ring, {}));
    export const alarm = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, ring, 20, {}));
    export const painted = handler({}, (ctx) => {
      ctx.log("painted");
      ctx.update(slab, ctx.key, { text: String(ctx.get(slab, ctx.key).text[0] === "1" ? 2 : 1).repeat(20000) });
    });
    export const paint = call(player, {}, (ctx) => {
      const key = lay(ctx);
      for (let n = 0; n < 200; n++) ctx.send(slab, key, painted, {});
    });
    export const paintLater = call(player, {}, (ctx) => {
      for (let n = 0; n < 200; n++) ctx.setTimer(slab, lay(ctx), painted, 10, {});
    });
    export const heap = call(player, {}, (ctx) => {
      for (let n = 0; n < 20; n++) ctx.update(slab, lay(ctx), { text: "x".repeat(20000) });
    });
    export const mail = call(player, { to: t.key() }, (ctx, { to }) => {
      for (let n = 0; n < 20; n++) ctx.insert(parcel, { at: { owner: to } });
    });
    export const page = request({}, () => "x".repeat(16000));
    export const browse = call(player, {}, (ctx) => ctx.ask(player, ctx.key, page, {}));
    export const read = call(player, {}, () => "x".repeat(16000));
    export const idle = call(player, {}, () => {});
    export const poke = call(player, { id: t.key() }, (ctx) => ctx.reject("nobody is there")).addressedTo("id");
    export const hop = call(player, { at: t.point() }, (ctx, { at }) => ctx.update(player, ctx.key, { at }));"#;

struct World {
    rig: Rig,
    grid: Grid,
    calls: u64,
}

/// A player, the zone that it stands in, and whether it settles its calls.
#[derive(Clone, Copy)]
struct Player {
    key: Key,
    zone: ShardId,
    settles: bool,
}

impl Player {
    fn id(self) -> Value {
        Value::Int(self.key.0 as i64)
    }
}

fn middle(zone: ShardId) -> Value {
    Value::Point(Point { x: i32::from(zone.0) * 64_000 + 32_000, y: 32_000 })
}

impl World {
    fn new(change: impl Fn(&mut Limits)) -> Self {
        let source = format!("import {{ request }} from 'zonedb';\n{DRIFTMERE}{EXTRAS}");
        let game = Arc::new(zonedb_script::compile(&Sources::single(&source), None).unwrap());
        let mut limits = Limits::default();
        change(&mut limits);
        let mut rig = Rig::within(Shape::default(), game, limits);
        (rig.players.active, rig.audited) = (false, false);
        let grid = rig.hosts[0].node.as_ref().unwrap().map().unwrap().world.grid;
        Self { rig, grid, calls: 0 }
    }

    fn join(&mut self, zone: ShardId) -> Player {
        let key = (1000 * (self.calls + 1)..).map(Key).find(|key| self.grid.home(*key) == zone).unwrap();
        let player = Player { key, zone, settles: true };
        self.must(player, "join", &[middle(zone)]);
        player
    }

    fn new_call(&mut self, player: Player, name: &str, args: &[Value]) -> Call {
        self.calls += 1;
        Call {
            id: CallId { caller: player.key, session: SessionId(1), number: self.calls },
            row: RowId::new(TableId(0), player.key),
            name: name.into(),
            args: Cells::numbered(args.iter().cloned()),
            after: None,
            arrival: None,
            settled_below: if player.settles { self.calls } else { 0 },
            born: Timestamp(1_800_000_000_000_000 + self.rig.now.0),
            searched: None,
            game_version: 1,
            claims: None,
        }
    }

    /// Makes one attempt at each call, all at once, and returns their results in order.
    fn attempt(&mut self, shard: ShardId, calls: Vec<Call>) -> Vec<Result<Outcome, Decline>> {
        let map = self.rig.hosts[0].node.as_ref().unwrap().map().unwrap();
        let (writer, count) = (map.placement_of(shard.into()).unwrap().writer.0 as usize, calls.len());
        for call in calls {
            let request = Request { ticket: call.id.number, shard, awaiting: None, ask: Ask::Call(call) };
            self.rig.hosts[writer].inbox.push((GATEWAY, Message::Request(request)));
        }
        let mut results = BTreeMap::new();
        self.rig.until("the calls are answered", ms(5000), |rig| {
            for message in rig.received.drain(..) {
                if let Message::Reply(Reply { ticket, result, .. }) = message {
                    results.insert(ticket, result);
                }
            }
            results.len() == count
        });
        let outcome =
            |answer| if let Answer::Done { outcome, .. } = answer { outcome } else { panic!("{answer:?}") };
        results.into_values().map(|result| result.map(outcome)).collect()
    }

    fn call(&mut self, player: Player, name: &str, args: &[Value]) -> Result<Outcome, Decline> {
        let call = self.new_call(player, name, args);
        self.attempt(player.zone, vec![call]).remove(0)
    }

    #[track_caller]
    fn must(&mut self, player: Player, name: &str, args: &[Value]) {
        let result = self.call(player, name, args);
        assert!(
            matches!(result, Ok(Outcome::Committed(_) | Outcome::Pending)),
            "`{name}` ended as {result:?}"
        );
    }

    fn logged(&self, line: &str) -> usize {
        logged(&self.rig, line)
    }

    fn until_logged(&mut self, line: &str, count: usize) {
        self.rig.until(line, ms(600_000), |rig| logged(rig, line) >= count);
    }
}

fn logged(rig: &Rig, line: &str) -> usize {
    rig.hosts.iter().flat_map(|host| &host.lines).filter(|logged| *logged == line).count()
}

/// Bug access-4. Runs of 20 ms are throttled, and those of 1 ms only use up the node's slices.
#[test]
fn one_callers_slow_messages_hold_up_neither_the_rows_nor_the_messages_of_others() {
    for took in [20, 1] {
        let mut world = World::new(|_| {});
        let (abuser, mut honest, market) = (world.join(ZONE), world.join(ZONE), world.join(NEXT));
        world.must(abuser, "letters", &[market.id(), Value::Int(took)]);
        world.must(honest, "greet", &[market.id()]);
        world.must(honest, "hop", &[middle(NEXT)]);
        world.until_logged("rang", 1);
        honest.zone = NEXT;
        while world.call(honest, "idle", &[]).is_err() {}
        assert!(world.logged("ran") < 150, "the honest player waited for {} runs", world.logged("ran"));
        world.until_logged("ran", 300);
        world.rig.run(ms(1000));
        assert_eq!(world.logged("ran"), 300);
    }
}

#[test]
fn one_callers_slow_timers_do_not_hold_up_those_of_others() {
    let mut world = World::new(|_| {});
    let (abuser, honest) = (world.join(ZONE), world.join(ZONE));
    world.must(abuser, "bombs", &[Value::Int(20)]);
    world.must(honest, "alarm", &[]);
    world.until_logged("rang", 1);
    assert!(world.logged("ran") < 30, "the honest timer waited for {} runs", world.logged("ran"));
    world.until_logged("ran", 300);
    world.rig.run(ms(1000));
    assert_eq!(world.logged("ran"), 300);
}

/// Bug access-503. Each row also has a repeating timer, which the row pays for.
#[test]
fn slow_timers_hold_up_no_others_when_another_payers_timer_is_due_on_their_rows() {
    let mut world = World::new(|_| {});
    let (abuser, honest) = (world.join(ZONE), world.join(ZONE));
    world.must(abuser, "pets", &[Value::Int(20)]);
    world.must(honest, "alarmLater", &[]);
    world.until_logged("rang", 1);
    assert!(world.logged("ran") < 60, "the honest timer waited for {} runs", world.logged("ran"));
    world.until_logged("ran", 300);
    world.rig.run(ms(1000));
    assert_eq!(world.logged("ran"), 300);
}

#[test]
fn a_caller_whose_messages_pile_up_in_another_zone_can_send_no_more_until_they_have_run() {
    let mut world = World::new(|limits| limits.shard.queue_bytes = 20_000);
    let (abuser, honest, market) = (world.join(ZONE), world.join(ZONE), world.join(NEXT));
    world.must(abuser, "letters", &[market.id(), Value::Int(20)]);
    world.rig.run(ms(2000));
    assert_eq!(world.call(abuser, "greet", &[market.id()]), Err(Decline::Limit(Limit::WaitingMessages)));
    world.must(abuser, "idle", &[]);
    world.must(honest, "greet", &[market.id()]);
    world.until_logged("ran", 300);
    world.must(abuser, "greet", &[market.id()]);
}

/// Bug access-5. Each call leads to 4 MB of log at least.
#[test]
fn a_callers_messages_and_timers_do_not_fill_the_log() {
    for name in ["paint", "paintLater"] {
        let mut world = World::new(|limits| limits.log_bytes = 3 << 20);
        let (abuser, honest) = (world.join(ZONE), world.join(ZONE));
        world.must(abuser, "heap", &[]);
        world.rig.run(ms(15_000));
        world.must(abuser, name, &[]);
        world.rig.run(ms(2000));
        assert!(world.logged("painted") < 40, "{} have run", world.logged("painted"));
        assert_eq!(world.call(abuser, name, &[]), Err(Decline::Limit(Limit::LogBytes)));
        world.must(honest, "alarm", &[]);
        world.must(honest, "greet", &[honest.id()]);
        world.until_logged("rang", 2);
        world.until_logged("painted", 200);
    }
}

/// Bugs access-2 and access-16: while a large move or deletion was committing, its zone refused everybody.
#[test]
fn a_transaction_that_is_larger_than_the_tail_may_be_keeps_out_only_heavy_callers() {
    let mut world = World::new(|limits| limits.uncommitted_bytes = 200_000);
    let (abuser, honest) = (world.join(ZONE), world.join(ZONE));
    let calls = [(abuser, "heap"), (honest, "idle"), (abuser, "idle")];
    let calls = calls.map(|(player, name)| world.new_call(player, name, &[])).to_vec();
    let refusals: Vec<_> = world.attempt(ZONE, calls).into_iter().map(Result::err).collect();
    assert_eq!(refusals, [None, None, Some(Decline::Overloaded)]);
}

/// Bug access-16. A row may own 20 others, and takes 30 along.
#[test]
fn row_transfers_from_another_zone_are_refused_once_their_owner_has_far_too_many() {
    let mut world =
        World::new(|limits| (limits.shard.owned_bytes, limits.shard.carried_bytes) = (20 * 512, 30 * 512));
    let (giver, accomplice, honest) = (world.join(ZONE), world.join(NEXT), world.join(NEXT));
    let mut given = 0;
    for _ in 0..100 {
        given += 20
            * usize::from(
                world.call(giver, "mail", &[accomplice.id()]) == Ok(Outcome::Committed(Value::Null)),
            );
        world.rig.run(ms(100));
    }
    assert!((120..=260).contains(&given), "{given} rows were given");
    world.must(giver, "mail", &[honest.id()]);
}

const QUOTA: usize = 256 << 10;
const UNSETTLED: Decline = Decline::Limit(Limit::UnsettledOutcomes);

fn with_small_quota() -> World {
    World::new(|limits| limits.shard.call_bytes_per_caller = QUOTA)
}

/// Bug access-7.
#[test]
fn a_caller_leaves_a_bounded_number_of_records_on_keys_that_have_no_row() {
    let mut world = with_small_quota();
    let (abuser, honest, grid) = (world.join(ZONE), world.join(ZONE), world.grid);
    let mut keys = (1 << 30..).map(Key).filter(|key| grid.home(*key) == ZONE);
    let mut poke = |world: &mut World, player, count| {
        let calls = keys.by_ref().take(count).map(|key| Call {
            row: RowId::new(TableId(0), key),
            ..world.new_call(player, "poke", &[Value::Int(key.0 as i64)])
        });
        let calls = calls.collect();
        world.attempt(ZONE, calls).iter().filter(|result| result.is_ok()).count()
    };
    let records: usize = (0..50).map(|_| poke(&mut world, abuser, 400)).sum();
    assert!((5000..8000).contains(&records), "{records} records");
    assert_eq!(poke(&mut world, honest, 10), 10);
    world.must(abuser, "idle", &[]);
    world.rig.run(ms(60_000));
    assert_eq!(poke(&mut world, abuser, 1), 1, "it is refused for ever");
}

/// Bug access-15.
#[test]
fn the_outcomes_of_exchanges_count_towards_their_callers_quota_until_they_are_settled() {
    let mut world = with_small_quota();
    let (abuser, honest) = (Player { settles: false, ..world.join(ZONE) }, world.join(ZONE));
    let kept = (0..100).filter(|_| world.call(abuser, "browse", &[]).is_ok()).count() * 16_000;
    assert!((QUOTA..QUOTA + 50_000).contains(&kept), "{kept} bytes are kept");
    (0..100).for_each(|_| world.must(honest, "browse", &[]));
    let reformed = Player { settles: true, ..abuser };
    assert_eq!(world.call(reformed, "browse", &[]), Err(UNSETTLED));
    world.must(reformed, "browse", &[]);
}

/// Bug calls-3. Every step archives what the player has left unsettled.
#[test]
fn stepping_over_a_border_does_not_renew_a_callers_quota() {
    for (settles, expected) in [(false, 2 * QUOTA..3 * QUOTA), (true, 3_200_000..3_200_001)] {
        let mut world = with_small_quota();
        let (mut player, mut read) = (Player { settles, ..world.join(ZONE) }, 0);
        for session in 0..50 {
            read += 16_000 * (0..4).filter(|_| world.call(player, "read", &[]).is_ok()).count();
            let to = if player.zone == ZONE { NEXT } else { ZONE };
            let mut hop = world.new_call(player, "hop", &[middle(to)]);
            hop.id.session = SessionId(if settles { 1 } else { 2 + session });
            assert!(world.attempt(player.zone, vec![hop])[0].is_ok());
            player.zone = to;
            world.rig.run(ms(50));
        }
        assert!(expected.contains(&read), "{read} bytes were read");
    }
}
