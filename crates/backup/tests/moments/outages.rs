//! The backup while a shard has no writer, or a node is cut off.

use super::*;
use zonedb_format::backup::Survey;
use zonedb_format::backup::objects::Limit;
use zonedb_model::{ColumnId, NodeId, Point, Position, Value};

/// Zone 1 has no writer for so many seconds, in the first of which zone 0 makes a row. Returns whether the last of those
/// seconds is restored with that row, and whether a gap is reported.
///
/// Zone 1 makes so many rows that the agent has not heard of just before its next writer takes over, and just after.
pub fn outage(seconds: u32, [before_takeover, after_takeover]: [usize; 2]) -> (bool, bool) {
    let mut rig = Rig::new();
    rig.without_writer = Some(ShardId(1));
    rig.run(1);
    rig.plant(key_at(0, 0), 0);
    rig.run(seconds - 1);
    let end = before(rig.wall, SECOND);
    rig.without_writer = None;
    (0..before_takeover).for_each(|n| rig.plant(key_at(1, n), 1));
    rig.take_over(1);
    (0..after_takeover).for_each(|n| rig.plant(key_at(1, before_takeover + n), 1));
    rig.run(4);
    let has_row = rig.restore(Target::At(end)).is_ok_and(|it| keys(&it) == [key_at(0, 0)]);
    (has_row, rig.agent.status().gap_count > 0)
}

/// Zone 1 loses its writer, and its other replicas hear of no later commit.
fn stop_zone(rig: &mut Rig) {
    let shard = &rig.shards[1].0;
    rig.known_commit = Some(Limit { position: shard.position(), stamp: shard.stamp() });
    rig.without_writer = Some(ShardId(1));
}

fn heal_zone(rig: &mut Rig) {
    rig.take_over(1);
    rig.without_writer = None;
    rig.plant(key_at(1, 9), 1);
    rig.run(5);
    check(rig);
}

#[test]
fn the_other_zones_are_backed_up_while_one_has_stopped_in_the_midst_of_a_commit() {
    let (mut rig, mut rows) = (Rig::new(), [key_at(0, 0), key_at(1, 0)]);
    stop_zone(&mut rig);
    rig.plant(rows[1], 1);
    rig.run(5);
    rig.plant(rows[0], 0);
    rig.run(15);
    let end = before(rig.wall, SECOND);
    heal_zone(&mut rig);
    assert_eq!(keys(&rig.restore(Target::At(before(end, 16 * SECOND))).unwrap()), [rows[1]]);
    rows.sort();
    assert_eq!(keys(&rig.restore(Target::At(end)).unwrap()), rows);
    assert_eq!((rig.agent.status().gap_count, rig.verify().unwrap().gaps), (0, vec![]));
}

/// The writer goes on for a while, out of the agent's reach.
#[test]
fn no_moment_has_a_transaction_in_doubt_that_ran_after_it() {
    let mut rig = Rig::new();
    stop_zone(&mut rig);
    rig.run(10);
    let ran = rig.wall;
    rig.plant(key_at(1, 0), 1);
    rig.run(10);
    heal_zone(&mut rig);
    for time in rig.verify().unwrap().moments {
        assert_eq!(keys(&rig.restore(Target::At(time)).unwrap()).contains(&key_at(1, 0)), time > ran);
    }
    assert!(rig.restore(Target::At(ran + 3 * SECOND)).is_ok());
}

/// The zone has taken a row from another, and its writer's logical clock was far behind.
#[test]
fn a_moment_has_the_causes_of_the_transactions_in_doubt_however_those_are_dated() {
    let mut rig = Rig::new();
    let stopped = rig.now;
    stop_zone(&mut rig);
    rig.run(10);
    let early = before(rig.wall, 5 * SECOND);
    rig.plant(key_at(0, 0), 1);
    rig.carry(0, 1);
    rig.last_runs.insert(ShardId(1), stopped);
    rig.run(10);
    heal_zone(&mut rig);
    let restored = rig.restore(Target::At(early)).unwrap();
    assert!(restored.shards[0].position().0 > 0);
    assert_eq!((keys(&restored), restored.warnings), (vec![key_at(0, 0)], vec![]));
    assert!(rig.verify().unwrap().warnings.is_empty());
}

