//! Requests that chase a row which leaves each zone as soon as it has arrived (calls-1001 and calls-1240).

use crate::rig::{GATEWAY, ms};
use crate::slow_scripts::World;
use zonedb_format::Message;
use zonedb_format::log::Receipt;
use zonedb_format::request::{Answer, Ask, Awaited, Chase, Decline, Outcome, Request};
use zonedb_model::*;

const A: ShardId = ShardId(0);
const B: ShardId = ShardId(1);

/// A runner goes to and fro between the first two zones. It stands apart from all other players.
const HEAD: &str = r#"
    import { everyRow, everyZone } from "zonedb";
    const stride = (ctx, { id, at }) => { ctx.log("strode"); ctx.update(player, id, { at: { x: 128 - at.x, y: 1 } }); };
    const strideOwn = (ctx) => stride(ctx, ctx.get(player, ctx.key));
    const isRunner = ({ at }) => at.y === 1 && (at.x === 32 || at.x === 96);
    export const hop = call(player, {}, strideOwn), touch = call(player, {}, (ctx) => ctx.log("touched"));"#;
const RUNNERS: [&str; 6] = [
    "export const dash = handler({}, strideOwn);
    export const start = call(player, {}, (ctx) => ctx.setInterval(player, ctx.key, dash, 16, {}));",
    "const more = (ctx) => ctx.setTimer(player, ctx.key, dash, 1, {});
    export const dash = handler({}, (ctx) => { strideOwn(ctx); more(ctx); }), start = call(player, {}, more);",
    "const more = (ctx) => ctx.send(player, ctx.key, dash, {});
    export const dash = handler({}, (ctx) => { strideOwn(ctx); more(ctx); }), start = call(player, {}, more);",
    "const more = (ctx) => ctx.send(player, ctx.key, dash, {});
    export const dash = handler({}, (ctx) => { strideOwn(ctx); more(ctx); }).ordered(), start = call(player, {}, more);",
    "export const dash = everyRow(player, 1, (ctx, row) => { if (isRunner(row)) stride(ctx, row); });
    export const start = call(player, {}, strideOwn);",
    "export const dash = everyZone(1, (ctx) => { for (const row of ctx.all(player)) if (isRunner(row)) stride(ctx, row); });
    export const start = call(player, {}, strideOwn);",
];

struct Race {
    world: World,
    runner: Key,
}

impl Race {
    fn new(source: &str) -> Self {
        let mut world = World::new(3, &format!("{HEAD}{source}"));
        world.rig.hosts.iter_mut().for_each(|host| host.sync_time = ms(20));
        let runner = world.keys(A).next().unwrap();
        Self { world, runner }
    }

    fn call(&mut self, name: &str) -> Request {
        self.world.request_by(self.runner, A, name, &[])
    }

    fn send(&mut self, request: &Request) {
        let writer = self.world.writer(request.shard);
        self.world.rig.hosts[writer].inbox.push((GATEWAY, Message::Request(request.clone())));
    }

    /// The replies that come in so many milliseconds.
    fn replies(&mut self, millis: u64) -> Vec<Result<Answer, Decline>> {
        self.world.rig.run(ms(millis));
        let reply = |message| if let Message::Reply(reply) = message { Some(reply.result) } else { None };
        self.world.rig.received.drain(..).filter_map(reply).collect()
    }

    /// Follows the row without pausing, for as long as a gateway would.
    fn chase(&mut self, mut request: Request) -> Option<Answer> {
        self.send(&request);
        for _ in 0..1500 {
            match self.replies(1).pop() {
                None => continue,
                Some(Ok(answer)) => return Some(answer),
                Some(Err(Decline::Elsewhere { shard, awaiting })) => {
                    request.shard = shard;
                    request.awaiting = awaiting.map(|receipt| Awaited { receipt, chase: Chase::Begun });
                }
                Some(Err(_)) => {}
            }
            self.send(&request);
        }
        None
    }

    fn logged(&self, text: &str) -> usize {
        self.world.rig.hosts.iter().flat_map(|host| &host.lines).filter(|line| *line == text).count()
    }

    fn is_running(&mut self) -> bool {
        let before = self.logged("strode");
        self.replies(200);
        self.logged("strode") >= before + 3
    }

