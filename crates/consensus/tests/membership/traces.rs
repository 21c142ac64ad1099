//! Single histories, which take the wide bounds many minutes to reach. See `journal/bugs/x-model-bounds.md`.

use crate::bounds::Bounds;
use crate::model::{Group, NOTHING_LOST, Step};
use crate::state::State;
use crate::{AN_UNNOTICED_CLONE, AN_UNNOTICED_DISK_IN_A_MOVE};
use stateright::Model;

const CALL: Step = Step::Call { who: 2 };
const COMMIT: Step = Step::Accept { who: 1, term: 1, index: 2 };
const GO_BACK: Step = Step::Lose { machine: 2, kept: [1, 0], is_noticed: false };
const ELECTION: [Step; 3] =
    [Step::Campaign { who: 0, term: 2 }, Step::Vote { who: 2, term: 2, candidate: 0 }, Step::Win { who: 0 }];

/// Replica 2 hears only this witness, and goes on by an operator's word.
const fn waive_all_but(witness: usize) -> Step {
    Step::Hear { who: 2, witness, map: None, forgets: false, waives: true }
}

fn allows(group: &Group, state: &State, step: Step) -> bool {
    let mut steps = Vec::new();
    group.actions(state, &mut steps);
    steps.contains(&step)
}

#[track_caller]
fn follow(group: &Group, mut state: State, steps: &[Step]) -> State {
    for &step in steps {
        assert!(allows(group, &state, step), "the model does not allow {step:?}");
        state = group.next_state(&state, step).unwrap();
    }
    state
}

fn has_lost_an_entry(group: &Group, state: &State) -> bool {
    !(group.property(NOTHING_LOST).condition)(group, state)
}

#[test]
fn the_loss_of_a_clones_disk_does_not_mend_an_original_that_has_gone_back() {
    let group = Group::new(Bounds { losses: 3, ..AN_UNNOTICED_CLONE });
    let clone = Step::Replace { who: 2, kept: 1, is_noticed: false };
    let lose_clone = Step::Lose { machine: 2, kept: [1, 0], is_noticed: true };
    let state = follow(&group, group.init_states().remove(0), &[CALL, COMMIT, GO_BACK, clone, lose_clone]);
    assert!(!allows(&group, &state, waive_all_but(2)), "a waiver is allowed beside an unnoticed rollback");

    let waived = group.next_state(&state, waive_all_but(2)).unwrap();
    assert!(has_lost_an_entry(&group, &follow(&group, waived, &ELECTION)));
}

/// That loss needs no clone. The two replicas that run are in the very same state if the call never left its writer.
#[test]
fn a_waiver_beside_an_unnoticed_rollback_looks_like_one_after_a_crash() {
    let group = Group::new(Bounds { slow_syncs: true, restarts: 1, ..AN_UNNOTICED_CLONE });
    let start = group.init_states().remove(0);
    let crashed = follow(&group, start.clone(), &[CALL, Step::Restart { who: 2 }, waive_all_but(0)]);
    let gone_back = follow(&group, start, &[CALL, Step::Sync { who: 2, index: 2 }, COMMIT, GO_BACK]);
    let mut gone_back = group.next_state(&gone_back, waive_all_but(0)).unwrap();
    // The model numbers only the starts on lost disks, where the server numbers every start.
    gone_back.replicas.iter_mut().for_each(|replica| replica.crash_vector = Default::default());
    assert!([0, 2].into_iter().all(|who| crashed.replicas[who] == gone_back.replicas[who]));
    assert!(!has_lost_an_entry(&group, &follow(&group, crashed, &ELECTION)));
    assert!(has_lost_an_entry(&group, &follow(&group, gone_back, &ELECTION)));
}

/// Bug x-forgotten-vote. Replica 0 forgets its vote, and so does the winner. Replica 1 votes only after it has answered 0.
#[test]
fn a_voter_that_has_forgotten_its_vote_in_a_swap_does_not_help_the_old_leader() {
    let group = Group::new(Bounds { changes: 3, calls: 1, ..AN_UNNOTICED_DISK_IN_A_MOVE });
    let accept = |who, index| Step::Accept { who, term: 1, index };
    let propose = |roster| Step::Propose { who: 2, roster };
    let vote = |who| Step::Vote { who, term: 2, candidate: 3 };
    let hear = |who, witness| Step::Hear { who, witness, map: None, forgets: false, waives: false };
    let lose = |machine, is_noticed| Step::Lose { machine, kept: [3, 0], is_noticed };
    let swap = [propose(1), accept(1, 2), accept(3, 2), propose(2), accept(3, 3), accept(1, 3), accept(0, 3)];
    let first_loss = [Step::Campaign { who: 3, term: 2 }, vote(0), lose(0, false), hear(0, 2), hear(0, 1)];
    let second_loss = [vote(1), Step::Win { who: 3 }, lose(3, true), hear(0, 3), propose(4)];
    let state =
        follow(&group, group.init_states().remove(0), &[&swap[..], &first_loss, &second_loss].concat());
    let is_lost = allows(&group, &state, accept(0, 4))
        && has_lost_an_entry(&group, &follow(&group, state, &[accept(0, 4)]));
    assert!(!is_lost, "the old leader has committed what the new one lacks");
}