/// Bug k-backup-stalls.
#[test]
fn a_restore_has_the_other_zones_play_while_one_has_no_writer() {
    for restarts in [false, true] {
        let (mut rig, mut rows) = (Rig::new(), vec![key_at(1, 0)]);
        rig.plant(rows[0], 1);
        stop_zone(&mut rig);
        for n in 0..3 {
            rig.run(5);
            if restarts {
                rig.known_commit = Some(Limit::default());
                rig.restart(1);
            }
            rig.publish();
            rows.push(key_at(0, n));
            rig.plant(key_at(0, n), n as u16 % 2);
        }
        rig.run(5);
        rows.sort();
        let restored = rig.restore(Target::Latest).unwrap();
        assert_eq!((keys(&restored), restored.game_version), (rows, 4));
        assert!(matches!(&restored.warnings[..], [only] if only.contains("no writer of shard 1")));
        let (status, verified) = (rig.agent.status(), rig.verify().unwrap());
        assert!(!status.is_current() && status.trouble.unwrap().contains(&show_time(restored.time)));
        assert!(verified.partial.unwrap().contains(&show_time(restored.time)));
        heal_zone(&mut rig);
        assert_eq!((check(&rig).warnings, rig.verify().unwrap().partial), (vec![], None));
    }
}

/// The zone's last transactions take one row and send another. The replica that is left knows of them, or does not.
#[test]
fn what_other_zones_have_seen_of_a_stopped_one_is_restored_or_is_mended_on_request() {
    for is_known in [true, false] {
        let (mut rig, mut rows) = (Rig::new(), [key_at(0, 0), key_at(0, 1), key_at(0, 2), key_at(1, 0)]);
        rig.plant(rows[0], 1);
        rig.carry(0, 1);
        rig.plant(rows[3], 0);
        rig.run(3);
        stop_zone(&mut rig);
        rig.plant(rows[1], 1);
        rig.carry(0, 1);
        rig.carry(1, 0);
        if is_known {
            stop_zone(&mut rig);
        }
        rig.plant(rows[2], 0);
        rig.run(8);
        assert!(is_known || refusal(&rig, Target::Latest).contains("--mend"));
        let restored = rig.restore(if is_known { Target::Latest } else { Target::Mended }).unwrap();
        rows.sort();
        assert_eq!((keys(&restored), restored.warnings.len() == 1), (rows.to_vec(), is_known));

        let mut rig = Rig::of(restored.shards);
        for _ in 0..2 {
            rig.carry(0, 1);
            rig.carry(1, 0);
        }
        rig.run(3);
        let restored = check(&rig);
        assert_eq!((keys(&restored), restored.warnings), (rows.to_vec(), vec![]));
        assert!(restored.shards.iter().all(|shard| shard.image().rows().count() == 2));
    }
}

/// Bug cairn-1. The row leaves its home in a transaction that the backup lacks, or comes from there, and is moved on.
#[test]
fn mending_drops_a_stopped_zones_copy_of_a_row_that_has_left_it() {
    for (home, is_on_its_way_back) in [(1, false), (0, false), (1, true)] {
        let (mut rig, row) = (Rig::new(), key_at(home, 0));
        rig.plant(row, 1);
        rig.carry(0, 1);
        rig.run(3);
        stop_zone(&mut rig);
        rig.push(1, row, 5);
        rig.carry(1, 0);
        let x = if is_on_its_way_back { 1007 } else { 7 };
        rig.push(0, row, x);
        rig.run(8);
        let restored = rig.restore(Target::Mended).unwrap();
        let places = zonedb_shard::rows_at_cut(&restored.shards).map(|row| row.cells.get(ColumnId(0)));
        assert_eq!(Vec::from_iter(places), [Some(Value::Point(Point { x, y: 0 }))]);
    }
}

