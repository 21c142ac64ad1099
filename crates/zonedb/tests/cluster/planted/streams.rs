//! Faults in frames.

use super::*;
use std::time::Duration;
use zonedb_checker::Outage;
use zonedb_format::log::Change;
use zonedb_protocol::{At, ClientMessage, Error, ErrorCode, Reset};

impl Forgery {
    /// The walker's first arrival in B.
    fn arrival(&self) -> At {
        let arrives = |change: &Change| matches!(change, Change::Arrive(row) if row.cells.place() == zonedb_model::Place::At(at(101, 50)));
        let index = self.logs[1].iter().position(|(txn, _)| txn.changes.iter().any(arrives)).unwrap();
        At { shard: B, position: Position(index as u64 + 1) }
    }

    /// Makes the watcher's last frames come an hour late, where ten minutes would be too long.
    fn delay_the_end(&mut self) {
        self.record.setting.patience = Some(Duration::from_secs(600));
        self.record.setting.clock_error = Duration::from_secs(1);
        let last_step = self.frame_with(95).clone();
        let is_other = |(_, event): &&mut (Moment, Event)| {
            *event != Event::Received(Cow::Owned(ServerMessage::Frame(last_step.clone())))
        };
        self.clients[WATCHER]
            .iter_mut()
            .skip_while(is_other)
            .for_each(|(now, _)| *now = *now + Duration::from_secs(3600));
    }

    fn outage(&mut self, shard: zonedb_model::ShardId) {
        let from = self.record.setting.due.unwrap() + Duration::from_secs(10);
        self.record.setting.outages.push(Outage {
            shard: Some(shard),
            from,
            until: from + Duration::from_secs(3500),
        });
    }
}

#[test]
fn c4_half_a_transaction_in_a_frame() {
    is_caught_as(Promise::C4, |forgery| {
        forgery.edit_step(92, |ops, _| {
            _ = ops.remove(ops.iter().position(|op| matches!(op, Op::Insert { .. })).unwrap())
        });
    });
}

#[test]
fn s1_two_changes_swapped() {
    is_caught_as(Promise::S1, |forgery| forgery.edit_step(92, |ops, step| ops.swap(step, step + 1)));
}

#[test]
fn s1_a_frontier_that_goes_back() {
    is_caught_as(Promise::S1, |forgery| forgery.frame_with(95).frontier.set(B, Position(0)));
}

#[test]
fn s2_a_dropped_change() {
    let verdict =
        is_caught_as(Promise::S2, |forgery| forgery.edit_step(102, |ops, step| _ = ops.remove(step)));
    let violation = verdict.violations.iter().find(|violation| violation.promise == Promise::S2).unwrap();
    assert_eq!(
        (violation.client, violation.row, violation.positions[0].0),
        (Some(Key(4)), Some(walker()), B)
    );
}

#[test]
fn s2_two_changes_merged() {
    let verdict =
        is_caught_as(Promise::S2, |forgery| forgery.edit_step(92, |ops, step| _ = ops.remove(step)));
    assert!(!verdict.broken.contains_key(&Promise::R1), "every result is still true");
}

#[test]
fn s2_a_dropped_change_in_a_transcript_without_rows() {
    let mut forgery = Forgery::new();
    forgery.edit_step(92, |ops, step| _ = ops.remove(step));
    assert_broken(Promise::S2, &forgery.pack(Detail::Frontiers));
}

#[test]
fn s3_a_doubled_change() {
    is_caught_as(Promise::S3, |forgery| forgery.edit_step(92, |ops, step| ops.insert(step, ops[step])));
}

#[test]
fn s3_a_change_that_comes_again_in_a_later_frame() {
    is_caught_as(Promise::S3, |forgery| {
        let earlier = forgery.frame_with(102).sections[0].ops.0.clone();
        let ops = &mut forgery.frame_with(95).sections[0].ops;
        *ops = Ops([&earlier[..], &ops.0].concat().into());
    });
}

