//! An owner that walks through a world of a thousand zones.

use crate::game::{self, Game, player};
use crate::world::{Reports, point};
use zonedb_format::request::{Answer, Ask, Call, Outcome, Request};
use zonedb_model::{CallId, Cells, Grid, Key, Seq, SessionId, ShardId, Timestamp, Value};
use zonedb_shard::{Context, Limits, Shard};

const GRID: Grid = Grid { columns: 32, rows: 32, zone_mm: 1000 };
const CARRIED_BYTES: usize = 16_000;

fn middle(zone: ShardId) -> Value {
    let corner = GRID.area(zone).min;
    point(corner.x + 500, corner.y + 500)
}

/// Returns how many bytes that adds to the log.
fn commit(shard: &mut Shard) -> usize {
    let mut bytes = 0;
    while let Some(batch) = shard.seal() {
        shard.commit(batch.last());
        bytes += batch.txns.len() + batch.system_state.len();
    }
    bytes
}

/// Each owned row has a trail of the zones that it has left. If those did not count towards their owner's size, its move
/// would outgrow the largest transaction, and it could never move again.
#[test]
fn a_move_of_an_owner_stays_bounded_however_many_zones_it_has_walked_through() {
    let (schema, wall, key) = (game::schema(), Timestamp(1 << 50), Key(1));
    let mut context =
        Context { wall, ticks_from: None, game_version: 1, schema: &schema, logic: &mut Game, shared: None };
    let start = |zone| {
        let mut shard = Shard::new(zone, GRID);
        shard.lead(Limits { carried_bytes: CARRIED_BYTES, ..Limits::default() }, 0);
        shard
    };
    let mut numbers = 1..;
    let mut call = |shard: &mut Shard, context: &mut Context, name: &str, args: &[Value]| {
        let number = numbers.next().unwrap();
        let call = Call {
            id: CallId { caller: key, session: SessionId(1), number },
            row: player(key.0),
            name: name.into(),
            args: Cells::numbered(args.iter().cloned()),
            after: None,
            arrival: None,
            settled_below: number,
            born: wall,
            searched: None,
            game_version: 1,
            claims: None,
        };
        let request = Request { ticket: 0, shard: shard.id(), awaiting: None, ask: Ask::Call(call) };
        let result = shard.request(context, &request).result;
        assert!(matches!(result, Ok(Answer::Done { outcome: Outcome::Committed(_), .. })), "{result:?}");
        commit(shard)
    };
    let home = GRID.home(key);
    let mut here = start(home);
    call(&mut here, &mut context, "join", &[middle(home)]);
    call(&mut here, &mut context, "hoard", &[Value::Row(player(key.0)), Value::Int(30), Value::Int(1)]);
    for zone in GRID.shards().filter(|zone| *zone != home) {
        let mut bytes = call(&mut here, &mut context, "move", &[middle(zone)]);
        while here.next_deadline(wall).is_some_and(|due| due <= wall) {
            here.tick(&mut context, &Reports::default());
            commit(&mut here);
        }
        let envelopes = here.envelopes(zone, Seq(0));
        bytes = envelopes.map(|envelope| envelope.bytes()).fold(bytes, usize::max);
        // A move logs each row three times.
        assert!(bytes <= 3 * CARRIED_BYTES, "a move outgrew its bound, with {bytes} bytes, at zone {zone}");
        let mut next = start(zone);
        here.envelopes(zone, Seq(0))
            .for_each(|envelope| _ = next.receive(&mut context, here.stamp_before(envelope), envelope, 1));
        commit(&mut next);
        here = next;
    }
    assert_eq!(here.image().rows().count(), 31);
}
