//! Every order of events, within small bounds, in a group that changes its members while it loses disks.
//! `journal/membership-model.md` says what is real code here, what is not covered, and what it has found.
//!
//! The wide bounds take some minutes on all cores, and several GiB:
//! `WIDE_BOUNDS=all cargo test --release -p zonedb-consensus --test membership holds -- --nocapture`
//! `WIDE_BOUNDS=7,29` runs just those places in their list, which begins at 1. `MODEL_THREADS=2` leaves the other cores alone.
//! `MODEL_SECONDS=600` gives a search up after that long, and prints how many states it has seen.

mod bounds;
mod model;
mod pruning;
mod rosters;
mod starts;
mod state;
mod traces;
mod twins;

use bounds::{Bounds, Flaw, Sequel};
use model::{COMES_BACK, Group, NOTHING_LOST, ONE_LEADER, SPARE_MACHINE};
use rosters::group_member;
use stateright::{Checker, HasDiscoveries, Model};
use std::collections::BTreeSet;
use std::num::NonZero;
use std::time::Duration;
use zonedb_format::members::{Members, Swap};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Three fixed members, one wipe and one election.
const LEAST: Bounds = Bounds {
    machines: &[0, 1, 2],
    voters: 3,
    absent: &[],
    reinstates: false,
    given_up: None,
    begins: std::convert::identity,
    sequel: None,
    first_leaders: &[0, 2],
    terms: 2,
    campaigns: 1,
    calls: 0,
    changes: 0,
    losses: 1,
    fragile: None,
    restores: false,
    doubts: false,
    unnoticed: false,
    waivers: false,
    false_word: None,
    twins: false,
    restarts: 0,
    slow_syncs: false,
    forgets_commits: false,
    copies: false,
    flaw: None,
};

const STEADY: Bounds = Bounds {
    first_leaders: &[2],
    campaigns: 2,
    calls: 1,
    restores: true,
    restarts: 1,
    slow_syncs: true,
    ..LEAST
};
const MOVE: Bounds = Bounds { machines: &[0, 1, 2, 3], changes: 3, ..LEAST };
const MOVE_IN_A_MACHINE: Bounds = Bounds { machines: &[0, 1, 2, 0], ..MOVE };

const WRITER_LOST_IN_A_MOVE: Bounds =
    Bounds { first_leaders: &[2], campaigns: 2, changes: 2, fragile: Some(2), ..MOVE };
const FOLLOWER_LOST_IN_A_MOVE: Bounds = Bounds { changes: 3, fragile: Some(1), ..WRITER_LOST_IN_A_MOVE };
const BOTH_ENDS_OF_A_MOVE_LOST: Bounds =
    Bounds { first_leaders: &[2], calls: 1, fragile: Some(0), ..MOVE_IN_A_MACHINE };

const POWER_CUT_AFTER_A_MOVE: Bounds =
    Bounds { first_leaders: &[2], calls: 1, fragile: Some(2), forgets_commits: true, ..MOVE };
const COPIES: Bounds =
    Bounds { terms: 3, campaigns: 2, calls: 2, first_leaders: &[2], copies: true, ..LEAST };

const TAKEN_BACK: Bounds = Bounds {
    sequel: Some(Sequel::TakenBack),
    first_leaders: &[2],
    changes: 4,
    forgets_commits: true,
    ..MOVE
};
const WRITER_LOST_WHEN_TAKEN_BACK: Bounds = Bounds { fragile: Some(2), forgets_commits: false, ..TAKEN_BACK };
const SECOND_MOVE: Bounds =
    Bounds { machines: &[0, 1, 2, 3, 4], sequel: Some(Sequel::SecondMove), ..TAKEN_BACK };

const TWINS: Bounds = Bounds { calls: 1, twins: true, restores: true, ..LEAST };
const TWINS_AND_A_WIPE: Bounds =
    Bounds { first_leaders: &[2], losses: 2, restarts: 1, restores: false, ..TWINS };
