//! Links that carry few bytes a second, and lose none. What is only late must not be sent again and again.

use crate::rig::{Rig, Shape, ZONE, ms};
use std::sync::Arc;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_format::operator::{DirectoryOrder, Order, Response};
use zonedb_format::replication::{Piece, ReplicaMessage, SnapshotId};
use zonedb_format::request::{Ask, Load, Request};
use zonedb_format::shared::Upload;
use zonedb_model::{Cells, ColumnId, Key, NewRow, Point, Position, RowId, ShardId, Value};
use zonedb_node::Limits;

/// An idle world of Driftmere and `more`, whose pieces have their real size.
fn idle_world(columns: u16, more: &str) -> Rig {
    let source = format!("import {{ shared }} from 'zonedb'; {} {more}", zonedb_script::DRIFTMERE);
    let shape = Shape { columns, retention: ms(500), ..Shape::default() };
    let mut rig = Rig::within(shape, Arc::new(zonedb_script::driftmere()), Limits::default());
    rig.players.active = false;
    let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap();
    let game = zonedb_script::compile(&zonedb_script::Sources::single(&source), Some(&map.game)).unwrap();
    let publish = Order::Directory(DirectoryOrder::Publish { game: game.into(), replacing: 1 });
    // An order that has to wait must be repeated.
    for _ in 0..3 {
        (0..3).for_each(|node| _ = rig.order(node, publish.clone()));
        rig.run(ms(1000));
    }
    rig
}

/// Loads so many rows of 1 kB into a zone of that world.
fn load(rig: &mut Rig, zone: u16, table: &str, rows: usize) {
    let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap();
    let table = map.game.schema.table_named(table).unwrap().id;
    let at = Point { x: i32::from(zone) * 64_000 + 32_000, y: 0 };
    let cells = Cells::numbered([Value::Point(at), Value::Bytes(vec![7; 1000])]);
    let ask = Ask::Load(Load { id: 1, rows: vec![NewRow { table, key: None, cells }; rows] });
    let request = Request { ticket: 0, shard: ShardId(zone), awaiting: None, ask };
    (0..3).for_each(|node| _ = rig.ask(node, Message::Request(request.clone())));
    rig.run(ms(100));
}

/// A node loses its disk, and gets zones of 1 MB back over links of this rate.
fn refill_a_node(zones: u16, bytes_a_second: u64) {
    let mut rig = idle_world(zones, "");
    (0..zones).for_each(|zone| load(&mut rig, zone, "prop", 1000));
    rig.run(ms(10_000));
    rig.hosts[2].crash();
    rig.hosts[2].disk = Default::default();
    rig.run(ms(1000));
    (rig.bytes_a_second, rig.bytes_between_nodes) = (Some(bytes_a_second), 0);
    rig.restart(2);
    let bytes = u64::from(zones) * 1_000_000;
    rig.until("it has caught up", ms(5000 + 1500 * bytes / bytes_a_second), Rig::is_ready);
    assert!(rig.metrics(2).snapshots_installed >= zones.into());
    let carried = rig.bytes_between_nodes as u64;
    assert!(carried < bytes * 3 / 2, "{carried} bytes were sent for {bytes}");
    rig.players.active = true;
    rig.finish();
}

/// Bug replication-1041.
#[test]
fn many_snapshots_that_share_a_slow_link_are_finished() {
    refill_a_node(16, 1_000_000);
}

/// A follower gets the first piece of another encoding of its leader's snapshot, in which two rows have changed places.
/// Every process has its own order of rows, but the rig's nodes share a process, so the test makes that piece itself.
fn begin_with_another_encoding(name: fn(SnapshotId, &[u8]) -> SnapshotId) {
    let mut rig = idle_world(1, "");
    load(&mut rig, ZONE.0, "prop", 1000);
    rig.run(ms(10_000));
    let [writer, wiped, _] = rig.cast();
    let (pieces, held) = std::sync::mpsc::channel();
    rig.lose(move |_, _, replica_message| matches!(replica_message, ReplicaMessage::Piece(piece) if pieces.send(piece.clone()).is_ok()));
    rig.hosts[wiped].disk = Default::default();
    rig.restart(wiped);
    let mut first = None;
    rig.until("a piece is sent", ms(10_000), |_| {
        first = held.try_recv().ok();
        first.is_some()
    });
    rig.lose_nothing();

    let stored =
        |rig: &Rig, node: usize| rig.hosts[node].disk.groups[&ZONE.into()].checkpoint.clone().unwrap();
    let (first, whole) = (*first.unwrap(), stored(&rig, writer));
    assert_eq!(first.snapshot, SnapshotId::of(first.snapshot.index, &whole));
    let is_row_end = |at: &usize| whole.get(*at) != Some(&7) && whole[..*at].ends_with(&[7; 1000]);
    let [a, b, .., c, d] = Vec::from_iter((0..=whole.len()).filter(is_row_end))[..] else {
        panic!("no rows")
    };
    assert!((b..c).contains(&first.bytes.len()));
    let other = [&whole[..a], &whole[c..d], &whole[b..c], &whole[a..b], &whole[d..]].concat();
    let (snapshot, bytes) = (name(first.snapshot, &other), other[..first.bytes.len()].to_vec().into());
    rig.deliver_late(writer, wiped, ReplicaMessage::Piece(Box::new(Piece { snapshot, bytes, ..first })));

    rig.until("it has caught up", ms(2000), Rig::is_ready);
    assert!(stored(&rig, wiped) == whole, "it has stored a snapshot that nobody made");
    rig.players.active = true;
    rig.finish();
}

