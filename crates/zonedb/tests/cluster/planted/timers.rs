//! Faults in timers. The record's one line of chat has faded.

use super::*;
use zonedb_format::log::{Cause, Change, TimerRequest};
use zonedb_model::{ShardId, Stamp, Timestamp};

impl Forgery {
    fn story_in(&mut self, shard: ShardId, such: impl Fn(&Txn, &Story) -> bool) -> &mut Story {
        &mut self.log(shard).iter_mut().rev().find(|(txn, story)| such(txn, story)).unwrap().1
    }

    fn setting_of_timer(&mut self) -> &mut Story {
        self.story_in(A, |_, story| !story.timers.is_empty())
    }

    fn firing(&mut self) -> &mut Story {
        self.story_in(A, |_, story| matches!(story.cause, Cause::Timer { .. }))
    }

    /// Makes the walker's last departure from B set a timer that has long been due. The walker then rests in A.
    fn set_timer_on_the_way(&mut self) {
        let departs = |txn: &Txn, _: &Story| {
            txn.changes.iter().any(|it| matches!(it, Change::Depart { .. }) && it.row() == walker())
        };
        let story = self.story_in(B, departs);
        story.time = Timestamp(1);
        story.timers.push((walker(), TimerRequest::Set { handler: "wake".into(), delay_micros: 5 }));
    }

    fn fire_in_a(&mut self, row: RowId, handler: &str) {
        let log = self.log(A);
        let (txn, story) = log.last().unwrap().clone();
        let cause = Cause::Timer { row, handler: handler.into() };
        let story = Story { time: story.time, cause, ..Story::default() };
        log.push((Txn { stamp: Stamp(txn.stamp.0 + 1), ..Txn::default() }, story));
    }
}

#[track_caller]
fn is_caught_saying(what: &str, plant: impl FnOnce(&mut Forgery)) {
    let verdict = is_caught_as(Promise::C9, plant);
    assert!(verdict.to_string().contains(what), "{verdict}");
}

#[test]
fn c9_a_timer_that_fired_early() {
    is_caught_saying("early", |forgery| forgery.firing().time = forgery.setting_of_timer().time);
}

#[test]
fn c9_a_timer_that_fired_twice() {
    is_caught_saying("had fired already", |forgery| {
        let Cause::Timer { row, .. } = forgery.firing().cause else { unreachable!() };
        forgery.fire_in_a(row, "fade");
    });
}

#[test]
fn c9_a_timer_that_fired_though_it_was_cancelled() {
    is_caught_saying("been cancelled", |forgery| {
        let timers = &mut forgery.setting_of_timer().timers;
        timers.push((timers[0].0, TimerRequest::Cancel { handler: "fade".into() }));
    });
}

#[test]
fn c9_a_timer_that_the_log_omits() {
    is_caught_saying("lacks its timer", |forgery| forgery.setting_of_timer().timers.clear());
}

#[test]
fn c9_a_timer_is_followed_from_one_part_of_a_run_to_another() {
    let lost_timers = |fires: bool| {
        let mut forgery = Forgery::new();
        forgery.set_timer_on_the_way();
        if fires {
            forgery.fire_in_a(walker(), "wake");
        }
        let record = forgery.pack(Detail::Calls);
        let part = |log: &zonedb_checker::ShardLog| {
            let setting =
                zonedb_checker::Setting { audited: Some(vec![log.shard]), ..record.setting.clone() };
            zonedb_checker::History::new(&setting, std::slice::from_ref(log)).audit()
        };
        let verdict = record.logs.iter().map(part).fold(Verdict::default(), Verdict::merge).conclude();
        verdict.broken.get(&Promise::C9).copied()
    };
    assert_eq!([lost_timers(true), lost_timers(false)], [None, Some(1)]);
}