const TWINS_OF_A_VOTER_IN_A_MOVE: Bounds =
    Bounds { first_leaders: &[2], calls: 1, twins: true, fragile: Some(1), ..MOVE };
const TWINS_OF_A_LEARNER: Bounds = Bounds { fragile: Some(3), ..TWINS_OF_A_VOTER_IN_A_MOVE };

const SEVERAL_DISKS: Bounds =
    Bounds { first_leaders: &[2], calls: 1, losses: 3, restores: true, doubts: true, waivers: true, ..LEAST };
const TWO_DISKS_AND_A_CRASH: Bounds = Bounds { losses: 2, restarts: 1, slow_syncs: true, ..SEVERAL_DISKS };
const TWO_DISKS_IN_A_MOVE: Bounds =
    Bounds { first_leaders: &[2], changes: 2, losses: 2, doubts: true, ..MOVE };

const AN_UNNOTICED_DISK_AMONG_OTHERS: Bounds =
    Bounds { unnoticed: true, losses: 2, restarts: 1, ..SEVERAL_DISKS };
const AN_UNNOTICED_DISK_IN_A_MOVE: Bounds = Bounds { unnoticed: true, restores: true, ..TWO_DISKS_IN_A_MOVE };
const AN_UNNOTICED_CLONE: Bounds = Bounds { twins: true, restarts: 0, ..AN_UNNOTICED_DISK_AMONG_OTHERS };

const ONE_UNNOTICED_DISK: Bounds =
    Bounds { first_leaders: &[2], calls: 1, restores: true, doubts: true, unnoticed: true, ..LEAST };
const FIVE: Bounds = Bounds { machines: &[0, 1, 2, 3, 4], voters: 5, fragile: Some(1), ..ONE_UNNOTICED_DISK };
const DEMOTION: Bounds = Bounds { absent: &[0], changes: 3, ..ONE_UNNOTICED_DISK };
const REINSTATEMENT: Bounds = Bounds { changes: 1, reinstates: true, waivers: true, ..DEMOTION };
const GIVEN_UP: Bounds =
    Bounds { given_up: Some(1), fragile: Some(2), terms: 3, campaigns: 2, calls: 0, ..REINSTATEMENT };
const CLONE_IN_A_DEMOTION: Bounds = Bounds { twins: true, losses: 2, changes: 1, ..DEMOTION };
const DEMOTION_IN_A_MOVE: Bounds =
    Bounds { machines: &[0, 1, 2, 3], changes: 4, calls: 0, fragile: Some(2), ..DEMOTION };

/// Its last replica is about to replace its first.
fn nominated(members: Members) -> Members {
    members.with_nominee(members.learners.last().copied())
}

fn swapping(members: Members) -> Members {
    nominated(members.clone()).with_swap(Swap { old: group_member(0), new: members.learners[0] })
}

const FOUR_IN_A_MOVE: Bounds = Bounds { voters: 4, begins: nominated, changes: 2, calls: 0, ..FIVE };
const FOUR_IN_A_SWAP: Bounds = Bounds { begins: swapping, changes: 1, calls: 1, ..FOUR_IN_A_MOVE };
const FIVE_IN_A_MOVE: Bounds = Bounds { machines: &[0, 1, 2, 3, 4, 5], voters: 5, ..FOUR_IN_A_MOVE };
const FIVE_IN_A_SWAP: Bounds = Bounds { begins: swapping, changes: 1, ..FIVE_IN_A_MOVE };
const FIVE_IN_A_REPAIR: Bounds =
    Bounds { begins: |it| nominated(it.with_demoted(Some(group_member(0)))), ..FIVE_IN_A_MOVE };
const DOUBTED_NEIGHBOURS: Bounds = Bounds { doubts: true, ..BOTH_ENDS_OF_A_MOVE_LOST };

const FALSE_NAME: Bounds = Bounds { false_word: Some(&[2]), ..ONE_UNNOTICED_DISK };
const FALSE_ADOPTION: Bounds = Bounds { false_word: Some(&[]), losses: 2, ..ONE_UNNOTICED_DISK };
const FALSE_NAME_OF_FIVE: Bounds = Bounds { false_word: Some(&[2]), ..FIVE };

