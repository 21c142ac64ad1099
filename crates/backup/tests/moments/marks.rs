//! Bug backup-11: the mark by which a copy of the world is known once it has trimmed its logs.

use super::*;

/// What a process that has just started makes of the world.
fn first_look(rig: &Rig) -> Verdict {
    look(rig, &mut Standby::default())
}

fn is_refused(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Refused(error) if error.to_string().contains("a mark that this world lacks"))
}

/// A world that has a row in its backup, and whose logs say nothing.
fn trimmed() -> Rig {
    let mut rig = Rig::new();
    rig.start_process().unwrap();
    rig.plant(key_at(0, 0), 0);
    rig.run(4);
    rig.has_trimmed = true;
    rig
}

#[test]
fn a_copy_that_has_overtaken_the_backup_and_trimmed_its_logs_cannot_claim_it() {
    assert!(open_bugs::backup_withstands_copy(3, true, false), "the copy has taken the backup");
}

/// The world makes a row in every step, and is copied after each. Its agent may be killed after any.
#[test]
fn the_world_always_passes_and_no_copy_does_that_lacks_a_row_of_the_newest_moment() {
    let (mut rig, mut copies) = (trimmed(), Vec::new());
    for n in 1..400 {
        copies.push((rig.marks.clone(), n));
        rig.plant(key_at(0, n), 0);
        rig.step();
        assert_eq!(first_look(&rig), Verdict::Passed);
        if n % 10 == 0 {
            let (own, stored) = (rig.marks.clone(), keys(&rig.restore(Target::Latest).unwrap()).len());
            if let Some((marks, _)) = copies.iter().rfind(|(_, rows)| *rows < stored) {
                rig.marks = marks.clone();
                assert!(is_refused(first_look(&rig)), "the copy has taken the backup");
            }
            rig.marks = own;
        }
    }
}

#[test]
fn a_copy_gains_nothing_by_a_backup_of_its_own_and_may_be_vouched_for() {
    let mut rig = trimmed();
    let copied = rig.marks.clone();
    rig.run(3);
    let live = std::mem::take(&mut rig.store);
    rig.marks = copied;
    rig.start_process().unwrap();
    rig.run(30);
    rig.store = live;
    assert!(is_refused(first_look(&rig)));
    rig.lose("origin");
    rig.start_process().unwrap();
    rig.run(4);
    assert_eq!(first_look(&rig), Verdict::Passed);
}

#[test]
fn a_stopped_directory_stops_no_backup_and_delays_only_a_start_that_nothing_else_can_justify() {
    let mut rig = trimmed();
    let copied = rig.marks.clone();
    rig.run(3);
    rig.is_directory_stopped = true;
    rig.start_process().unwrap();
    rig.run(20);
    assert!(rig.agent.status().is_current() && rig.agent.status().gap_count == 0);
    // This replica may be of a copy, or only late.
    rig.marks = copied;
    assert_eq!(first_look(&rig), Verdict::AwaitsDirectory);
    rig.has_trimmed = false;
    assert_eq!(first_look(&rig), Verdict::Passed);
    rig.is_directory_stopped = false;
    assert!(is_refused(first_look(&rig)));
}

#[test]
fn a_deposed_writer_of_the_directory_gets_no_world_refused() {
    let rig = trimmed();
    let ends = rig.backup().log_ends().unwrap();
    let judge = |terms: &[u64]| {
        let answer = |(node, term): (u32, &u64)| {
            let mut answer = rig.compare(&ends.tips).pop_first().unwrap().1;
            let quorums = Vec::from_iter((node == 1).then(|| [1, 2, 3].map(NodeId).to_vec()));
            answer.survey.directory = Some(
                zonedb_model::backup::DirectorySurvey { term: *term, quorums, marks: Vec::new() }.into(),
            );
            (NodeId(node), answer)
        };
        ends.judge_mark(&(1..).zip(terms).map(answer).collect())
    };
    assert_eq!((judge(&[4]), judge(&[4, 5])), (Ok(false), Ok(false)));
    assert!(judge(&[4, 4]).is_err());
}

#[test]
fn a_running_agent_and_a_standby_follow_a_loss_of_data_in_the_directory() {
    let (mut rig, mut standby) = (trimmed(), Standby::default());
    assert_eq!(look(&rig, &mut standby), Verdict::Passed);
    let copied = rig.marks.clone();
    rig.run(10);
    rig.marks.clear();
    assert_eq!(look(&rig, &mut standby), Verdict::Passed);
    rig.run(2);
    assert_eq!((first_look(&rig), rig.agent.status().gap_count), (Verdict::Passed, 0));
    rig.marks = copied;
    assert!(is_refused(first_look(&rig)), "the count has begun again");
}
