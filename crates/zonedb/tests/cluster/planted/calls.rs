//! Faults in answers and in logs.

use super::*;
use std::time::Duration;
use zonedb_checker::Outage;
use zonedb_format::log::{Cause, Change};
use zonedb_format::request::Outcome;
use zonedb_model::{ColumnId, ShardId, Stamp};
use zonedb_protocol::{Answer, Error, ErrorCode};

const GOLD: ColumnId = ColumnId(2);

impl Forgery {
    fn last_answer(&mut self) -> &mut Answer {
        let answer = |message| {
            if let &mut ServerMessage::Answer { ref mut answer, .. } = message { Some(answer) } else { None }
        };
        self.received(WALKER).rev().find_map(answer).unwrap()
    }

    pub(super) fn log(&mut self, shard: ShardId) -> &mut Vec<(Txn, Story)> {
        &mut self.logs[usize::from(shard.0)]
    }

    fn last(&mut self, shard: ShardId, such: impl Fn(&Txn, &Cause) -> bool) -> &mut (Txn, Story) {
        self.log(shard).iter_mut().rev().find(|(txn, story)| such(txn, &story.cause)).unwrap()
    }

    /// Appends such a transaction of a shard to its log again.
    fn repeat(&mut self, shard: ShardId, such: impl Fn(&Txn, &Cause) -> bool) -> &mut (Txn, Story) {
        let (txn, story) = self.last(shard, such).clone();
        self.log(shard).push_mut((Txn { stamp: Stamp(u64::MAX), ..txn }, story))
    }

    /// The gift between the two players of A.
    fn gift(&mut self) -> &mut Txn {
        &mut self.last(A, |txn, cause| is_call(cause, "give") && txn.changes.len() == 2).0
    }
}

fn is_call(cause: &Cause, wanted: &str) -> bool {
    matches!(cause, Cause::Call { name, .. } if name == wanted)
}

fn is_rejected(_: &Txn, cause: &Cause) -> bool {
    matches!(cause, Cause::Call { outcome: Outcome::Rejected(_), .. })
}

#[test]
fn c1_a_call_that_was_refused_and_ran() {
    is_caught_as(Promise::C1, |forgery| {
        *forgery.last_answer() = Answer::Refused(Error::new(ErrorCode::Overloaded, ""))
    });
}

#[test]
fn c1_a_call_that_committed_and_was_answered_as_rejected() {
    is_caught_as(Promise::C1, |forgery| {
        let Answer::Committed { shard, position, .. } = *forgery.last_answer() else { unreachable!() };
        *forgery.last_answer() = Answer::Rejected { shard, position, reason: "out of range".into() };
        forgery.clients[WALKER].retain(|(_, event)| !matches!(event, Event::Reported { .. }));
    });
}

#[test]
fn c1_a_call_that_ran_though_the_rules_say_no() {
    is_caught_as(Promise::C1, |forgery| {
        let Cause::Call { outcome, .. } = &mut forgery.last(A, is_rejected).1.cause else { unreachable!() };
        *outcome = Outcome::Committed(Value::Null);
    });
}

#[test]
fn c2_an_answer_that_names_another_transactions_position() {
    is_caught_as(Promise::C2, |forgery| {
        let Answer::Committed { position, .. } = forgery.last_answer() else { unreachable!() };
        *position = position.previous();
    });
}

#[test]
fn c2_a_position_with_two_contents() {
    let mut forgery = Forgery::new();
    let other = batch(1, &forgery.log(A)[1]);
    let mut record = forgery.pack(Detail::Everything);
    record.logs[0].batches.push(other);
    assert_broken(Promise::C2, &record);
}

#[test]
fn c3_a_lost_committed_call() {
    let verdict = is_caught_as(Promise::C3, |forgery| {
        let last_call = forgery.log(A).iter().rposition(|(_, story)| is_call(&story.cause, "move")).unwrap();
        forgery.log(A).truncate(last_call);
    });
    assert!(verdict.broken.contains_key(&Promise::C2), "it had been shown, too");
}

#[test]
fn c3_a_replica_that_has_lost_a_row() {
    let mut record = RECORD.clone();
    record.logs[0].later[0].rows.pop();
    assert_broken(Promise::C3, &record);
}

#[test]
fn c4_half_a_transaction_in_the_log() {
    is_caught_as(Promise::C4, |forgery| drop(forgery.gift().changes.pop()));
}

