//! Logs that end at one stamp raise no false alarm, and hide no real fault.

use crate::support::{Run, last_stamps};
use zonedb_checker::{Promise, Record, ShardLog, Verdict};
use zonedb_format::log::{Batch, Cause, Story, Txn};
use zonedb_model::{Stamp, codec};

/// The verdict on the logs alone, each ended at the stamp that `end` gives for it.
fn audit(record: &Record, end: impl Fn(&ShardLog) -> Stamp) -> Verdict {
    let mut logs = record.logs.clone();
    logs.iter_mut().for_each(|log| log.end_at(end(log)));
    zonedb_checker::check(&Record { setting: record.setting.clone(), logs, clients: Vec::new() })
}

fn says(verdict: &Verdict, promise: Promise, what: &str) -> bool {
    verdict.violations.iter().any(|it| it.promise == promise && it.what.contains(what))
}

/// A copy of the record in which the story of every transaction with this stamp is changed.
fn with_story(record: &Record, stamp: Stamp, change: impl Fn(&mut Story)) -> Record {
    let mut record = record.clone();
    for batch in record.logs.iter_mut().flat_map(|log| &mut log.batches) {
        let mut stories = Vec::new();
        for (txn, mut story) in batch.txns().flatten().zip(batch.stories().flatten()) {
            if txn.stamp == stamp {
                change(&mut story);
            }
            codec::append(&story, &mut stories);
        }
        *batch = Batch { stories: stories.into(), ..batch.clone() };
    }
    record
}

#[test]
fn one_cut_raises_no_false_alarm_and_shows_a_lost_message_and_a_forged_one() {
    let run = Run::of("smoke");
    let (mut record, ends) = (run.recording.record.clone(), last_stamps(&run.recording));
    let cut = *ends.iter().max().unwrap();
    assert!(ends.iter().filter(|end| **end == cut).count() > ends.len() / 2, "{ends:?}");

    let is_message = |(txn, story): &(Txn, Story)| {
        matches!(story.cause, Cause::Message { .. }) && txn.received.is_some() && story.sent.is_empty()
    };
    let mut takings: Vec<_> = run.transactions().filter(is_message).collect();
    takings.sort_by_key(|(txn, _)| txn.stamp);
    let (taking, story) = &takings[takings.len() / 2];
    let Cause::Message { row_message, .. } = &story.cause else { unreachable!() };
    let is_sending = |(txn, story): &(Txn, Story)| {
        txn.stamp < taking.stamp && story.sent.iter().any(|it| it.row_message.id == row_message.id)
    };
    let sent = run.transactions().filter(is_sending).map(|(txn, _)| txn.stamp).max().unwrap();

    let lost = with_story(&record, taking.stamp, |story| story.cause = Cause::Upkeep);
    assert!(says(&audit(&lost, |_| cut), Promise::L1, "never landed"));

    // From here on the logs end while the world is still at play, so nothing is due.
    record.setting.due = None;
    let (sender, before) = (taking.received.unwrap().from, Stamp(sent.0 - 1));
    let ragged = audit(&record, |log| if log.shard == sender { before } else { taking.stamp });
    assert!(says(&ragged, Promise::C7, "taken more often than it was sent"));
    for cut in [before, sent, taking.stamp, takings[takings.len() / 4].0.stamp] {
        let verdict = audit(&record, |_| cut);
        assert!(verdict.held() && verdict.counts.transactions > 0, "{verdict}");
    }
    let forged = with_story(&record, sent, |story| story.sent.clear());
    assert!(says(&audit(&forged, |_| taking.stamp), Promise::C7, "taken more often than it was sent"));
}