#[test]
fn s4_a_silent_skip_on_resume() {
    is_caught_as(Promise::S4, |forgery| forgery.edit_step(92, |ops, step| drop(ops.drain(..step))));
}

#[test]
fn s5_a_snapshot_older_than_the_clients_own_write() {
    is_caught_as(Promise::S5, |forgery| {
        let events = &mut forgery.clients[WALKER];
        let is_answer = |(_, event): &(Moment, Event)| matches!(event, Event::Received(message) if matches!(**message, ServerMessage::Answer { .. }));
        let answer = events.remove(events.iter().rposition(is_answer).unwrap());
        events.insert(0, answer);
    });
}

#[test]
fn s6_a_cut_within_retention() {
    let verdict = is_caught_as(Promise::S6, |forgery| {
        let snapshot = forgery.frames(WATCHER).next().unwrap().sections.clone();
        let frame = forgery.frame_with(92);
        (frame.reset, frame.sections) = (Some(Reset::Expired), snapshot);
    });
    assert!(verdict.broken.contains_key(&Promise::S4), "its token was good");
}

#[test]
fn s6_a_cut_within_retention_while_clocks_may_be_wrong_by_more_than_the_retention() {
    is_caught_as(Promise::S6, |forgery| {
        let snapshot = forgery.frames(WATCHER).next().unwrap().sections.clone();
        let frame = forgery.frame_with(92);
        (frame.reset, frame.sections) = (Some(Reset::Expired), snapshot);
        forgery.record.setting.clock_error = 2 * forgery.record.setting.retention;
        for log in &mut forgery.record.logs {
            log.commit_times = log.batches.iter().map(|batch| (batch.last(), Moment(0))).collect();
        }
    });
}

#[test]
fn s6_a_snapshot_that_is_not_told_as_a_cut() {
    is_caught_as(Promise::S6, |forgery| forgery.frame_with(95).sections[0].fresh = true);
}

#[test]
fn s6_a_subscription_that_fails_for_no_reason() {
    is_caught_as(Promise::S6, |forgery| {
        let (id, error) =
            (forgery.frame_with(95).sections[0].subscription, Error::new(ErrorCode::Overloaded, ""));
        let failure = Event::Received(Cow::Owned(ServerMessage::SubscriptionFailed { id, error }));
        forgery.clients[WATCHER].push((forgery.record.setting.due.unwrap(), failure));
    });
}

#[test]
fn s7_a_forged_token_that_is_accepted() {
    is_caught_as(Promise::S7, |forgery| {
        for (_, event) in &mut forgery.clients[WATCHER] {
            if let Event::Sent(Cow::Owned(ClientMessage::Hello(hello))) = event
                && let Some(token) = &mut hello.token
            {
                token.seal = vec![0; 16].into();
            }
        }
    });
}

#[test]
fn r1_a_stale_row() {
    is_caught_as(Promise::R1, |forgery| {
        forgery.edit_step(93, |ops, step| {
            let Op::Update { cells: older, .. } = ops[step] else { unreachable!() };
            let Some(Op::Update { cells, .. }) = ops.iter_mut().find(|op| is_step(op, 94)) else {
                unreachable!()
            };
            *cells = older;
        });
    });
}

#[test]
fn r1_a_row_that_should_not_be_there() {
    is_caught_as(Promise::R1, |forgery| {
        forgery.edit_step(95, |ops, step| {
            let Op::Update { cells, .. } = ops[step] else { unreachable!() };
            ops.push(Op::Enter { id: RowId::new(PLAYER, Key(99)), cells });
        });
    });
}

#[test]
fn r1_a_row_that_is_let_slip_within_one_frame() {
    is_caught_as(Promise::R1, |forgery| {
        forgery.edit_step(95, |ops, step| {
            let (Op::Update { cells, .. }, id) = (ops[step], RowId::new(PLAYER, Key(99))) else {
                unreachable!()
            };
            ops.extend([Op::Enter { id, cells }, Op::Leave { id }]);
        });
    });
}

