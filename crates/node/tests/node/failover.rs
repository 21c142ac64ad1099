//! A writer's node dies, stalls, is cut off, loses its disk's service or is told to stop.

use crate::rig::{GATEWAY, Rig, Shape, ZONE, ms};
use zonedb_format::map::GatewayReport;
use zonedb_format::operator::Role;
use zonedb_format::request::{Ask, Call, Decline, Function, Request};
use zonedb_format::{Message, Peer};
use zonedb_model::{CallId, Cells, Key, RowId, SessionId, TableId, Timestamp};

fn many_zones(seed: u64) -> Rig {
    Rig::new(Shape { seed, columns: 30, ..Shape::default() })
}

fn writers_besides(rig: &Rig, node: usize) -> u64 {
    rig.total(|metrics| metrics.writers) - rig.metrics(node).writers
}

#[test]
fn all_of_a_silent_nodes_groups_fail_over_within_a_second() {
    for (seed, silence) in (1..).zip(["crash", "pause", "deaf", "mute"]) {
        let mut rig = many_zones(seed);
        match silence {
            "crash" => rig.hosts[0].crash(),
            "pause" => rig.hosts[0].paused = true,
            "deaf" => rig.hosts[0].deaf = true,
            _ => rig.hosts[0].mute = true,
        }
        rig.until(silence, ms(900), |rig| writers_besides(rig, 0) == 31);
        (rig.hosts[0].paused, rig.hosts[0].deaf, rig.hosts[0].mute) = (false, false, false);
        if silence == "crash" {
            rig.restart(0);
        }
        rig.until("its writers come back", ms(8000), |rig| rig.metrics(0).writers >= 10);
        rig.finish();
    }
}

/// Whichever follower has the longer log or hears the last heartbeat, in a busy cluster and in an idle one.
#[test]
fn a_dead_machines_groups_have_new_writers_within_250_ms() {
    for seed in 1..=12 {
        let mut rig = many_zones(seed);
        (rig.jitter, rig.players.active) = (ms(3), seed % 3 > 0);
        rig.run(ms(200 + 7 * seed));
        // Its last appends reach only one follower.
        rig.hosts[1].deaf = seed % 2 == 0;
        rig.run(ms(30));
        rig.hosts[1].deaf = false;
        rig.hosts[0].crash();
        rig.until("they fail over", ms(250), |rig| writers_besides(rig, 0) == 31);
    }
}

/// Whichever follower has the longer log, or is refused first.
#[test]
fn a_crashed_process_s_groups_have_new_writers_within_30_ms() {
    for seed in 1..=12 {
        let mut rig = many_zones(seed);
        rig.run(ms(200 + 7 * seed));
        rig.hosts[1].deaf = seed % 3 == 0;
        rig.run(ms(30));
        rig.hosts[1].deaf = false;
        rig.hosts[0].crash();
        for follower in if seed % 2 == 0 { [1, 2] } else { [2, 1] } {
            rig.run(ms(5));
            rig.hosts[follower].node.as_mut().unwrap().on_absent(rig.now, zonedb_model::NodeId(0));
            rig.replicas(follower);
        }
        rig.until("they fail over", ms(20), |rig| writers_besides(rig, 0) == 31);
        rig.finish();
    }
}

#[test]
fn a_gateway_that_has_never_asked_a_node_for_anything_is_told_of_its_new_writers() {
    let mut rig = Rig::new(Shape::default());
    let Peer::Gateway(id) = GATEWAY else { unreachable!() };
    let report = GatewayReport {
        release: Default::default(),
        edges: Box::default(),
        memory: Box::default(),
        heaviest: Vec::new(),
        edge_address: String::new(),
        id,
        url: "ws://gateway".into(),
        clients: 1,
        logins_waiting: 0,
        mirrors: 0,
        pace: Default::default(),
        crowds: Vec::new(),
    };
    rig.ask_as(GATEWAY, 0, Message::GatewayReport(report));
    rig.run(ms(2000));
    let [writer, ..] = rig.cast();
    rig.hosts[writer].crash();
    rig.run(ms(250));
    assert!(rig.received.iter().any(|it| matches!(it, Message::Writing(shards) if shards.contains(&ZONE))));
}