#[test]
fn c4_a_player_that_leaves_without_its_items() {
    is_caught_as(Promise::C4, |forgery| {
        let (departure, _) =
            forgery.last(B, |txn, _| matches!(txn.changes.first(), Some(Change::Depart { .. })));
        departure.changes.retain(
            |change| matches!(change, Change::Depart { transit, .. } if transit.row.id.table() == PLAYER),
        );
    });
}

#[test]
fn c5_a_call_that_ran_twice() {
    is_caught_as(Promise::C5, |forgery| _ = forgery.repeat(A, is_rejected));
}

#[test]
fn c5_two_calls_that_ran_out_of_order() {
    is_caught_as(Promise::C5, |forgery| {
        let log = forgery.log(A);
        let rejected = log.iter().position(|(txn, story)| is_rejected(txn, &story.cause)).unwrap();
        let (txn, story) = log.remove(rejected);
        log.push((Txn { stamp: Stamp(u64::MAX), ..txn }, story));
    });
}

#[test]
fn c6_a_call_that_ran_on_a_copy_that_had_left() {
    is_caught_as(Promise::C6, |forgery| {
        let (_, story) = forgery.repeat(B, |txn, cause| {
            is_call(cause, "move") && matches!(txn.changes[..], [Change::Update { .. }])
        });
        let Cause::Call { id, .. } = &mut story.cause else { unreachable!() };
        id.number = 1000;
    });
}

#[test]
fn c7_gold_from_nowhere() {
    let verdict = is_caught_as(Promise::C7, |forgery| {
        let Some(Change::Update { new, .. }) = forgery
            .gift()
            .changes
            .iter_mut()
            .find(|change| !matches!(change, Change::Update { id, .. } if *id == walker()))
        else {
            unreachable!()
        };
        *new = Cells::new([(GOLD, Value::Int(9999))]);
    });
    assert!(verdict.violations.iter().any(|violation| violation.what.contains("8994 gold")), "{verdict}");
}

#[test]
fn c7_a_row_message_that_took_effect_twice() {
    let verdict = is_caught_as(Promise::C7, |forgery| {
        let next = forgery
            .log(B)
            .iter()
            .filter(|(txn, _)| txn.received.is_some_and(|receipt| receipt.from == A))
            .count()
            + 1;
        let (txn, _) =
            forgery.repeat(B, |txn, cause| matches!(cause, Cause::Message { .. }) && !txn.changes.is_empty());
        txn.received = Some(zonedb_format::log::Receipt { from: A, seq: zonedb_model::Seq(next as u64) });
    });
    assert!(verdict.violations.iter().any(|violation| violation.what.contains("more often")), "{verdict}");
}

#[test]
fn c7_an_item_lost_in_a_move() {
    is_caught_as(Promise::C7, |forgery| {
        let (arrival, _) = forgery.last(A, |txn, _| matches!(txn.changes.first(), Some(Change::Arrive(_))));
        arrival.changes.retain(|change| matches!(change, Change::Arrive(row) if row.id.table() == PLAYER));
    });
}

#[test]
fn c8_an_acknowledgement_from_a_shard_that_could_not_sync() {
    is_caught_as(Promise::C8, |forgery| {
        let until = forgery.record.setting.due.unwrap();
        forgery.record.setting.outages.push(Outage { shard: Some(A), from: Moment(0), until });
    });
}

#[test]
fn c8_a_call_that_hangs_instead_of_being_refused() {
    is_caught_as(Promise::C8, |forgery| {
        let from = forgery.record.setting.due.unwrap();
        forgery.record.setting.outages.push(Outage {
            shard: Some(A),
            from,
            until: from + Duration::from_secs(10),
        });
        let (name, args) = walk(at(1, 1));
        let call = zonedb_protocol::Call {
            number: 1000,
            name: name.into(),
            args,
            settled_below: 1000,
            born: Default::default(),
        };
        let sent = Event::Sent(Cow::Owned(zonedb_protocol::ClientMessage::Call(call)));
        forgery.clients[WALKER].push((from + Duration::from_secs(3), sent));
    });
}

#[test]
fn l1_a_row_message_that_never_lands() {
    is_caught_as(Promise::L1, |forgery| {
        let (txn, story) =
            forgery.last(B, |txn, cause| matches!(cause, Cause::Message { .. }) && !txn.changes.is_empty());
        txn.changes.clear();
        story.cause = Cause::Upkeep;
    });
}