const SHORT: &[Bounds] = &[
    FOUR_IN_A_SWAP,
    FALSE_NAME,
    FALSE_ADOPTION,
    FALSE_NAME_OF_FIVE,
    FIVE,
    DEMOTION,
    REINSTATEMENT,
    GIVEN_UP,
    AN_UNNOTICED_CLONE,
    AN_UNNOTICED_DISK_AMONG_OTHERS,
    SEVERAL_DISKS,
    TWO_DISKS_AND_A_CRASH,
    STEADY,
    WRITER_LOST_IN_A_MOVE,
    FOLLOWER_LOST_IN_A_MOVE,
    BOTH_ENDS_OF_A_MOVE_LOST,
    POWER_CUT_AFTER_A_MOVE,
    COPIES,
    WRITER_LOST_WHEN_TAKEN_BACK,
    TWINS,
    TWINS_AND_A_WIPE,
    TWINS_OF_A_VOTER_IN_A_MOVE,
    TWINS_OF_A_LEARNER,
];

const WIDE: &[Bounds] = &[
    Bounds { terms: 3, losses: 2, ..STEADY },
    Bounds { calls: 1, restores: true, ..MOVE },
    Bounds { calls: 1, restores: true, ..MOVE_IN_A_MACHINE },
    Bounds { terms: 3, campaigns: 2, ..MOVE },
    Bounds { campaigns: 2, ..MOVE_IN_A_MACHINE },
    Bounds { restarts: 1, slow_syncs: true, ..MOVE },
    Bounds { losses: 2, ..MOVE },
    Bounds { changes: 5, ..MOVE },
    Bounds { machines: &[0, 1, 2, 3, 4], changes: 4, ..MOVE },
    Bounds { forgets_commits: true, calls: 1, restores: true, ..MOVE },
    Bounds { forgets_commits: true, campaigns: 2, ..MOVE },
    Bounds { forgets_commits: true, calls: 1, ..MOVE_IN_A_MACHINE },
    Bounds { copies: true, ..STEADY },
    Bounds { copies: true, ..WRITER_LOST_IN_A_MOVE },
    Bounds { twins: true, ..STEADY },
    Bounds { twins: true, terms: 3, campaigns: 2, calls: 1, losses: 2, ..LEAST },
    Bounds { twins: true, calls: 1, ..MOVE },
    Bounds { twins: true, campaigns: 2, ..MOVE },
    Bounds { twins: true, calls: 1, ..MOVE_IN_A_MACHINE },
    Bounds { twins: true, losses: 2, ..MOVE },
    Bounds { twins: true, losses: 2, calls: 1, first_leaders: &[2], ..MOVE },
    Bounds { calls: 1, restores: true, ..TAKEN_BACK },
    Bounds { copies: true, forgets_commits: true, calls: 1, first_leaders: &[2], ..MOVE },
    Bounds { changes: 7, ..TAKEN_BACK },
    Bounds { calls: 1, ..SECOND_MOVE },
    Bounds { changes: 7, fragile: Some(2), ..SECOND_MOVE },
    Bounds { terms: 3, campaigns: 2, ..SEVERAL_DISKS },
    Bounds { twins: true, losses: 2, ..SEVERAL_DISKS },
    Bounds { changes: 3, calls: 1, ..TWO_DISKS_IN_A_MOVE },
    Bounds { campaigns: 2, ..TWO_DISKS_IN_A_MOVE },
    Bounds { restores: true, waivers: true, ..TWO_DISKS_IN_A_MOVE },
    Bounds { forgets_commits: true, ..TWO_DISKS_IN_A_MOVE },
    Bounds { losses: 2, doubts: true, ..TAKEN_BACK },
    Bounds { losses: 3, ..AN_UNNOTICED_DISK_AMONG_OTHERS },
    Bounds { slow_syncs: true, ..AN_UNNOTICED_DISK_AMONG_OTHERS },
    Bounds { terms: 3, campaigns: 2, restarts: 0, ..AN_UNNOTICED_DISK_AMONG_OTHERS },
    AN_UNNOTICED_DISK_IN_A_MOVE,
    Bounds { changes: 3, calls: 1, ..AN_UNNOTICED_DISK_IN_A_MOVE },
    Bounds { restarts: 1, slow_syncs: true, ..AN_UNNOTICED_CLONE },
    Bounds { losses: 3, ..AN_UNNOTICED_CLONE },
    Bounds { terms: 3, campaigns: 2, ..AN_UNNOTICED_CLONE },
    DEMOTION_IN_A_MOVE,
    Bounds { absent: &[0, 1], changes: 4, ..DEMOTION },
    Bounds { losses: 2, waivers: true, ..DEMOTION },
    Bounds { restarts: 1, slow_syncs: true, forgets_commits: true, ..DEMOTION },
    Bounds { terms: 3, campaigns: 2, ..DEMOTION },
    Bounds { terms: 3, campaigns: 2, changes: 1, losses: 2, ..DEMOTION },
    Bounds { twins: true, ..DEMOTION },
    Bounds { copies: true, ..DEMOTION },
    Bounds { terms: 3, campaigns: 2, changes: 3, calls: 0, ..REINSTATEMENT },
    Bounds { fragile: Some(1), ..DEMOTION_IN_A_MOVE },
    Bounds { absent: &[1], fragile: None, ..DEMOTION_IN_A_MOVE },
    Bounds { machines: &[0, 1, 2, 0], absent: &[1], fragile: Some(0), ..DEMOTION_IN_A_MOVE },
    Bounds { fragile: Some(2), restarts: 1, slow_syncs: true, ..FIVE },
    Bounds { campaigns: 2, calls: 0, ..FIVE },
    Bounds { absent: &[0], changes: 1, ..FIVE },
    Bounds { machines: &[0, 1, 2, 3], voters: 4, fragile: None, losses: 2, ..FIVE },
    Bounds { machines: &[0, 1, 2, 3], voters: 4, fragile: None, twins: true, ..FIVE },
    Bounds { changes: 3, losses: 2, ..REINSTATEMENT },
    Bounds { fragile: None, losses: 2, ..FIVE },
    CLONE_IN_A_DEMOTION,
    Bounds { false_word: Some(&[0]), losses: 2, terms: 3, campaigns: 2, ..FALSE_NAME },
    Bounds { false_word: Some(&[1]), ..DEMOTION },
    Bounds { false_word: Some(&[0]), ..FIVE },
    Bounds { false_word: Some(&[]), fragile: None, losses: 2, ..FIVE },
    DOUBTED_NEIGHBOURS,
    FOUR_IN_A_SWAP,
    FOUR_IN_A_MOVE,
    FIVE_IN_A_SWAP,
    FIVE_IN_A_REPAIR,
    FIVE_IN_A_MOVE,
    Bounds { forgets_commits: true, ..FOUR_IN_A_SWAP },
    Bounds { fragile: None, ..FOUR_IN_A_MOVE },
    Bounds { fragile: Some(2), campaigns: 2, ..FOUR_IN_A_MOVE },
    Bounds { machines: &[0, 1, 2, 3, 0], fragile: Some(0), ..FOUR_IN_A_MOVE },
    Bounds { twins: true, ..FOUR_IN_A_SWAP },
    Bounds { losses: 2, fragile: None, calls: 0, ..FOUR_IN_A_SWAP },
    Bounds { calls: 1, ..FIVE_IN_A_SWAP },
    Bounds { forgets_commits: true, ..FIVE_IN_A_SWAP },
    Bounds { losses: 2, unnoticed: true, restores: true, calls: 0, ..DOUBTED_NEIGHBOURS },
];