#[test]
fn a_busy_loop_keeps_its_groups_and_a_stuck_one_loses_them() {
    let mut rig = many_zones(1);
    let elections = rig.total(|metrics| metrics.elections_started);
    for turn in [250, 250, 480, 145] {
        let now = rig.now;
        rig.hosts[0].hold_loop(now, ms(turn));
        rig.run(ms(turn + 1));
    }
    rig.run(ms(500));
    assert_eq!(rig.total(|metrics| metrics.elections_started), elections);

    let now = rig.now;
    rig.hosts[0].hold_loop(now, ms(2000));
    rig.until("they fail over", ms(750), |rig| writers_besides(rig, 0) == 31);
    rig.run(ms(2000));
    rig.finish();
}

/// The process stalls for just long enough to lose its groups, and gets them back.
#[test]
fn a_mistaken_election_moves_each_writer_away_and_back_once() {
    let mut rig = many_zones(1);
    let (led, won) = (rig.metrics(0).writers, rig.total(|metrics| metrics.elections_won));
    for (paused, span) in [(true, 230), (false, 2500)] {
        rig.hosts[0].paused = paused;
        rig.run(ms(span));
    }
    assert_eq!(rig.metrics(0).writers, led);
    assert_eq!(rig.total(|metrics| metrics.elections_won), won + 2 * led);
    assert_eq!(rig.total(|metrics| metrics.snapshots_sent), 0);
    rig.finish();
}

/// Each such election once made a writer begin a large entry again, which then stalled the links again.
#[test]
fn repeated_stalls_cost_one_round_of_elections_and_a_calm_restores_quick_failover() {
    let mut rig = many_zones(1);
    let stall = |rig: &mut Rig| {
        for (is_stalled, span) in [(true, 350), (false, 3000)] {
            rig.hosts.iter_mut().for_each(|host| host.mute = is_stalled);
            rig.run(ms(span));
        }
        rig.total(|metrics| metrics.elections_started)
    };
    let elections = stall(&mut rig);
    assert!((0..4).all(|_| stall(&mut rig) == elections));

    rig.run(ms(30_000));
    rig.hosts[0].crash();
    rig.until("they fail over", ms(250), |rig| writers_besides(rig, 0) == 31);
}

#[test]
fn a_follower_that_was_paused_or_cut_off_starts_no_term() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    let [writer, follower, _] = rig.cast();
    let term = rig.replica(writer, ZONE).unwrap().term;
    rig.hosts[follower].paused = true;
    rig.run(ms(3000));
    (rig.hosts[follower].paused, rig.hosts[follower].deaf) = (false, true);
    rig.run(ms(3000));
    rig.hosts[follower].deaf = false;
    rig.run(ms(3000));
    assert_eq!(rig.replica(writer, ZONE).unwrap().term, term);
    assert!(rig.players.longest_wait < ms(200));
    rig.finish();
}

#[test]
fn a_pause_of_every_node_at_once_costs_no_election() {
    let mut rig = Rig::new(Shape::default());
    let elections = rig.total(|metrics| metrics.elections_started);
    for paused in [true, false] {
        rig.hosts.iter_mut().for_each(|host| host.paused = paused);
        rig.run(ms(2000));
    }
    assert_eq!(rig.total(|metrics| metrics.elections_started), elections);
}

#[test]
fn a_writer_without_a_majority_commits_nothing_and_soon_declines() {
    let mut rig = Rig::new(Shape::default());
    let [writer, one, other] = rig.cast();
    rig.hosts[one].crash();
    rig.hosts[other].crash();
    rig.run(ms(10));
    let end = rig.auditor.end(ZONE);
    rig.until("it stands down", ms(600), |rig| rig.role(writer) == Some(Role::Electing));
    assert_eq!(rig.auditor.end(ZONE), end);
    rig.restart(one);
    rig.restart(other);
    rig.finish();
}

#[test]
fn nothing_commits_before_a_majority_has_synced_it() {
    let mut rig = Rig::new(Shape::default());
    let [_, one, other] = rig.cast();
    (rig.hosts[one].sync_time, rig.hosts[other].sync_time) = (ms(300), ms(300));
    rig.run(ms(10));
    let acknowledged = rig.players.acknowledged.len();
    rig.run(ms(250));
    assert_eq!(rig.players.acknowledged.len(), acknowledged);
    rig.finish();
}