    /// A call that waits at the second zone for an envelope that never comes.
    fn vain_call(&mut self, caller: Key) -> Request {
        let awaiting = Some(Awaited { receipt: Receipt { from: A, seq: Seq(1 << 40) }, chase: Chase::Begun });
        Request { awaiting, shard: B, ..self.world.request_by(caller, A, "touch", &[]) }
    }

    /// Players whose home is the first zone, and who have never left it.
    fn strangers(&self, count: usize) -> Vec<Key> {
        self.world.keys(A).take(count).collect()
    }
}

#[test]
fn calls_and_lookups_catch_a_row_that_moves_on_at_once() {
    for source in RUNNERS {
        let mut race = Race::new(source);
        let start = race.call("start");
        race.chase(start).unwrap();
        assert!(race.is_running(), "{source}");

        let touch = race.call("touch");
        let first = race.chase(touch.clone());
        assert!(
            matches!(first, Some(Answer::Done { outcome: Outcome::Committed(_), .. })),
            "{first:?}: {source}"
        );
        assert_eq!(race.chase(touch.clone()), first, "{source}");
        assert_eq!(race.logged("touched"), 1, "{source}");

        let ask = Ask::Locate(RowId::new(TableId(0), race.runner));
        let found = race.chase(Request { ask, ..touch });
        assert!(
            matches!(found, Some(Answer::Done { outcome: Outcome::Committed(Value::Bool(true)), .. })),
            "{source}"
        );
        assert!(race.is_running(), "{source}");
    }
}

/// Bug calls-1980.
#[test]
fn chasing_calls_whose_messages_move_their_row_do_not_hold_off_its_timer() {
    let mut race = Race::new(
        r#"export const dash = handler({}, strideOwn), bell = handler({}, (ctx) => ctx.log("rang"));
        export const start = call(player, {}, (ctx) => ctx.setTimer(player, ctx.key, bell, 300, {}));
        export const burst = call(player, {}, (ctx) => { for (let n = 0; n < 10; n++) ctx.send(player, ctx.key, dash, {}); });"#,
    );
    let start = race.call("start");
    race.chase(start).unwrap();
    // The timer comes due within 20 crossings. It may wait for the messages of one call, but not for those of later ones.
    while race.logged("strode") < 40 {
        let burst = race.call("burst");
        race.chase(burst).unwrap();
    }
    assert_eq!(race.logged("rang"), 1);
}

/// Bug calls-1981.
#[test]
fn a_row_that_moves_by_messages_to_itself_fires_its_timers() {
    let mut race = Race::new(&format!(
        r#"{} export const bell = handler({{}}, (ctx) => ctx.log("rang"));
        export const fuse = call(player, {{}}, (ctx) => ctx.setTimer(player, ctx.key, bell, 300, {{}}));"#,
        RUNNERS[2]
    ));
    for name in ["fuse", "start"] {
        let call = race.call(name);
        race.chase(call).unwrap();
    }
    race.replies(2000);
    assert!(race.is_running());
    assert_eq!(race.logged("rang"), 1, "calls-1981: the timer has not fired");
}

/// Bug calls-1240.
#[test]
fn a_call_that_crosses_a_border_catches_a_row_that_a_tick_moves_on_at_once() {
    let mut race = Race::new(RUNNERS[5]);
    let (start, hop) = (race.call("start"), race.call("hop"));
    race.chase(start).unwrap();
    race.replies(200);
    assert!(race.chase(hop).is_some(), "calls-1240: the call never ran");
}

#[test]
fn waiting_is_bounded_in_time_for_each_caller_and_in_all() {
    let mut race = Race::new("");
    let callers = race.strangers(9);
    for (index, caller) in callers.into_iter().enumerate() {
        for _ in 0..40 {
            let request = race.vain_call(caller);
            race.send(&request);
        }
        assert_eq!(race.replies(10), vec![Err(Decline::NotArrived); if index < 8 { 8 } else { 40 }]);
    }
    assert_eq!(race.replies(150), []);
    assert_eq!(race.replies(100), vec![Err(Decline::NotArrived); 256]);
}

#[test]
fn a_writer_that_hands_over_declines_what_waits() {
    let mut race = Race::new("");
    let (request, writer) = (race.vain_call(race.runner), race.world.writer(B));
    race.send(&request);
    assert_eq!(race.replies(5), []);
    let rig = &mut race.world.rig;
    rig.hosts[writer].node.as_mut().unwrap().begin_shutdown(rig.now);
    assert_eq!(race.replies(1000), [Err(Decline::NotWriter(None))]);
}