/// Bug cairn-3. The zone has no writer from a restart of the world on, and its last replica knows of no commit.
#[test]
fn a_restore_has_the_other_zones_play_in_timelines_that_begin_during_an_outage() {
    let (mut rig, mut rows) = (Rig::new(), vec![key_at(1, 0)]);
    rig.plant(rows[0], 1);
    rig.run(3);
    (rig.without_writer, rig.known_commit) = (Some(ShardId(1)), Some(Limit::default()));
    for n in 0..4 {
        match n {
            1 => rig.restart(1),
            _ => _ = rig.start_world(5),
        }
        if n == 3 {
            rig.publish();
        }
        rows.push(key_at(0, n));
        rig.plant(key_at(0, n), n as u16 % 2);
        rig.run(8);
        rows.sort();
        let restored = rig.restore(Target::Latest).unwrap();
        assert_eq!((keys(&restored), restored.game_version), (rows.clone(), rig.map.game_version));
        assert!(matches!(&restored.warnings[..], [only] if only.contains("no writer of shard 1")));
        assert!(rig.verify().unwrap().partial.unwrap().contains(&show_time(restored.time)));
    }
    heal_zone(&mut rig);
    assert_eq!((check(&rig).warnings, rig.verify().unwrap().partial), (vec![], None));
}

/// Bug cairn-3. The other zone's log has been trimmed, and its snapshot has yet to be stored.
#[test]
fn a_restore_says_that_it_lacks_a_timeline_without_moments() {
    let mut rig = Rig::new();
    stop_zone(&mut rig);
    rig.plant(key_at(0, 0), 0);
    (rig.trimmed, rig.slow_snapshot) = (rig.shards[0].0.position(), Some(ShardId(0)));
    let timeline = rig.start_world(5);
    rig.run(8);
    let (warnings, name) = (rig.restore(Target::Latest).unwrap().warnings, format!("timeline {timeline}"));
    assert!(matches!(&warnings[..], [only] if only.contains(&name)));
    assert!(rig.verify().unwrap().partial.unwrap().contains(&name));
}

/// How far the history reaches in zone 0.
fn history_of_zone_0(rig: &Rig) -> Result<Position, Error> {
    let location = rig.location()?;
    let (mut cursor, _, starts) = location.start_log(None, |shard| shard.position())?;
    let mut reached = starts[0];
    while let pages @ [.., last] = &location.read_log(&cursor, false)?[..] {
        let batches = pages.iter().flat_map(|page| &page.batches).filter(|it| it.shard == ShardId(0));
        reached = batches.map(|it| it.batch.last()).fold(reached, Position::max);
        cursor = last.cursor.clone();
    }
    Ok(reached)
}

/// Bug quill-1.
#[test]
fn the_history_has_a_timeline_that_begins_during_an_outage() {
    let mut rig = Rig::new();
    rig.plant(key_at(1, 0), 1);
    rig.run(3);
    (rig.without_writer, rig.known_commit) = (Some(ShardId(1)), Some(Limit::default()));
    rig.start_world(5);
    rig.plant(key_at(0, 0), 0);
    rig.run(8);
    assert_eq!(history_of_zone_0(&rig), Ok(rig.shards[0].0.position()));
}

/// Bug quill-2. The lost zone has the latest transaction of all. When it is back, its log ends the doubt.
#[test]
fn a_zone_that_has_lost_every_replica_does_not_fork_the_backup() {
    let (mut rig, mut rows) = (Rig::new(), [key_at(0, 0), key_at(1, 0)]);
    rig.plant(rows[1], 1);
    rig.run(3);
    rig.lost = Some(ShardId(1));
    rig.start_world(5);
    rig.plant(rows[0], 0);
    rig.run(8);
    rows.sort();
    assert_eq!(keys(&rig.restore(Target::Latest).unwrap()), rows);
    let doubts = rig.location().unwrap().doubts();
    assert!(matches!(&doubts[..], [only] if only.tips.len() == 1 && only.tips[0].0 == ShardId(1)));
    rig.location().unwrap().settle(&doubts[0]).unwrap();
    rig.lost = None;
    heal_zone(&mut rig);
}