fn time_limit() -> Option<Duration> {
    std::env::var("MODEL_SECONDS").ok().map(|it| Duration::from_secs(it.parse().unwrap()))
}

fn check(bounds: Bounds, threads: usize, until: HasDiscoveries) -> impl Checker<Group> {
    let checker = Group::new(bounds).checker().threads(threads).finish_when(until);
    let checker = match time_limit() {
        Some(limit) => checker.timeout(limit),
        None => checker,
    };
    checker.spawn_dfs().join()
}

#[test]
#[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it times a search, and no core")]
fn the_rule_holds() {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let threads = std::env::var("MODEL_THREADS").map_or(cores, |it| it.parse().unwrap());
    let chosen = match std::env::var("WIDE_BOUNDS").as_deref() {
        Ok("all") => WIDE.to_vec(),
        Ok(places) => places.split(',').map(|place| WIDE[place.parse::<usize>().unwrap() - 1]).collect(),
        Err(_) => SHORT.to_vec(),
    };
    for bounds in chosen {
        let began = std::time::Instant::now();
        let checker = check(bounds, threads, HasDiscoveries::AnyFailures);
        println!("{} states: {bounds:?}", checker.unique_state_count());
        checker.assert_properties();
        assert!(time_limit().is_none_or(|limit| began.elapsed() < limit), "the search has not ended");
    }
}

