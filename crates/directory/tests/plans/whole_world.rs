//! 400,000 players on 22 gateways of six threads, in the closed-loop `model`.

use crate::model::Model;

/// It has played for 30 s.
fn warmed_up(seed: u64) -> Model {
    let mut model = Model::new(seed);
    model.run(30);
    model
}

#[test]
fn starved_towns_get_the_threads_that_they_need_and_the_map_then_rests() {
    let calm = warmed_up(1).run(50);
    assert!(calm.late < 0.03 && calm.very_late < 0.002 && calm.busiest < 1.5, "{calm:?}");
    assert!(calm.moves_a_player < 0.25 && calm.mean_demand < 0.76, "{calm:?}");
    assert!(calm.mirrors_a_thread < 40.0 && calm.copies < 4.5, "{calm:?}");
}

/// edges-21. The army is two zones deep and four wide, and takes 14 s for a zone.
#[test]
fn the_threads_that_a_marching_army_reaches_are_relieved_before_it_has_passed() {
    let (mut model, mut very_late) = (warmed_up(3), 0.0);
    (20..24).flat_map(|y| [(30, y), (31, y)]).for_each(|(x, y)| model.add_marchers(x, y, 1500.0));
    model.run(40);
    for second in 0..56 {
        for (rear, y) in (20..24).map(|y| (30 + second / 14, y)) {
            model.add_marchers(rear, y, -1500.0 / 14.0);
            model.add_marchers(rear + 2, y, 1500.0 / 14.0);
        }
        very_late += model.run(1).very_late / 56.0;
    }
    assert!(very_late < 0.005, "{very_late}");
}

#[test]
fn the_loss_of_a_gateway_in_the_towns_leaves_no_survivor_overloaded() {
    let mut model = warmed_up(2);
    model.run(20);
    model.kill(model.process_in(12, 12));
    let [during, after] = [15, 15].map(|seconds| model.run(seconds));
    assert!(during.very_late < 0.03 && during.moves_a_player < 0.1, "{during:?}");
    assert!(after.very_late < 0.005 && after.busiest < 1.6, "{after:?}");
}

/// The bug regions-1.
#[test]
#[should_panic(expected = "the threads are uneven")]
fn the_busiest_thread_is_relieved_in_the_calm() {
    let calm = warmed_up(1).run(50);
    assert!(calm.busiest < 1.3, "the threads are uneven: {calm:?}");
}

/// The bug regions-1.
#[test]
#[should_panic(expected = "the threads are uneven")]
fn the_busiest_thread_is_relieved_after_the_loss_of_a_gateway() {
    let mut model = warmed_up(2);
    model.run(20);
    model.kill(model.process_in(12, 12));
    let [_, after] = [15, 15].map(|seconds| model.run(seconds));
    assert!(after.busiest < 1.3, "the threads are uneven: {after:?}");
}

#[test]
fn a_host_that_becomes_slow_loses_a_part_of_its_load_within_seconds_and_keeps_the_rest() {
    let mut model = warmed_up(3);
    model.run(20);
    let quick = model.hosts.iter().filter(|(_, host)| host.steal < 0.1);
    let slow = quick.map(|(id, _)| *id).max_by_key(|id| model.clients_of(*id) as u32).unwrap();
    let before = model.clients_of(slow);
    model.slow_down(slow, 0.5);
    let parts = [(); 12].map(|()| {
        model.run(5);
        model.clients_of(slow) / before
    });
    assert!(parts[2..].iter().all(|part| (0.1..0.65).contains(part)), "{parts:.2?}");
}

#[test]
fn regions_stay_compact_when_gateways_are_replaced_one_by_one_under_load() {
    let mut model = warmed_up(4);
    let before = model.run(1).mirrors_a_thread;
    for (number, old) in (1..=6).zip(Vec::from_iter(model.hosts.keys().copied())) {
        model.kill(old);
        model.run(5);
        model.start(number, 0.05);
        model.run(15);
    }
    let after = model.run(10);
    assert!(after.mirrors_a_thread < 1.3 * before, "{before} mirrors, and then {after:?}");
}

#[test]
fn gateways_that_are_half_busy_and_on_time_move_hardly_anybody() {
    let mut model = Model::new(5);
    // This is how the gateways were once frames had become cheaper, with the nodes on time too.
    (model.dearness, model.spare_time_used, model.miscounting) = (0.5, 0.15, 0.1);
    model.run(30);
    let calm = model.run(50);
    assert!(calm.moves_a_player < 0.25 && calm.late < 0.002, "{calm:?}");
}