#[test]
fn writers_leave_a_disk_that_is_slow_or_full_and_come_back() {
    for full in [false, true] {
        let mut rig = many_zones(1);
        (rig.hosts[0].disk_full, rig.hosts[0].sync_time) = (full, ms(if full { 1 } else { 600 }));
        rig.until("they leave", ms(1000), |rig| writers_besides(rig, 0) == 31);
        rig.run(ms(5000));
        assert_eq!(rig.metrics(0).writers, 0);
        (rig.hosts[0].disk_full, rig.hosts[0].sync_time) = (false, ms(1));
        // The planner evens out load and not counts, so a node that is given the busiest shards may be one short.
        let mut before = (0, 0);
        rig.until("they come back", ms(60_000), |rig| {
            let made = (rig.metrics(0).transactions, rig.total(|metrics| metrics.transactions));
            let writers = rig.metrics(0).writers;
            if writers != 9 {
                before = made;
            }
            let (own, all) = (made.0 - before.0, made.1 - before.1);
            writers >= 10 || all >= 10_000 && own * 3 >= all
        });
        rig.players.active = false;
        rig.until("idle writers are spread evenly", ms(60_000), |rig| rig.metrics(0).writers >= 10);
        rig.players.active = true;
        rig.finish();
    }
}

#[test]
fn a_node_that_shuts_down_answers_every_call_that_it_took() {
    let mut rig = many_zones(1);
    rig.players.resends = 0;
    let now = rig.now;
    rig.hosts[0].node.as_mut().unwrap().begin_shutdown(now);
    rig.until("it stops", ms(1000), |rig| rig.hosts[0].node.as_ref().unwrap().has_stopped());
    assert_eq!((writers_besides(&rig, 0), rig.players.resends), (31, 0));
    rig.restart(0);
    rig.finish();
}

#[test]
fn idle_groups_send_nothing_of_their_own() {
    let idle_bytes = |columns| {
        let mut rig = Rig::new(Shape { columns, ..Shape::default() });
        rig.players.active = false;
        rig.run(ms(3000));
        rig.bytes_between_nodes = 0;
        rig.run(ms(10_000));
        rig.bytes_between_nodes
    };
    // Only a line in the nodes' reports to the directory: under ten bytes a replica a second.
    assert!(idle_bytes(103) < idle_bytes(3) + 100 * 2 * 10 * 10);
}

#[test]
fn a_writer_that_has_been_replaced_does_not_say_that_a_call_has_not_run() {
    let mut rig = Rig::new(Shape { columns: 1, ..Shape::default() });
    rig.players.active = false;
    rig.run(ms(500));
    let ask = |rig: &mut Rig, node: usize, name: &Function| {
        let call = Call {
            id: CallId { caller: Key(1000), session: SessionId(1), number: 1 },
            row: RowId::new(TableId(0), Key(1000)),
            name: name.clone(),
            args: Cells::default(),
            after: None,
            arrival: None,
            settled_below: 1,
            born: Timestamp(1_800_000_000_000_000),
            searched: None,
            game_version: 1,
            claims: None,
        };
        let request = Request { ticket: 0, shard: ZONE, awaiting: None, ask: Ask::Call(call) };
        rig.hosts[node].inbox.push((GATEWAY, Message::Request(request)));
        rig.run(ms(100));
        std::mem::take(&mut rig.received).into_iter().find_map(|message| match message {
            Message::Reply(reply) => Some(reply.result),
            _ => None,
        })
    };
    let ([old, ..], inquiry) = (rig.cast(), Function::Inquiry);
    assert_eq!(ask(&mut rig, old, &inquiry), Some(Err(Decline::NotRun)));

    rig.hosts[old].paused = true;
    rig.until("it is replaced", ms(2000), |rig| !rig.nodes_that_are(Role::Writer).is_empty());
    let new = rig.nodes_that_are(Role::Writer)[0];
    let first = ask(&mut rig, new, &"move".into());
    assert!(matches!(first, Some(Ok(_))));

    // It wakes, and the inquiry is the first that it hears.
    rig.hosts[old].inbox.clear();
    rig.hosts[old].paused = false;
    assert_ne!(ask(&mut rig, old, &inquiry), Some(Err(Decline::NotRun)), "the call has run");
    assert_eq!(ask(&mut rig, new, &inquiry), first);
}