/// Bug backup-2990. The zone has only older disks, and so no writer. The history forks once it goes on from those.
#[test]
fn a_restart_is_no_fork_while_a_shard_waits_for_its_disk() {
    let (mut rig, ..) = crate::timelines::live();
    let batches = rig.shards[0].1.len();
    crate::timelines::add_row(&mut rig, 1);
    rig.go_back(0, batches);
    rig.without_writer = Some(ShardId(0));
    rig.start_world(0);
    rig.run(5);
    rig.verify().unwrap();
    rig.without_writer = None;
    rig.run(4);
    assert!(matches!(rig.verify(), Err(Error::Forked(_))));
}

/// Bug quill-3. The sender's snapshot is from after it forgot the row, and the stopped zone's from before it took it.
#[test]
fn mending_gives_back_a_row_that_left_for_the_stopped_zone_while_snapshots_were_taken() {
    let mut rig = Rig::new();
    rig.slow_snapshot = Some(ShardId(0));
    rig.run(6);
    rig.lost = Some(ShardId(1));
    rig.plant(key_at(0, 0), 1);
    rig.carry(0, 1);
    rig.plant(key_at(0, 1), 0);
    rig.slow_snapshot = None;
    rig.run(8);
    assert_eq!(keys(&rig.restore(Target::Mended).unwrap()), [key_at(0, 0), key_at(0, 1)]);
}

/// Bug quill-5.
#[test]
fn a_zone_may_be_lost_before_a_new_timeline_has_its_snapshot() {
    let (mut rig, mut rows) = (Rig::new(), [key_at(0, 0), key_at(1, 0)]);
    rig.slow_snapshot = Some(ShardId(1));
    rig.start_world(5);
    rig.plant(rows[1], 1);
    rig.run(3);
    rig.lost = Some(ShardId(1));
    rig.plant(rows[0], 0);
    rig.run(8);
    rows.sort();
    assert_eq!(keys(&rig.restore(Target::Latest).unwrap()), rows);
}

/// Bug vellum-1. Neither zone answers at the start, and only zone 0 comes back.
#[test]
fn a_zone_that_comes_back_is_proved_without_one_that_is_lost() {
    let (mut rig, mut rows) = (Rig::new(), [key_at(0, 0), key_at(1, 0), key_at(0, 1)]);
    rig.plant(rows[0], 0);
    rig.plant(rows[1], 1);
    rig.run(3);
    (rig.late, rig.lost) = (Some(ShardId(0)), Some(ShardId(1)));
    rig.start_world(5);
    rig.plant(rows[2], 0);
    rig.run(8);
    let location = Location::open(&rig.store, Some(rig.agent.timeline())).unwrap();
    let provable = location.doubts().into_iter().filter(|it| it.tips.iter().all(|tip| tip.0 == ShardId(0)));
    provable.for_each(|doubt| location.settle(&doubt).unwrap());
    rows.sort();
    assert_eq!(keys(&rig.restore(Target::Latest).unwrap()), rows);
}

/// Bug vellum-2. Zone 1's log begins again at a snapshot, and the zone stops before the first moment after that.
#[test]
fn a_stopped_zone_does_not_lose_its_snapshot_in_silence() {
    let mut rig = Rig::new();
    rig.plant(key_at(0, 0), 0);
    rig.plant(key_at(1, 0), 1);
    (rig.trimmed, rig.slow_snapshot) = (rig.shards[0].0.position(), Some(ShardId(0)));
    rig.restart(5);
    rig.run(4);
    (rig.lost, rig.slow_snapshot) = (Some(ShardId(1)), None);
    rig.run(8);
    // The closed timeline had begun a base, whose snapshot of zone 1 would do as well.
    rig.lose(&rig.names("bases").pop().unwrap());
    assert_eq!(keys(&rig.restore(Target::Latest).unwrap()).len(), 2);
    let folder = rig.names(&format!("{}/bases", rig.agent.timeline())).remove(0);
    rig.store.objects().insert(format!("{folder}/00001"), Bytes::new());
    assert!(rig.verify().unwrap_err().to_string().contains("00001` is truncated or damaged"));
    assert!(
        rig.restore(Target::Mended).unwrap().warnings.concat().contains("00001` is truncated or damaged")
    );
    rig.lose(&format!("{folder}/00001"));
    assert!(rig.verify().unwrap().warnings.concat().contains("no snapshot of shard 1"));
}

