//! Driftmere's rules, with its messages delivered by hand.

use crate::{World, assert_says};
use std::time::Duration;
use zonedb_model::logic::Entry;
use zonedb_model::{Cells, ColumnId, Key, Place, Point, RowId, TableId, Value};

const HP: ColumnId = ColumnId(1);
const GOLD: ColumnId = ColumnId(2);

fn player(key: u64) -> RowId {
    RowId::new(TableId(0), Key(key))
}

fn at(metres: i32) -> Value {
    Value::Point(Point { x: metres * 1000, y: 0 })
}

/// Player 1, who makes every call, at 0.
fn world() -> World {
    let mut world = World::of(&zonedb_script::driftmere());
    world.call("join", [at(0)]).unwrap();
    world
}

impl World {
    fn add_player(&mut self, key: u64, metres: i32, hp: i64) {
        self.zone.rows.insert(player(key), Cells::numbered([at(metres), Value::Int(hp), Value::Int(0)]));
    }

    fn int(&self, row: RowId, column: ColumnId) -> i64 {
        self.zone.rows[&row].get(column).unwrap().as_int().unwrap()
    }

    /// Delivers the last message, or returns it to player 1. Whether it took effect.
    fn deliver(&mut self) -> bool {
        let (to, handler, args) = self.zone.sent.pop().unwrap();
        let delivered = self.run(to, Entry::Handler(&handler), &args).is_ok();
        if !delivered {
            self.run(player(1), Entry::Returned(&handler, "no"), &args).unwrap();
        }
        delivered
    }
}

#[test]
fn gold_is_conserved() {
    let mut world = world();
    let give = |world: &mut World, to, amount| world.call("give", [Value::Int(to), Value::Int(amount)]);
    give(&mut world, 2, 10).unwrap();
    assert_eq!(world.int(player(1), GOLD), 990);
    assert!(!world.deliver(), "player 2 does not exist yet");
    assert_eq!(world.int(player(1), GOLD), 1000);

    give(&mut world, 2, 10).unwrap();
    world.add_player(2, 5, 1);
    assert!(world.deliver());
    give(&mut world, 2, 1).unwrap();
    assert_says(give(&mut world, 2, 990), &["not enough gold"]);
    assert_says(give(&mut world, 1, 1), &["that is you"]);
    assert_eq!((world.int(player(1), GOLD), world.int(player(2), GOLD)), (989, 11));
    assert!(world.zone.sent.is_empty());
}

#[test]
fn a_refund_fits_a_purse_that_others_have_filled_meanwhile() {
    let (mut world, most) = (world(), i64::from(u32::MAX));
    let purse = |gold| Cells::numbered([at(0), Value::Int(100), Value::Int(gold)]);
    world.zone.rows.insert(player(1), purse(most));
    world.call("give", [Value::Int(2), Value::Int(most)]).unwrap();
    world.zone.rows.insert(player(1), purse(1));
    assert!(!world.deliver());
    assert_eq!(world.int(player(1), GOLD), most + 1);
}

#[test]
fn a_blow_lands_within_range_here_or_elsewhere() {
    let mut world = world();
    let attack = |world: &mut World, range| {
        world.call("attack", [Value::Text("player".into()), Value::Int(2), Value::Float(range)])
    };
    attack(&mut world, 30.0).unwrap();
    world.add_player(2, 30, 2);
    assert!(world.deliver());
    assert_eq!(world.int(player(2), HP), 1);
    assert_says(attack(&mut world, 29.999), &["out of range"]);
    attack(&mut world, 30.0).unwrap();
    assert_eq!(world.int(player(2), HP), 100);
}

#[test]
fn an_item_is_taken_once_and_dropped_where_its_owner_stands() {
    let (mut world, item) = (world(), RowId::new(TableId(3), Key(9)));
    for _ in 0..2 {
        world.call("pick_up", [Value::Int(9), Value::Float(30.0)]).unwrap();
    }
    world.zone.rows.insert(item, Cells::numbered([at(3), Value::Bytes(vec![])]));
    assert_says(world.call("drop", [Value::Int(9)]), &["not carrying"]);
    assert_eq!((world.deliver(), world.deliver()), (true, false));
    assert_eq!(world.zone.rows[&item].place(), Place::With(player(1)));

    world.call("move", [at(7)]).unwrap();
    world.call("drop", [Value::Int(9)]).unwrap();
    assert_eq!(world.zone.rows[&item].get(ColumnId::PLACE), Some(at(7)));
}

#[test]
fn a_chat_line_fades() {
    let mut world = world();
    world.call("say", [Value::Bytes(b"hi".into()), Value::Float(2.5)]).unwrap();
    let ((line, handler), delay) = world.zone.timers.pop_first().unwrap();
    assert_eq!((world.zone.rows.len(), delay), (2, Duration::from_millis(2500)));
    world.run(line, Entry::Handler(&handler), &Cells::default()).unwrap();
    assert_eq!(world.zone.rows.len(), 1);
}

