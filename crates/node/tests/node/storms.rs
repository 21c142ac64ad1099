//! Faults at random, of any number of nodes at once, but of one disk at a time.

use crate::rig::{Rig, Shape, ms};
use rand::Rng;
use zonedb_format::operator::Role;
use zonedb_node::Recovered;

fn heal(rig: &mut Rig, node: usize) {
    let host = &mut rig.hosts[node];
    (host.paused, host.deaf, host.mute, host.disk_full, host.sync_time) = (false, false, false, false, ms(1));
    if host.node.as_ref().is_none_or(|node| node.has_stopped()) {
        rig.restart(node);
    }
}

/// Another disk may be lost once this one has all that it had, durably.
fn is_mended(rig: &mut Rig, node: usize) -> bool {
    let level = |role| matches!(role, Role::Writer | Role::Follower);
    let ready = rig.hosts[node].node.as_ref().is_some_and(|node| node.is_ready());
    ready
        && !rig.hosts[node].paused
        && rig.replicas(node).iter().all(|it| level(it.role))
        && rig.hosts[node].is_synced()
}

fn storm(seed: u64) {
    let (nodes, repair_after) =
        (3 + seed as u32 % 3, ms(if seed.is_multiple_of(2) { 3000 } else { 600_000 }));
    let mut rig =
        Rig::new(Shape { seed, nodes, retention: ms(seed % 5 * 400), repair_after, ..Shape::default() });
    (rig.loss, rig.jitter) =
        ([0.0, 0.01, 0.1][seed as usize / 3 % 3], ms([0, 20, 200, 5][seed as usize / 9 % 4]));
    let mut copies: Vec<Recovered> = rig.hosts.iter().map(|host| host.disk.clone()).collect();
    let mut mending = None;
    for _ in 0..60 {
        let (node, now) = (rig.random.random_range(0..nodes as usize), rig.now);
        mending.take_if(|node| is_mended(&mut rig, *node));
        let host = &mut rig.hosts[node];
        match rig.random.random_range(0..24) {
            0 => host.crash(),
            1 | 2 => host.start(now),
            3 => host.paused = true,
            4 => host.deaf = true,
            5 => host.mute = true,
            6 => host.disk_full = true,
            7 => host.sync_time = ms(rig.random.random_range(5..700)),
            8 => host.node.iter_mut().for_each(|node| node.begin_shutdown(now)),
            9 => copies[node] = host.disk.clone(),
            kind @ 10..=12 if mending.is_none_or(|mending| mending == node) => {
                host.disk = if kind == 10 { Recovered::default() } else { copies[node].clone() };
                host.start(now);
                mending = Some(node);
            }
            13..=16 => (0..nodes as usize).for_each(|node| heal(&mut rig, node)),
            _ => heal(&mut rig, node),
        }
        let span = [5, 50, 500, 3000][rig.random.random_range(0..4)];
        let span = ms(rig.random.random_range(1..span));
        rig.run(span);
    }
    (0..nodes as usize).for_each(|node| heal(&mut rig, node));
    (rig.loss, rig.jitter) = (0.0, ms(0));
    rig.run(ms(3500));
    (0..nodes as usize).for_each(|node| heal(&mut rig, node));
    rig.finish_without_disk_of(mending);
}

/// `STORMS=100..200` tries other seeds.
#[test]
fn no_storm_loses_a_call_or_stops_a_shard() {
    let seeds = std::env::var("STORMS").unwrap_or("0..36".into());
    let (first, end) = seeds.split_once("..").expect("STORMS is a range");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        storm(seed);
    }
}