/// Bug vellum-5. The shard is added while the agent is away, and is idle afterwards.
#[test]
fn a_shard_that_was_added_within_a_hole_goes_on_from_its_snapshot() {
    let mut rig = Rig::of(vec![Shard::new(ShardId(0), GRID)]);
    let mut added = Shard::new(ShardId(1), GRID);
    added.lead(zonedb_shard::Limits::default(), 0);
    rig.shards.push((added, Vec::new()));
    rig.map.placements.push(rig.map.placements[0].clone());
    rig.plant(key_at(0, 0), 0);
    rig.plant(key_at(1, 0), 1);
    (rig.trimmed, rig.slow_snapshot) = (rig.shards[0].0.position(), Some(ShardId(0)));
    rig.restart(5);
    rig.run(2);
    rig.lost = Some(ShardId(0));
    rig.run(8);
    assert_eq!(keys(&rig.restore(Target::Mended).unwrap()), [key_at(1, 0)]);
}

/// Zone 0 forgets one row for the stopped zone before a hole in its log, and one within it, which the store has nowhere.
#[test]
fn mending_gives_back_a_row_from_before_its_senders_hole() {
    let mut rig = Rig::new();
    rig.lost = Some(ShardId(1));
    for n in [0, 2] {
        rig.run(2);
        rig.plant(key_at(0, n), 1);
        rig.carry(0, 1);
        rig.plant(key_at(0, n + 1), 0);
    }
    rig.trimmed = rig.shards[0].0.position();
    rig.restart(5);
    rig.run(10);
    let (restored, rows) = (rig.restore(Target::Mended).unwrap(), [0, 1, 3].map(|n| key_at(0, n)));
    assert_eq!(keys(&restored), rows);
    assert!(restored.warnings.concat().contains("from shard 0 to shard 1"));

    let mut rig = Rig::of(restored.shards);
    rig.carry(0, 1);
    rig.carry(1, 0);
    rig.run(3);
    let restored = check(&rig);
    assert_eq!((keys(&restored), restored.warnings), (rows.to_vec(), vec![]));
    assert_eq!(restored.shards[1].image().rows().count(), 1);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    RestartWorld,
    RestartAgent,
    /// The agent is away until zone 0 has trimmed its log.
    Trim,
    SlowSnapshot(u16),
    LoseZone,
}

/// Zone 1 is lost among every sequence of three other steps, after each of which the zones play.
#[test]
fn the_backup_has_the_other_zones_play_whatever_is_under_way_when_one_is_lost() {
    use Step::*;
    let others = [RestartWorld, RestartAgent, Trim, SlowSnapshot(0), SlowSnapshot(1)];
    for number in 0..4 * 125 {
        let mut steps = Vec::from([1, 5, 25].map(|digit| others[number / digit % 5]));
        steps.insert(number / 125, LoseZone);
        let (mut rig, mut rows) = (Rig::new(), Vec::new());
        let mut plant = |rig: &mut Rig, home, zone| {
            rows.push(key_at(home, rows.len()));
            rig.plant(rows[rows.len() - 1], zone);
        };
        for step in &steps {
            match *step {
                RestartWorld => _ = rig.start_world(5),
                RestartAgent => rig.restart(1),
                Trim => {
                    plant(&mut rig, 0, 0);
                    rig.trimmed = rig.shards[0].0.position();
                    rig.restart(5);
                }
                SlowSnapshot(zone) => rig.slow_snapshot = Some(ShardId(zone)),
                LoseZone => {
                    plant(&mut rig, 0, 1);
                    rig.carry(0, 1);
                    rig.lost = Some(ShardId(1));
                }
            }
            plant(&mut rig, 0, 0);
            if rig.lost.is_none() {
                plant(&mut rig, 1, 1);
            }
            rig.run(6);
        }
        rig.slow_snapshot = None;
        plant(&mut rig, 0, 0);
        rig.run(8);
        let restored = rig.restore(Target::Mended).unwrap_or_else(|why| panic!("{steps:?}: {why}"));
        assert_eq!(restored.shards[0].position(), rig.shards[0].0.position(), "{steps:?}");
        // After a gap, a log begins with its snapshot. What came before that has never reached the store.
        let has_gap = steps.contains(&Trim);
        if steps.iter().position(|it| *it == Trim).is_none_or(|at| at > number / 125) {
            rows.sort();
            assert_eq!(keys(&restored), rows, "{steps:?}");
        }
        match history_of_zone_0(&rig) {
            Ok(reached) => assert_eq!(reached, rig.shards[0].0.position(), "{steps:?}"),
            Err(why) => assert!(has_gap && why.to_string().contains("has a gap"), "{steps:?}: {why}"),
        }
    }
}