#[test]
fn one_player_cannot_fill_a_place_with_chat() {
    let mut world = world();
    let line = |bytes, ttl| [Value::Bytes(vec![0; bytes]), Value::Float(ttl)];
    assert_says(world.call("say", line(1, 1e9)), &["at most 60 seconds"]);
    // Another player's line, which does not count against this one.
    let others = Cells::numbered([at(0), Value::Int(2), Value::Bytes(vec![0; 63_000])]);
    world.zone.rows.insert(RowId::new(TableId(4), Key(77)), others);
    let mut said = |bytes| (0..1100).take_while(|_| world.call("say", line(bytes, 60.0)).is_ok()).count();
    assert_eq!([said(63_000), said(1500), said(0)], [0, 2, 17]);
    assert_says(world.call("say", line(0, 1.0)), &["have faded"]);
}

/// The bytes of chat in a zone after so many players in turn have said all that they may.
fn chat_of(players: u64) -> usize {
    let (mut world, mut bytes) = (world(), 0);
    for other in 0..players {
        for size in [63_000, 4000] {
            while world.call("say", [Value::Bytes(vec![0; size]), Value::Float(60.0)]).is_ok() {
                bytes += size;
            }
        }
        // Player 1 makes every call, so its lines become another player's.
        for (_, line) in world.zone.rows.iter_mut().filter(|(id, _)| id.table() == TableId(4)) {
            let payload = line.get(ColumnId(2)).unwrap();
            *line = Cells::numbered([at(0), Value::Int(2 + other as i64), payload]);
        }
    }
    world.call("say", [Value::Bytes(vec![0; 200]), Value::Float(10.0)]).unwrap();
    bytes
}

/// Bug access-500. A guest's snapshot may take 16 MiB, and a view often overlaps nine zones.
#[test]
fn a_few_players_cannot_fill_a_place_with_chat_or_silence_others() {
    assert!(9 * chat_of(20) < 16 << 20);
}

/// Bug access-500. A view of a corner overlaps four zones.
#[test]
fn hundreds_of_players_cannot_fill_a_place_with_chat() {
    assert!(4 * chat_of(700) < 16 << 20, "too much chat");
}

/// The rest of bug access-500, which is open.
#[test]
#[should_panic(expected = "too much chat")]
fn over_a_thousand_players_cannot_fill_a_place_with_chat() {
    assert!(4 * chat_of(1100) < 16 << 20, "too much chat");
}

const GUEST: Key = Key(3 << 50);

fn world_of(caller: Key) -> World {
    let mut world = World::of(&zonedb_script::driftmere());
    world.zone.caller = Some(caller);
    world.call("join", [at(0)]).unwrap();
    world
}

/// The bytes that one caller can make everybody nearby download in a second, in 100 calls with each of some sizes and lifetimes.
fn bytes_said_in_a_second(caller: Key) -> usize {
    let (mut world, mut said) = (world_of(caller), 0);
    for (size, ttl) in [(60_000, 0.0), (4000, 0.0), (60_000, 1.0), (4000, 1.0)] {
        for _ in 0..100 {
            if world.call("say", [Value::Bytes(vec![0; size]), Value::Float(ttl)]).is_ok() {
                said += size;
                world.zone.rows.retain(|id, _| ttl > 0.0 || id.table() != TableId(4));
            }
        }
    }
    said
}

/// Bug access-1020.
#[test]
fn a_guest_cannot_flood_others_with_lines_that_fade_at_once() {
    assert_eq!(bytes_said_in_a_second(GUEST), 4000);
}

/// Bug access-1020.
#[test]
fn a_signed_in_player_cannot_flood_others_with_lines_that_fade_at_once() {
    assert!(bytes_said_in_a_second(Key(1)) < 256 << 10, "a flood of chat");
}

/// Whether any of a caller's 100 short lines read the 3,000 lines of others, which makes `say` slow for everybody.
fn reads_all_chat(caller: Key) -> bool {
    let mut world = world_of(caller);
    for key in 1000..4000 {
        let line = Cells::numbered([at(0), Value::Int(2), Value::Bytes(vec![0; 600])]);
        world.zone.rows.insert(RowId::new(TableId(4), Key(key << 20)), line);
    }
    let answers: Vec<_> =
        (0..100).map(|_| world.call("say", [Value::Bytes(vec![0]), Value::Float(60.0)])).collect();
    assert!(answers[..64].iter().all(Result::is_ok));
    world.zone.scans.get() > 0
}

/// Bug access-1021.
#[test]
fn no_line_of_a_guest_reads_all_the_chat() {
    assert!(!reads_all_chat(GUEST));
}

/// Bug access-1021.
#[test]
fn no_line_of_a_signed_in_player_reads_all_the_chat() {
    assert!(!reads_all_chat(Key(1)), "all the chat was read");
}

#[test]
fn only_the_inventory_shows_gold() {
    for query in zonedb_script::driftmere().schema.queries {
        let mut sources = query.selects.iter().flat_map(|select| &select.sources);
        let shown = sources.any(|source| source.table == TableId(0) && source.columns.contains(GOLD));
        assert_eq!(shown, query.name == "inventory");
    }
}