/// Each of these bounds is among those within which the whole rule holds.
#[track_caller]
fn finds(flaw: Flaw, bounds: Bounds, broken: &'static str) {
    let until = HasDiscoveries::AnyOf(BTreeSet::from([broken]));
    let path = check(Bounds { flaw: Some(flaw), ..bounds }, 1, until).assert_any_discovery(broken);
    println!("{flaw:?}: {:?}", path.into_actions());
}

#[test]
fn it_finds_a_start_that_hears_too_few_or_learns_too_little() {
    finds(Flaw::NoHearing, STEADY, NOTHING_LOST);
    finds(Flaw::NoFloor, STEADY, NOTHING_LOST);
    finds(Flaw::VotesInAdoptedTerm, STEADY, ONE_LEADER);
}

#[test]
fn it_finds_a_start_on_a_doubted_majority() {
    finds(Flaw::StartsOnDoubtedMajority, SEVERAL_DISKS, NOTHING_LOST);
}

/// Bugs disks-1, disks-2, disks-11, replication-1483 and trades-3.
#[test]
fn it_finds_an_old_disk_that_vouches_for_an_empty_one() {
    finds(Flaw::VouchesForItself, AN_UNNOTICED_DISK_AMONG_OTHERS, NOTHING_LOST);
    finds(Flaw::SoundBelowFloor, AN_UNNOTICED_DISK_AMONG_OTHERS, NOTHING_LOST);
}

#[test]
fn it_finds_trust_in_a_majority_that_has_the_listeners_own_disk() {
    finds(Flaw::TrustsOneUndoubtedDisk, DEMOTION, NOTHING_LOST);
    finds(Flaw::TrustsOneUndoubtedDisk, FIVE, NOTHING_LOST);
}

#[test]
fn it_finds_a_false_word_that_excuses_a_voter_which_it_does_not_name() {
    finds(Flaw::WordExcusesUnnamed, FALSE_NAME_OF_FIVE, NOTHING_LOST);
}

#[test]
fn it_finds_an_unheard_voter_that_counts_a_forgotten_vote() {
    finds(Flaw::NoVectorWithVotes, FIVE, NOTHING_LOST);
}

/// Bug quorum-3.
#[test]
fn it_finds_a_voter_that_is_skipped_during_a_move_while_it_is_needed() {
    finds(Flaw::NoVectorWithVotes, FIVE_IN_A_SWAP, NOTHING_LOST);
    finds(Flaw::SkipsNewVoters, FIVE_IN_A_SWAP, NOTHING_LOST);
}

#[test]
fn it_finds_a_voter_that_is_excused_while_it_may_count() {
    finds(Flaw::TrustsUncommittedDemotion, DEMOTION, NOTHING_LOST);
    finds(Flaw::PromotesWithoutNomination, DEMOTION, NOTHING_LOST);
    finds(Flaw::DoubtedExcusesDemoted, REINSTATEMENT, NOTHING_LOST);
    finds(Flaw::KeepsVotesAtReinstatement, REINSTATEMENT, NOTHING_LOST);
}

