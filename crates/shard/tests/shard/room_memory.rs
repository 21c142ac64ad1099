//! A room that has been deleted leaves nothing behind in its writer or in a follower.

use crate::allocator::HELD;
use crate::rooms::{GAME, compile};
use crate::world::Reports;
use std::time::Duration;
use zonedb_format::request::{Answer, Ask, Call, Outcome, Request};
use zonedb_model::{CallId, Cells, Grid, Key, Point, RowId, SessionId, ShardId, TableId, Timestamp, Value};
use zonedb_shard::{Context, Limits, Shard};

struct Zone<'a> {
    writer: Shard,
    follower: Shard,
    context: Context<'a>,
    calls: u64,
}

impl Zone<'_> {
    /// Makes one hero's call, and lets all that follows from it happen.
    fn call(&mut self, name: &str, args: impl IntoIterator<Item = Value>) {
        let Self { writer, follower, context, calls } = self;
        (*calls, context.wall) = (*calls + 1, context.wall + Duration::from_millis(5));
        let call = Call {
            id: CallId { caller: Key(1), session: SessionId(1), number: *calls },
            row: RowId::new(TableId(0), Key(1)),
            name: name.into(),
            args: Cells::numbered(args),
            after: None,
            arrival: None,
            settled_below: *calls,
            born: context.wall,
            searched: None,
            game_version: 1,
            claims: None,
        };
        let request = Request { ticket: 0, shard: ShardId(0), awaiting: None, ask: Ask::Call(call) };
        let result = writer.request(context, &request).result;
        assert!(matches!(result, Ok(Answer::Done { outcome: Outcome::Committed(_) | Outcome::Pending, .. })));
        while writer.next_deadline(context.wall).is_some_and(|due| due <= context.wall) {
            writer.tick(context, &Reports::default());
        }
        while let Some(batch) = writer.seal() {
            follower.apply(&batch).unwrap();
            writer.commit(batch.last());
        }
        drop((writer.take_bill(), writer.take_ended_exchanges()));
    }

    /// Opens and enters these dungeons, and then closes them all.
    fn play(&mut self, keys: std::ops::Range<i64>) {
        keys.clone().for_each(|key| self.call("enter", [key, 2].map(Value::Int)));
        keys.for_each(|key| self.call("close", [Value::Int(key)]));
    }
}

#[test]
fn creating_and_deleting_a_hundred_thousand_rooms_leaves_memory_where_it_began() {
    let (game, grid) = (compile(GAME, None), Grid { columns: 1, rows: 1, zone_mm: 1000 });
    let mut logic = zonedb_script::load(&game).unwrap();
    let (wall, schema, logic) = (Timestamp(1 << 50), &game.schema, &mut *logic);
    let context = Context { wall, ticks_from: None, game_version: 1, schema, logic, shared: None };
    let [writer, follower] = [(); 2].map(|()| Shard::new(ShardId(0), grid));
    let mut zone = Zone { writer, follower, context, calls: 0 };
    zone.writer.lead(Limits::default(), 0);
    zone.call("join", [Value::Point(Point::default())]);
    zone.play(0..10);
    let (before, stored) = (HELD.get(), zone.follower.image().encode().len());
    zone.play(10..100_010);
    let grown = HELD.get() - before;
    assert_eq!(zone.follower.image().into_rows().count(), 2);
    assert!(zone.follower.image().encode().len() < stored + 100);
    assert!(grown < 100_000, "each room has left a byte or more: {grown} in all");
}
