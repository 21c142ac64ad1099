//! The backlog's shares and refusals, counted in requests and slices.

use super::*;
use zonedb_format::request::Call;
use zonedb_model::{CallId, Cells, GatewayId, Timestamp, Value};

const GATEWAY: Peer = Peer::Gateway(GatewayId(1));
const QUICK: Duration = Duration::from_micros(5);

fn call(zone: u16, caller: u64, number: u64, after: Option<u64>, args: Cells) -> Request {
    let call = Call {
        id: CallId { caller: Key(caller), session: SessionId(1), number },
        row: RowId::default(),
        name: "".into(),
        args,
        after,
        arrival: None,
        settled_below: 0,
        born: Timestamp(0),
        searched: None,
        game_version: 1,
        claims: None,
    };
    Request { ticket: number, shard: ShardId(zone), awaiting: None, ask: Ask::Call(call) }
}

/// Returns whether it was taken. Caller 1 is the light one.
fn push(backlog: &mut Backlog, request: Request) -> bool {
    backlog
        .push(GATEWAY, request, |request, _| SLICE * u32::from(request.identity() == Some(Key(1))))
        .is_none()
}

fn is_taken(backlog: &mut Backlog, zone: u16, caller: u64) -> bool {
    push(backlog, call(zone, caller, 0, None, Cells::default()))
}

/// Serves one slice, and returns the callers whose requests ran.
fn run_slice(backlog: &mut Backlog, cost: impl Fn(u64) -> Duration) -> Vec<u64> {
    let (mut callers, mut used) = (Vec::new(), Duration::ZERO);
    while used < SLICE && !backlog.is_empty() {
        backlog.serve(|_, request, verdict| {
            let caller = request.identity().unwrap().0;
            callers.extend((verdict == Verdict::Run).then_some(caller));
            used += cost(caller);
            cost(caller)
        });
    }
    backlog.end_slice();
    callers
}

/// A slice runs 200 calls, and 60 come meanwhile. The pause has left as many as come in 80 slices.
fn assert_that_a_pause_refuses_nothing(backlog: &mut Backlog) {
    let (mut callers, mut ran) = ((100..400).cycle(), 0);
    for count in std::iter::once(4800).chain([60; 50]) {
        assert!(callers.by_ref().take(count).all(|caller| is_taken(backlog, 0, caller)));
        ran += run_slice(backlog, |_| SLICE / 200).len();
    }
    assert!(backlog.is_empty() && ran == 7800, "{ran}");
}

#[test]
fn the_calls_that_a_pause_has_left_only_wait_even_after_an_overload() {
    let mut backlog = Backlog::default();
    assert_that_a_pause_refuses_nothing(&mut backlog);
    while (0..100).all(|_| is_taken(&mut backlog, 0, 2)) {
        run_slice(&mut backlog, |_| SLICE / 10);
    }
    while !backlog.is_empty() {
        run_slice(&mut backlog, |_| SLICE / 10);
    }
    assert_that_a_pause_refuses_nothing(&mut backlog);
}

#[test]
fn callers_that_each_keep_128_calls_in_flight_only_wait() {
    let (mut backlog, mut callers) =
        (Backlog::default(), Vec::from_iter((0..64 * 128).map(|n| 100 + n % 64)));
    for _ in 0..200 {
        assert!(callers.iter().all(|caller| is_taken(&mut backlog, 0, *caller)));
        callers = run_slice(&mut backlog, |_| SLICE / 400);
        assert_eq!(callers.len(), 400);
    }
}

#[test]
fn a_flooded_zone_fills_every_slice_and_no_light_caller_waits_for_one() {
    let (mut backlog, mut refused) = (Backlog::default(), 0);
    for slice in 0..300 {
        refused += (0..2500).filter(|n| !is_taken(&mut backlog, 0, 100 + (slice * 2500 + n) % 3000)).count();
        assert!(is_taken(&mut backlog, 0, 1) && is_taken(&mut backlog, 1, 2));
        let callers = run_slice(&mut backlog, |_| QUICK);
        assert!(callers.len() == 1000 && callers.contains(&1) && callers.contains(&2), "slice {slice}");
    }
    assert!(refused > 400_000);
    let slices_to_drain = (0..).take_while(|_| !run_slice(&mut backlog, |_| QUICK).is_empty()).count();
    assert!(slices_to_drain < 40, "{slices_to_drain}");
}

#[test]
fn callers_in_one_zone_get_equal_time_and_only_the_heavy_are_refused() {
    let (mut backlog, mut runs, mut refused) = (Backlog::default(), [0u32; 4], [0; 4]);
    let cost = |caller| [QUICK, QUICK, QUANTUM, 8 * QUANTUM][caller as usize];
    for _ in 0..400 {
        for (caller, count) in [(2, 100), (3, 100), (1, 1)] {
            refused[caller] += (0..count).filter(|_| !is_taken(&mut backlog, 0, caller as u64)).count();
        }
        let callers = run_slice(&mut backlog, cost);
        assert!(callers.contains(&1));
        callers.into_iter().for_each(|caller| runs[caller as usize] += 1);
    }
    assert!(refused[1] == 0 && refused[2] > 0 && refused[3] > 0, "{refused:?}");
    assert!(runs[2] > 6 * runs[3] && runs[3] > 0, "{runs:?}");
}

#[test]
fn a_call_that_must_follow_a_refused_one_is_refused_at_once() {
    let mut backlog = Backlog::default();
    let offer =
        |backlog: &mut Backlog, number, after| push(backlog, call(0, 1, number, after, Cells::default()));
    assert!(offer(&mut backlog, 1, None));
    (1..REFUSE_AFTER_SLICES).for_each(|_| backlog.end_slice());
    assert!(offer(&mut backlog, 2, Some(1)));
    backlog.end_slice();
    assert!(!offer(&mut backlog, 3, Some(2)));
    backlog.serve(|_, _, _| QUICK);
    assert!(!offer(&mut backlog, 4, Some(3)));
    assert!(offer(&mut backlog, 5, Some(2)));
}