/// Bug x-gaps-while-writers-move. At every survey, one zone or the other is between two writers for 150 ms.
#[test]
fn writers_that_are_being_moved_cause_no_gap() {
    let mut rig = Rig::new();
    for second in 0..12 {
        let zone = second % 2;
        rig.without_writer = Some(ShardId(zone));
        (0..15).for_each(|_| rig.step());
        rig.plant(key_at(zone, second.into()), zone);
        rig.take_over(zone);
        rig.without_writer = None;
        (0..85).for_each(|_| rig.step());
        assert_eq!(rig.agent.status().trouble, None);
    }
    assert!(rig.agent.status().is_current());
    assert_eq!((rig.agent.status().gap_count, rig.verify().unwrap().gaps), (0, vec![]));
}

/// The nodes begin a new timeline without one, which runs on with this answer, and which the agent still reaches.
fn takes_up_a_timeline_beside(stray: impl Fn(Survey) -> Survey) -> bool {
    let (mut rig, ..) = crate::timelines::live();
    let member = rig.map.nodes.values().next().unwrap().clone();
    rig.map.nodes.insert(NodeId(9), member);
    rig.stray = Some((NodeId(9), stray(Survey { replicas: Vec::new(), ..rig.survey() })));
    rig.restart(0);
    rig.run(3);
    rig.begin_timeline();
    rig.run(60);
    rig.agent.ending() == Some(&Ending::NewTimeline)
}

/// The bug x-agent-stays-with-an-old-clock.
#[test]
fn an_agent_follows_the_world_although_it_reaches_a_node_with_the_old_clock() {
    assert!(takes_up_a_timeline_beside(|survey| Survey { timeline: None, ..survey }), "the scene is wrong");
    assert!(takes_up_a_timeline_beside(|survey| survey), "it stays on the old timeline");
}

/// A node of a later timeline answers at one of the world's addresses, with writers for so many shards.
#[test]
fn an_agent_whose_world_has_no_writer_does_not_follow_a_part_of_a_copy() {
    for (shards, follows) in [(1, false), (2, true)] {
        let (mut rig, ..) = crate::timelines::live();
        let member = rig.map.nodes.values().next().unwrap().clone();
        rig.map.nodes.insert(NodeId(9), member);
        rig.restart(0);
        let mut copy = Survey { timeline: Some(TimelineId(1 << 60)), ..rig.survey() };
        copy.replicas.truncate(shards);
        copy.replicas.iter_mut().for_each(|it| it.quorums = vec![vec![NodeId(9)]]);
        (rig.stray, rig.without_writer) = (Some((NodeId(9), copy)), Some(ShardId(0)));
        rig.run(5);
        assert_eq!(rig.agent.ending(), None, "its own world still writes a shard");
        rig.without_writers = true;
        rig.run(5);
        assert_eq!(rig.agent.ending().is_some(), follows);
    }
}