#[test]
fn r2_a_frontier_that_lacks_a_zone_in_view() {
    is_caught_as(Promise::R2, |forgery| {
        forgery.frames(WALKER).for_each(|frame| frame.frontier.retain(|shard| shard != B))
    });
}

#[test]
fn r3_a_row_shown_twice() {
    is_caught_as(Promise::R3, |forgery| {
        let arrival = forgery.arrival();
        forgery.edit_step(102, |ops, step| {
            let Op::Update { id, cells, .. } = ops[step] else { unreachable!() };
            ops.insert(step, Op::Insert { at: arrival, id, cells });
        });
    });
}

#[test]
fn r3_an_arrival_shown_before_its_departure() {
    is_caught_as(Promise::R3, |forgery| {
        let arrival = forgery.arrival();
        forgery.frames(WATCHER).next().unwrap().frontier.set(B, arrival.position);
    });
}

#[test]
fn r4_a_row_missing_in_mid_move() {
    is_caught_as(Promise::R4, |forgery| {
        forgery.edit_step(101, |ops, step| {
            let Op::Update { at, id, .. } = ops[step] else { unreachable!() };
            ops[step] = Op::Remove { at, id };
        });
    });
}

#[test]
fn r4_a_release_shown_before_its_arrival() {
    is_caught_as(Promise::R4, |forgery| {
        let end_of_a = Position(forgery.logs[0].len() as u64);
        forgery.frame_with(101).frontier.set(A, end_of_a);
    });
}

#[test]
fn r5_a_row_that_goes_back_between_two_shards() {
    let verdict = is_caught_as(Promise::R5, |forgery| {
        let shard = |op: &Op| {
            if let Op::Insert { at, .. } | Op::Update { at, .. } = op { at.shard } else { unreachable!() }
        };
        forgery.edit_step(92, |ops, _| ops.sort_by_key(shard));
    });
    let has =
        |words| verdict.violations.iter().any(|it| it.promise == Promise::S1 && it.what.contains(words));
    assert!(!has("out of order"), "each shard's changes are still in order");
    assert!(has("a later timestamp"), "but the section's are not");
}

#[test]
fn l1_a_stream_that_goes_quiet() {
    is_caught_as(Promise::L1, |forgery| {
        let last = Event::Received(Cow::Owned(ServerMessage::Frame(forgery.frame_with(95).clone())));
        let events = &mut forgery.clients[WATCHER];
        events.truncate(events.iter().position(|(_, event)| *event == last).unwrap());
    });
}

#[test]
fn l2_a_client_with_a_good_link_that_is_kept_waiting() {
    is_caught_as(Promise::L2, Forgery::delay_the_end);
}

#[test]
fn l2_memory_without_bound() {
    is_caught_as(Promise::L2, |forgery| forgery.record.setting.memory_peak_and_limit_bytes = Some((2, 1)));
}

#[test]
fn l3_a_stream_that_waits_for_a_shard_that_it_does_not_touch() {
    is_caught_as(Promise::L3, |forgery| {
        forgery.delay_the_end();
        forgery.outage(FAR);
    });
    let mut excused = Forgery::new();
    excused.delay_the_end();
    excused.outage(A);
    let unannounced = check(&excused.pack(Detail::Everything));
    assert_eq!(Vec::from_iter(unannounced.broken.into_keys()), [Promise::ST1]);
    for is_in_time in [true, false] {
        let mut excused = Forgery::new();
        excused.delay_the_end();
        excused.outage(A);
        let events = &mut excused.clients[WATCHER];
        let delayed =
            events.iter().position(|(now, _)| *now >= Moment(0) + Duration::from_secs(3600)).unwrap();
        let news = [(events[delayed - usize::from(is_in_time)].0, vec![A]), (events[delayed].0, Vec::new())]
            .map(|(now, shards)| (now, Event::Received(Cow::Owned(ServerMessage::Stalled(shards)))));
        events.splice(delayed..delayed, news);
        let verdict = check(&excused.pack(Detail::Everything));
        assert_eq!(verdict.held(), is_in_time, "{verdict}");
    }
}