#[test]
fn only_slices_in_which_the_thread_has_run_count_against_a_caller() {
    for (used_a_slice, is_refused) in [(SLICE / 10, false), (SLICE, true)] {
        let mut backlog = Backlog::default();
        assert!(is_taken(&mut backlog, 0, 1));
        for slice in 1..=2 * REFUSE_AFTER_SLICES as u32 {
            backlog.end_slice_unless_preempted(Some(used_a_slice * slice));
        }
        assert_eq!(!is_taken(&mut backlog, 0, 1), is_refused);
    }
}

#[test]
fn lookups_of_a_row_are_refused_while_the_oldest_has_waited_too_long() {
    let ask = Ask::Locate(RowId::default());
    let lookup = |ticket| Request { ticket, shard: ShardId(0), awaiting: None, ask: ask.clone() };
    let (mut backlog, mut served) = (Backlog::default(), None);
    assert!(push(&mut backlog, lookup(1)));
    (1..REFUSE_AFTER_SLICES).for_each(|_| backlog.end_slice());
    assert!(push(&mut backlog, lookup(2)));
    backlog.end_slice();
    assert!(!push(&mut backlog, lookup(3)));
    backlog.serve(|from, request, verdict| {
        served = Some((from, request.clone(), verdict));
        QUICK
    });
    assert_eq!(served, Some((GATEWAY, lookup(1), Verdict::Run)));
    assert!(push(&mut backlog, lookup(4)));
}

/// No caller has a second request to be refused, so only these two limits bound the wait and the memory.
#[test]
fn a_crowd_of_callers_with_one_call_each_is_bounded_in_bytes_and_in_time() {
    let (mut backlog, args) = (Backlog::default(), Cells::numbered([Value::Bytes(vec![0; 64 << 10])]));
    let taken =
        (0..2000).filter(|caller| push(&mut backlog, call(0, *caller, 0, None, args.clone()))).count();
    assert!((1000..=BYTES_MAX / (64 << 10)).contains(&taken), "{taken}");
    (1..EXPIRE_AFTER_SLICES).for_each(|_| backlog.end_slice());
    assert_eq!(run_slice(&mut backlog, |_| SLICE).len(), 1);
    assert!(run_slice(&mut backlog, |_| Duration::ZERO).is_empty() && backlog.is_empty());
}

#[test]
fn large_calls_leave_room_for_other_callers() {
    let (mut backlog, args) = (Backlog::default(), Cells::numbered([Value::Bytes(vec![0; 64 << 10])]));
    for caller in 10..20 {
        while push(&mut backlog, call(0, caller, 0, None, args.clone())) {}
    }
    assert!(backlog.bytes <= BYTES_MAX && is_taken(&mut backlog, 0, 1));
}

/// Bug calls-4: each of the light caller's calls waited for a whole round of the others.
#[test]
fn a_light_callers_burst_runs_at_once_in_a_flooded_zone_until_it_is_light_no_more() {
    for (cost_of_light, expected) in [(QUICK, 20..=20), (4 * QUANTUM, 5..=8)] {
        let (mut backlog, mut runs) = (Backlog::default(), 0);
        for slice in 0..100 {
            (100..200).for_each(|caller| _ = is_taken(&mut backlog, 0, caller));
            assert!(slice != 20 || (0..20).all(|_| is_taken(&mut backlog, 0, 1)));
            let callers = run_slice(&mut backlog, |caller| if caller == 1 { cost_of_light } else { QUANTUM });
            runs += callers.into_iter().filter(|caller| *caller == 1 && slice < 30).count();
        }
        assert!(expected.contains(&runs), "{runs} calls of {cost_of_light:?} ran");
    }
}

/// Bug lease-4.
#[test]
fn a_renewal_does_not_wait_behind_the_verdicts_that_a_publish_asks_for() {
    let mut backlog = Backlog::default();
    let verdict = |player| zonedb_format::request::Presence {
        row: RowId::new(Default::default(), Key(player)),
        online: true,
        needs_admission: true,
        admitted: Some(Default::default()),
        ..Default::default()
    };
    for news in (100..400).map(verdict).chain([verdict(399).beside_verdict()]) {
        let request = Request { ticket: 0, shard: ShardId(0), awaiting: None, ask: Ask::Presence(news) };
        assert!(push(&mut backlog, request));
    }
    let ran = Vec::from_iter((0..5).flat_map(|_| run_slice(&mut backlog, |_| 2 * SLICE)));
    assert!(ran.contains(&399), "{ran:?}");
}

/// Bug surge-1. Each verdict takes two slices' time.
#[test]
fn the_verdicts_that_a_publish_asks_for_get_no_call_refused() {
    let mut backlog = Backlog::default();
    for player in 100..400 {
        let (row, admitted) = (RowId::new(Default::default(), Key(player)), Some(Default::default()));
        let news = zonedb_format::request::Presence { row, admitted, ..Default::default() };
        assert!(push(
            &mut backlog,
            Request { ticket: 0, shard: ShardId(0), awaiting: None, ask: Ask::Presence(news) }
        ));
    }
    assert!((2..100).all(|caller| is_taken(&mut backlog, 0, caller)));
    let cost = |caller| if caller < 100 { QUICK } else { 2 * SLICE };
    let ran = Vec::from_iter((0..301).flat_map(|_| run_slice(&mut backlog, cost)));
    assert_eq!((ran.iter().filter(|caller| **caller < 100).count(), ran.len()), (98, 398));
}