/// Bug replication-1400.
#[test]
fn pieces_of_two_encodings_of_a_snapshot_are_not_joined() {
    begin_with_another_encoding(|id, other| SnapshotId::of(id.index, other));
}

#[test]
fn a_snapshot_that_does_not_match_its_checksum_is_fetched_again() {
    begin_with_another_encoding(|id, _| id);
}

/// A round of pieces takes over 3 s, and the follower takes its leader for silent during a piece.
#[test]
fn snapshots_are_finished_although_one_piece_holds_up_the_heartbeats() {
    refill_a_node(16, 300_000);
}

fn shared_version(rig: &mut Rig, node: usize) -> Option<Position> {
    match rig.order(node, Order::Status) {
        Response::Report(report) => report.shared_version,
        other => panic!("{other:?}"),
    }
}

/// A page takes longer than the wait for it.
#[test]
fn the_shared_tables_are_copied_over_a_slow_link() {
    let mut rig = idle_world(3, "export const ware = shared({ id: t.key(), text: t.bytes() });");
    rig.run(ms(3000));
    let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap();
    let (shard, table) = (map.shared_shard().unwrap(), map.game.schema.table_named("ware").unwrap().id);
    let cells = Cells::new([(ColumnId(1), Value::Bytes(vec![7; 1000]))]);
    let edits = (1..=3000).map(|key| (RowId::new(table, Key(key)), Some(cells.clone()))).collect();
    for upload in Upload::parts(1, Position(0), &[table], edits, 256 << 10) {
        let request = Request { ticket: 0, shard, awaiting: None, ask: Ask::Upload(upload) };
        (0..3).for_each(|node| _ = rig.ask(node, Message::Request(request.clone())));
        rig.run(ms(100));
    }
    rig.run(ms(3000));
    let latest = shared_version(&mut rig, 0);
    assert!(latest > Some(Position(0)));
    let writer = rig.hosts[0].node.as_ref().unwrap().map().unwrap().placement(shard).writer;
    let other = (writer.0 as usize + 1) % 3;
    rig.bytes_a_second = Some(250_000);
    rig.restart(other);
    rig.until("it has a copy", ms(25_000), |rig| shared_version(rig, other) == latest);
}

/// The shared shard's writer dies with one of its followers, just as its own zones may read a change of so many rows.
fn lose_the_shared_shard_at_a_new_version(rows: u64) {
    let mut rig = idle_world(3, "export const ware = shared({ id: t.key(), text: t.bytes() });");
    rig.run(ms(3000));
    let map = rig.hosts[0].node.as_ref().unwrap().map().unwrap();
    let (shard, table) = (map.shared_shard().unwrap(), map.game.schema.table_named("ware").unwrap().id);
    let writer = map.placement(shard).writer.0 as usize;
    let cells = Cells::new([(ColumnId(1), Value::Bytes(vec![7; 1000]))]);
    let edits = (1..=rows).map(|key| (RowId::new(table, Key(key)), Some(cells.clone()))).collect();
    for upload in Upload::parts(1, Position(0), &[table], edits, 256 << 10) {
        rig.run(ms(100));
        rig.ask(
            writer,
            Message::Request(Request { ticket: 0, shard, awaiting: None, ask: Ask::Upload(upload) }),
        );
    }
    let is_made = (0..1000).any(|_| {
        rig.run(ms(1));
        shared_version(&mut rig, writer) > Some(Position(0))
    });
    assert!(is_made);
    let latest = shared_version(&mut rig, writer);
    [writer, (writer + 1) % 3].into_iter().for_each(|node| rig.hosts[node].crash());
    rig.until("a running node has that version", ms(3000), |rig| {
        shared_version(rig, (writer + 2) % 3) == latest
    });
}

/// Bug x-version-dies-with-its-node.
#[test]
fn a_version_that_zones_may_have_used_outlives_the_node_that_made_it() {
    lose_the_shared_shard_at_a_new_version(10);
}

/// This shows what is left of that bug, which is open: only a version's first page is sent unasked.
#[test]
#[should_panic(expected = "a running node has that version")]
fn so_does_a_version_of_several_pages() {
    lose_the_shared_shard_at_a_new_version(3000);
}

/// Something else holds up the updates for a while, so that each writer finds its neighbours silent.
fn delay_border_updates(bytes_a_second: u64, delay: Duration) {
    let mut rig = idle_world(
        3,
        "export const wall = table({ id: t.key(), at: t.position(), text: t.bytes() }).visibleAcross(64);",
    );
    (0..3).for_each(|zone| load(&mut rig, zone, "wall", 1000));
    rig.run(ms(10_000));
    rig.bytes_a_second = Some(bytes_a_second);
    rig.occupy_links(delay);

    rig.run(ms(30_000));
    rig.bytes_between_nodes = 0;
    rig.run(ms(5000));
    assert!(rig.bytes_between_nodes < 500_000, "{} bytes in an idle world", rig.bytes_between_nodes);
    assert!(rig.backlog() < ms(10));
}

#[test]
fn late_updates_of_a_border_start_no_flood_of_snapshots() {
    delay_border_updates(1_000_000, ms(700));
}

/// The writers forget their neighbours' rows, and a round of snapshots would take long enough for that to happen again.
#[test]
fn nor_do_updates_that_are_seconds_late() {
    delay_border_updates(400_000, ms(2500));
}
