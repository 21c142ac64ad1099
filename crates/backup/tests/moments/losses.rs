//! Every period that cannot be restored is reported as a gap, whatever its cause.

use super::*;
use crate::timelines::{expire, live};
use zonedb_backup::Receipt;

/// Bug backup-240.
#[test]
fn a_short_period_without_moments_is_reported() {
    assert_ne!(outages::outage(8, [1, 0]), (false, false), "neither restored nor reported");
}

/// Bug record-5.
#[test]
fn a_hole_of_over_three_intervals_is_a_gap() {
    for seconds in 0..8 {
        let mut rig = Rig::new();
        rig.restart(seconds);
        rig.run(4);
        let verified = rig.verify().unwrap();
        let holes = verified.moments.windows(2).filter(|pair| pair[1] - pair[0] > 3 * SECOND);
        let holes = Vec::from_iter(holes.map(|pair| Gap { from: pair[0], to: pair[1] }));
        assert_eq!((&verified.gaps, &rig.agent.status().gaps), (&holes, &holes));
        assert!(seconds < 3 || holes.len() == 1);
    }
}

/// What the world's directory would give back.
fn receipts(rig: &Rig) -> Vec<Receipt> {
    let receipt = rig.location().unwrap().receipt().unwrap().unwrap();
    let receipts = Receipt::all_in(&["here", "there"].map(|location| receipt.command(location)), "here");
    assert_eq!(receipts, [receipt]);
    receipts
}

fn gaps_by(rig: &mut Rig, receipts: &[Receipt]) -> Vec<Gap> {
    for _ in 0..3 {
        rig.run(4);
        let losses = rig.location().unwrap().find_missing(receipts).unwrap();
        losses.into_iter().for_each(|loss| rig.agent.note_loss(loss));
    }
    gaps_after_looking(rig)
}

/// Bug backup-744.
#[test]
fn a_store_that_was_emptied_while_no_agent_ran_has_a_gap() {
    for has_restarted in [false, true] {
        let mut rig = Rig::new();
        let (from, receipts) = (rig.verify().unwrap().moments[0], receipts(&rig));
        rig.lose("");
        if has_restarted {
            rig.begin_timeline();
        }
        rig.restart(0);
        assert_eq!(gaps_by(&mut rig, &receipts), [Gap { from, to: rig.verify().unwrap().moments[0] }]);
    }
}

#[test]
fn a_timeline_that_has_gone_whole_is_a_gap_and_one_that_has_expired_is_not() {
    for is_lost in [false, true] {
        let (mut rig, timeline, _) = live();
        let receipts = receipts(&rig);
        rig.start_world(0);
        rig.run(20);
        match is_lost {
            true => rig.lose(&format!("{timeline}/")),
            false => expire(&rig, 5).unwrap(),
        }
        let gaps = gaps_by(&mut rig, &receipts);
        assert_eq!((gaps.len(), gaps), (is_lost.into(), rig.verify().unwrap().gaps));
    }
}

/// Bug backup-744. The second game is replaced within one base.
#[test]
fn damage_to_any_older_object_becomes_a_gap_of_just_the_moments_that_need_it() {
    for has_restarted in [false, true] {
        let aged = || {
            let mut rig = Rig::new();
            rig.settings.snapshot_every = 12 * SECOND;
            rig.restart(0);
            for seconds in [10, 3] {
                rig.run(seconds);
                rig.publish();
            }
            rig.run(12);
            let older = Vec::from_iter(rig.store.objects().keys().filter(|it| it.contains('/')).cloned());
            if has_restarted {
                rig.start_world(0);
            }
            rig.run(25);
            (rig, older)
        };
        for name in aged().1.iter().filter(|name| has_restarted || !name.starts_with("games/000003")) {
            let (mut rig, _) = aged();
            let moments = rig.verify().unwrap().moments;
            rig.store.objects().get_mut(name).unwrap().truncate(30);
            let gaps = gaps_after_looking(&mut rig);
            for time in moments {
                let is_restored = rig.restore(Target::At(time)).is_ok_and(|it| it.time == time);
                // Only a restore shows whether the last moment before a publish needs the new game.
                if name.starts_with("games") && is_restored && gaps.iter().any(|it| it.from + SECOND == time)
                {
                    continue;
                }
                let holds =
                    |gap: &Gap| time < gap.to && (gap.from < time || gap.from == time && !is_restored);
                assert_ne!(is_restored, gaps.iter().any(holds), "{name}: {time:?} and {gaps:?}");
            }
        }
    }
}

#[test]
fn a_loss_before_all_the_listed_gaps_is_counted_once() {
    let mut rig = Rig::new();
    rig.run(12);
    let lost = rig.names("log/000000000").swap_remove(2);
    for _ in 0..20 {
        rig.restart(4);
        rig.run(3);
    }
    let count = rig.agent.status().gap_count;
    rig.lose(&lost);
    (0..3).for_each(|_| look_for_losses(&mut rig));
    assert_eq!(rig.agent.status().gap_count, count + 1);
}

/// Bug stores-9.
#[test]
fn a_loss_in_a_timeline_that_is_kept_for_longer_than_the_present_one_is_listed() {
    for lost in ["", "bases"] {
        let (mut rig, timeline, _) = live();
        rig.backup().record_keep(3600 * SECOND).unwrap();
        let (receipts, moment) = (receipts(&rig), rig.agent.status().newest.unwrap());
        rig.settings.keep = 6 * SECOND;
        rig.start_world(0);
        rig.run(30);
        rig.backup().prune(6 * SECOND).unwrap();
        rig.lose(&format!("{timeline}/{lost}"));
        let mut losses = rig.location().unwrap().find_missing(&receipts).unwrap();
        losses.extend(rig.location().unwrap().find_losses(&mut Inspection::default()).unwrap());
        losses.into_iter().for_each(|loss| rig.agent.note_loss(loss));
        rig.run(3);
        assert!(rig.agent.status().gaps.iter().any(|gap| (gap.from..gap.to).contains(&moment)), "{lost}");
    }
}