/// Bug quorum-2.
#[test]
fn it_finds_a_voter_that_is_given_up_while_it_runs() {
    finds(Flaw::GivesUpRunningVoter, GIVEN_UP, NOTHING_LOST);
}

#[test]
fn it_finds_a_demoted_voter_that_is_taken_for_a_learner() {
    finds(Flaw::DemotedIsLearner, DEMOTION, NOTHING_LOST);
    finds(Flaw::DemotedIsLearnerOnceCommitted, DEMOTION, NOTHING_LOST);
}

#[test]
fn it_finds_a_commit_that_the_first_round_of_answers_misses() {
    finds(Flaw::NoSecondRound, TWO_DISKS_AND_A_CRASH, NOTHING_LOST);
}

#[test]
fn it_finds_a_ballot_for_a_forgotten_vote_request() {
    finds(Flaw::CountsAnyBallot, STEADY, NOTHING_LOST);
}

#[test]
fn it_finds_a_writer_that_forgets_its_nominee() {
    finds(Flaw::DoesNotWaitForNominee, WRITER_LOST_IN_A_MOVE, ONE_LEADER);
}

#[test]
fn it_finds_trust_in_a_membership_that_never_committed() {
    finds(Flaw::NewestMembershipOnly, FOLLOWER_LOST_IN_A_MOVE, ONE_LEADER);
}

#[test]
fn it_finds_the_wiped_witness() {
    finds(Flaw::BelievesItsNeighbour, BOTH_ENDS_OF_A_MOVE_LOST, NOTHING_LOST);
}

#[test]
fn it_finds_a_machine_with_two_of_four_votes() {
    finds(Flaw::FourVoters, BOTH_ENDS_OF_A_MOVE_LOST, SPARE_MACHINE);
}

#[test]
fn it_finds_a_shard_that_waits_for_ever_after_a_power_cut() {
    finds(Flaw::WaitsForNewsOfRetirement, POWER_CUT_AFTER_A_MOVE, COMES_BACK);
}

#[test]
fn it_finds_that_only_a_voter_which_was_taken_back_knows_who_replaced_it() {
    finds(Flaw::IgnoresLearners, WRITER_LOST_WHEN_TAKEN_BACK, NOTHING_LOST);
}

#[test]
fn it_finds_the_copy_of_a_log_that_is_longer_but_older() {
    finds(Flaw::CopiesAnyLongerLog, COPIES, NOTHING_LOST);
}

#[test]
fn it_finds_a_frozen_process_that_wakes_after_its_replacement() {
    finds(Flaw::NoFencing, TWINS, NOTHING_LOST);
}

#[test]
fn it_finds_a_replica_that_forgets_whom_to_ignore() {
    finds(Flaw::NoVectorWithAnswer, TWINS_AND_A_WIPE, NOTHING_LOST);
    finds(Flaw::KeepsSupersededAnswer, TWINS_AND_A_WIPE, NOTHING_LOST);
    finds(Flaw::ForgetsSuccessorAtRestart, TWINS_AND_A_WIPE, NOTHING_LOST);
}

#[test]
fn it_finds_a_clone_that_relies_on_the_promise_of_an_emptied_disk() {
    finds(Flaw::KeepsAnswerOfLostDisk, AN_UNNOTICED_CLONE, NOTHING_LOST);
    finds(Flaw::TrustsDemotedWitness, CLONE_IN_A_DEMOTION, NOTHING_LOST);
}

#[test]
fn it_finds_a_new_voter_that_was_never_told_whom_to_ignore() {
    finds(Flaw::NoVectorWithMembership, TWINS_OF_A_VOTER_IN_A_MOVE, NOTHING_LOST);
}

#[test]
fn it_finds_the_promotion_of_a_superseded_learner() {
    finds(Flaw::NoVectorWithAcknowledgement, TWINS_OF_A_LEARNER, NOTHING_LOST);
}
