//! Bug season-8: nodes keep their logs for a backup agent that is away, within a bound.

use crate::rig::{Rig, Shape, ms};
use zonedb_format::backup::{BackupOrder, BackupResponse, BackupStatus};
use zonedb_format::command::Command;
use zonedb_format::memory::Memory;
use zonedb_format::operator::{DirectoryOrder, Order, Response};
use zonedb_model::{Position, Timestamp};
use zonedb_script::{DRIFTMERE, Sources};

fn rig(nodes: u32) -> Rig {
    Rig::new(Shape { nodes, columns: 5, retention: ms(500), ..Shape::default() })
}

/// An agent says twice a second that its newest moment is a second old.
fn run_with_agent(rig: &mut Rig, seconds: u64) {
    let status = BackupStatus { newest: Some(Timestamp(1)), age: ms(1000), ..BackupStatus::default() };
    for _ in 0..2 * seconds {
        for node in rig.running() {
            rig.order(node, Order::Backup(BackupOrder::Survey(Some(status.clone()))));
        }
        rig.run(ms(500));
    }
}

fn logs(rig: &mut Rig) -> Vec<(Position, Position)> {
    logs_of(rig, &[0, 1, 2, 3, 4])
}

/// For each replica of a shard: the last transaction that it has committed, and the last that it has trimmed.
fn logs_of(rig: &mut Rig, nodes: &[usize]) -> Vec<(Position, Position)> {
    let of_node = |node| {
        let Response::Report(report) = rig.order(node, Order::Status) else { panic!("a node reports") };
        let position = |shard| report.replicas.iter().find(|it| it.group == shard).unwrap().position;
        Vec::from_iter(report.trimmed.iter().map(|(shard, trimmed)| (position((*shard).into()), *trimmed)))
    };
    nodes.iter().copied().flat_map(of_node).collect()
}

/// How many replicas have trimmed something that they had not committed at the time of `earlier`.
fn count_trimmed_since(rig: &mut Rig, earlier: &[(Position, Position)]) -> usize {
    logs(rig).iter().zip(earlier).filter(|((_, trimmed), (committed, _))| trimmed > committed).count()
}

#[test]
fn logs_are_kept_through_an_agents_absence_and_a_restart_of_every_node() {
    let mut rig = rig(5);
    let receipt = Order::Directory(DirectoryOrder::Record(Command::new(7, Command::BACKUP, "")));
    (0..5).for_each(|node| _ = rig.order(node, receipt.clone()));
    run_with_agent(&mut rig, 2);
    let stored = logs(&mut rig);
    rig.run(ms(8000));
    assert_eq!(count_trimmed_since(&mut rig, &stored), 0);
    (0..5).for_each(|node| rig.restart(node));
    rig.run(ms(12_000));
    assert_eq!(count_trimmed_since(&mut rig, &stored), 0);
    run_with_agent(&mut rig, 8);
    assert!(count_trimmed_since(&mut rig, &stored) > stored.len() / 2);
    rig.finish();
}

/// Bug vault-2. The nodes without the directory start first, and no agent runs.
#[test]
fn logs_are_kept_until_the_directory_has_said_whether_there_is_a_backup() {
    for has_backup in [true, false] {
        let mut rig = Rig::new(Shape { nodes: 7, columns: 14, retention: ms(500), ..Shape::default() });
        let directory = rig.hosts[0].node.as_ref().unwrap().map().unwrap().directory.clone();
        let (late, early): (Vec<_>, Vec<_>) =
            (0..7).partition(|node| directory.nodes().any(|id| id.0 as usize == *node));
        if has_backup {
            let receipt = Order::Directory(DirectoryOrder::Record(Command::new(7, Command::BACKUP, "")));
            rig.order(directory.writer.0 as usize, receipt);
            run_with_agent(&mut rig, 2);
        }
        let stored = logs_of(&mut rig, &early);
        let has_trimmed = |rig: &mut Rig| {
            logs_of(rig, &early).iter().zip(&stored).any(|((_, trimmed), (committed, _))| trimmed > committed)
        };
        rig.run(ms(if has_backup { 3000 } else { 0 }));
        rig.hosts.iter_mut().for_each(|host| host.crash());
        early.iter().for_each(|node| rig.restart(*node));
        rig.run(ms(12_000));
        assert!(!has_trimmed(&mut rig));
        late.iter().for_each(|node| rig.restart(*node));
        rig.run(ms(8000));
        assert_eq!(has_trimmed(&mut rig), !has_backup);
        rig.finish();
    }
}

#[test]
fn a_node_gives_up_what_it_cannot_spare_before_that_delays_any_call() {
    for shortage in ["limit", "disk", "memory"] {
        let mut rig = rig(5);
        run_with_agent(&mut rig, 4);
        let usual = (0..5).map(|node| rig.metrics(node).log_bytes).max().unwrap();
        for node in 0..5 {
            if shortage == "limit" {
                rig.hosts[node].config.limits.log_bytes = 16 * usual as usize;
                rig.restart(node);
                rig.run(ms(1500));
            }
            let core = rig.hosts[node].node.as_mut().unwrap();
            match shortage {
                "disk" => core.set_room(u64::MAX, 32 * usual),
                "memory" => core.set_memory(Memory { resident: 1, limit: u64::MAX, available: 32 * usual }),
                _ => {}
            }
        }
        run_with_agent(&mut rig, 2);
        let stored = logs(&mut rig);
        for _ in 0..40 {
            rig.run(ms(1000));
            assert!((0..5).all(|node| rig.metrics(node).log_bytes < 7 * usual), "{shortage}");
        }
        assert!(count_trimmed_since(&mut rig, &stored) > stored.len() / 2, "{shortage}");
        assert_eq!(rig.total(|metrics| metrics.overloaded), 0, "{shortage}");
        rig.finish();
    }
}

#[test]
fn the_directorys_log_gives_an_earlier_game() {
    let mut rig = rig(3);
    let mut games = vec![rig.hosts[0].node.as_ref().unwrap().map().unwrap().game.clone()];
    for replacing in 1..3 {
        let sources = Sources::single(&format!("{DRIFTMERE} // {replacing}"));
        games.push(zonedb_script::compile(&sources, games.last().map(|it| &**it)).unwrap().into());
        let writer = rig.hosts[0].node.as_ref().unwrap().map().unwrap().directory.writer.0 as usize;
        rig.order(
            writer,
            Order::Directory(DirectoryOrder::Publish { game: games.last().unwrap().clone(), replacing }),
        );
        rig.run(ms(300));
    }
    let mut read = |version| rig.order(0, Order::Backup(BackupOrder::ReadGame(version)));
    for version in [2, 3] {
        assert!(
            read(version)
                == Response::Backup(BackupResponse::Game(Some((
                    version,
                    games[version as usize - 1].clone()
                ))))
        );
    }
    assert!(read(4) == Response::Backup(BackupResponse::Game(None)));
}
