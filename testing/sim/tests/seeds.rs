//! The simulator passes on the code as it is, repeats itself, and finds each bug that is planted.

use std::num::NonZero;
use std::ops::ControlFlow;
use zonedb_model::planted::Bug;
use zonedb_sim::{Focus, Options, Report, Summary, failed_seeds, run, run_seeds};

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

fn all_pass(seeds: &[u64]) -> Summary {
    all_pass_with(None, seeds)
}

fn all_pass_with(focus: Option<Focus>, seeds: &[u64]) -> Summary {
    let summary =
        run_seeds(seeds, threads(), Options { focus, ..Options::default() }, |_| ControlFlow::Continue(()));
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    summary
}

#[test]
fn five_hundred_seeds_pass_and_are_no_easy_ride() {
    let summary = all_pass(&Vec::from_iter(1..=500));
    let [calls, moves, faults] =
        [summary.calls, summary.moves, summary.faults].map(|total| total / summary.seeds);
    assert!(calls >= 1000 && moves >= 100 && faults >= 10, "{summary}");
}

#[test]
fn replicas_that_are_always_on_the_move_survive_ambushes() {
    let options = Options { churn: true, ..Options::default() };
    let summary = run_seeds(&Vec::from_iter(1..=150), threads(), options, |_| ControlFlow::Continue(()));
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    for path in ["node: a swap was called off", "node: a nomination was withdrawn"] {
        assert!(!summary.never_reached().contains(&path), "{summary}");
    }
}

/// Detours would hide from the cores any cut of one link that lasts for over half a second.
#[test]
fn cut_links_that_no_detour_goes_round_pass() {
    for churn in [false, true] {
        let options = Options { churn, focus: Some(Focus::NoDetours), ..Options::default() };
        let summary = run_seeds(&Vec::from_iter(1..=75), threads(), options, |_| ControlFlow::Continue(()));
        assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
        assert!(summary.rare.get("messages go round a cut link").is_none_or(|it| it.0 == 0), "{summary}");
    }
}

#[test]
fn upgrades_with_mixed_releases_pass() {
    all_pass_with(Some(Focus::Upgrade), &Vec::from_iter(1..=60));
}

#[test]
fn it_finds_a_new_record_that_is_written_before_the_finalizing() {
    is_found_with(Some(Focus::Upgrade), Bug::WriteNewRecordBeforeFinalizing, &["and cannot read"]);
}

#[test]
fn it_finds_a_finalizing_that_overlooks_a_silent_server() {
    is_found_with(Some(Focus::Upgrade), Bug::FinalizeWithoutSilentServers, &["never run the next release"]);
}

#[test]
fn power_cuts_and_full_disks_that_are_aimed_at_moves_pass() {
    // About one seed in twenty-five takes the first path, so a hundred can miss it by chance. Each path is due once a hundred.
    let summary = all_pass_with(Some(Focus::PowerCuts), &Vec::from_iter(1..=400));
    for path in [
        "node: a start went by the map's word that a move had ended",
        "node: a stopped replica's last entries were copied",
    ] {
        assert!(summary.rare[path].0 >= 4, "{summary}");
    }
}

#[test]
fn it_finds_a_leader_that_lacks_a_committed_entry() {
    is_found(Bug::TrustRestartedDisk, &["without the committed entry"]);
}

#[test]
fn orderly_restarts_while_a_machine_is_away_pass() {
    let summary = all_pass_with(Some(Focus::Stops), &Vec::from_iter(1..=60));
    assert!(summary.rare["node: an operator's word ended a wait for a doubted voter"].0 > 0, "{summary}");
}

#[test]
fn failures_beside_a_demoted_machine_and_after_its_return_pass() {
    let summary = all_pass_with(Some(Focus::Demotions), &Vec::from_iter(1..=60));
    for path in [
        "node: a voter was demoted",
        "node: a demoted voter was promoted",
        "node: a replica started without hearing every voter",
    ] {
        assert!(summary.rare[path].1 >= 20, "{summary}");
    }
}

#[test]
fn power_cuts_and_jumps_of_clocks_beside_absent_machines_pass() {
    let summary = all_pass_with(Some(Focus::Healing), &Vec::from_iter(1..=60));
    for path in [
        "node: a roll call did without a silent node",
        "node: its logical clock gave way to a later one",
        "node: its clock is disputed, and it writes undated",
    ] {
        assert!(summary.rare[path].1 >= 3, "{summary}");
    }
}

#[test]
fn it_finds_a_disk_that_vouches_for_itself() {
    is_found(Bug::VouchForOwnDisk, &["without the committed entry"]);
}

#[test]
fn it_finds_a_start_on_a_doubted_majority() {
    is_found(Bug::StartOnDoubtedMajority, &["without the committed entry"]);
}

#[test]
fn large_rows_bundles_and_transactions_pass() {
    let summary = all_pass_with(Some(Focus::Large), &Vec::from_iter(1..=20));
    assert!(summary.largest_message_bytes > 500_000, "{summary}");
}

#[test]
fn players_who_must_claim_their_keys_pass() {
    for focus in [None, Some(Focus::Moves)] {
        let options = Options { focus, subjects: true, ..Options::default() };
        let summary = run_seeds(&Vec::from_iter(1..=50), threads(), options, |_| ControlFlow::Continue(()));
        assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    }
}

#[test]
fn it_finds_a_subject_that_is_let_in_as_another() {
    let options = Options { planted: Some(Bug::TakeAnothersClaim), subjects: true, ..Options::default() };
    let summary = run_seeds(&Vec::from_iter(1..=50), threads(), options, |_| ControlFlow::Continue(()));
    assert!(summary.failures.values().any(|why| why.contains("A5")), "{:#?}", summary.failures);
}

#[test]
fn clients_that_are_always_moved_between_gateways_pass() {
    let summary = all_pass_with(Some(Focus::Moves), &Vec::from_iter(1..=100));
    for path in [
        "edge: a client is moved to the gateway of its region",
        "edge: a client is moved off a gateway that cannot serve it",
        "edge: a client is moved off a gateway that has failed",
        "edge: a client is resumed after a packet was lost",
        "edge: cut off from every gateway",
        "gateway: a turn waits for room on an edge's link",
        "link: a long record is sent in chunks",
    ] {
        assert!(summary.rare[path].0 > 0, "{summary}");
    }
}

/// A seed takes ten seconds, so there are few.
#[test]
fn slow_hosts_make_a_busy_cluster_collapse_only_if_edges_and_gateways_move_clients_off_them() {
    let (focus, seeds) = (Some(Focus::SlowHosts), [1, 2, 3]);
    all_pass_with(focus, &seeds);
    let options = Options { planted: Some(Bug::MoveClientsOffSlowGateways), focus, ..Options::default() };
    let summary = run_seeds(&seeds, threads(), options, |_| ControlFlow::Continue(()));
    assert!(summary.failures.values().any(|why| why.contains("collapsed")), "{:#?}", summary.failures);
}

/// peak-1.
#[test]
fn a_blackout_ends_in_a_storm_only_if_gateways_fetch_all_at_once() {
    let (focus, seeds) = (Some(Focus::Blackout), [1, 2, 3]);
    all_pass_with(focus, &seeds);
    let options = Options { planted: Some(Bug::FetchAllAtOnce), focus, ..Options::default() };
    let summary = run_seeds(&seeds, threads(), options, |_| ControlFlow::Continue(()));
    assert_eq!(summary.failures.values().filter(|why| why.contains("storm")).count(), 3, "{summary}");
}

/// stress-6.
#[test]
fn gateways_that_shed_and_reset_late_streams_keep_every_promise() {
    let summary = all_pass_with(Some(Focus::Shedding), &Vec::from_iter(1..=60));
    for path in ["gateway: a late client is shed", "gateway: a late stream is reset"] {
        assert!(summary.rare[path].1 >= 3, "{summary}");
    }
}

/// edges-21.
#[test]
fn overloaded_gateways_refuse_calls_and_recover() {
    let summary = all_pass_with(Some(Focus::Overload), &Vec::from_iter(1..=100));
    let (_, seeds) = summary.rare["gateway: a call was refused because its client's frames were late"];
    assert!(seeds >= 25, "{summary}");
    assert!(
        summary.rare["node: a call was declined because its zone's watchers were late"].1 > 0,
        "{summary}"
    );
}

#[test]
fn crowds_that_are_served_in_groups_pass() {
    let summary = all_pass_with(Some(Focus::Crowds), &Vec::from_iter(1..=40));
    for path in [
        "gateway: a group has eight members or more",
        "gateway: a group leaves a frame to its stream",
        "gateway: a group searches for a nearest K",
    ] {
        assert!(summary.rare[path].1 >= 10, "{summary}");
    }
}

#[test]
fn ticks_and_searches_over_borders_pass() {
    let summary = all_pass_with(Some(Focus::Ticks), &Vec::from_iter((1..=100).chain([1135, 1384])));
    for path in [
        "shard: a tick's period was begun by an earlier writer",
        "shard: a gap in a neighbour's updates",
        "node: a silent neighbour's rows were forgotten",
    ] {
        assert!(summary.rare[path].0 > 0, "{summary}");
    }
}

#[test]
fn rooms_that_are_made_and_deleted_under_their_players_pass() {
    let summary = all_pass_with(Some(Focus::Rooms), &Vec::from_iter(1..=60));
    for path in [
        "shard: a row is evicted",
        "shard: the contents of a deleted room are deleted",
        "shard: a room is still being emptied",
        "shard: a writer takes up the emptying of a room",
        "gateway: a view passes through a room's wall",
        "gateway: a group is in a room",
    ] {
        assert!(summary.rare[path].0 > 0, "{summary}");
    }
}

#[test]
fn rows_that_stay_in_a_deleted_room_or_are_taken_out_of_a_living_one_are_found() {
    is_found_with(Some(Focus::Rooms), Bug::IgnoreLateArrivalsInRooms, &["is stranded"]);
    is_found_with(Some(Focus::Rooms), Bug::EmptyLivingRooms, &["W1"]);
    is_found_with(Some(Focus::Rooms), Bug::ReuseRoomWithContents, &["W2"]);
}

#[test]
fn a_view_that_shows_another_room_is_found() {
    is_found_with(Some(Focus::Rooms), Bug::RoomsOverlap, &["R1", "R6", "R7"]);
}

#[test]
fn a_hidden_scout_is_never_sent_to_another_team_through_changes_of_teams_resumes_and_failovers() {
    let summary = all_pass_with(Some(Focus::Stealth), &Vec::from_iter(1..=40));
    for path in
        ["gateway: a filter's column changes", "edge: a client is moved off a gateway that has failed"]
    {
        assert!(!summary.never_reached().contains(&path), "{summary}");
    }
    is_found_with(Some(Focus::Stealth), Bug::FiltersOutlastColumn, &["R7"]);
}

#[test]
fn worlds_with_the_long_rounds_and_ticks_of_a_busy_cluster_pass() {
    for focus in [None, Some(Focus::Crowds), Some(Focus::Stealth)] {
        let options = Options { focus, long_rounds: true, ..Options::default() };
        let summary = run_seeds(&Vec::from_iter(1..=12), threads(), options, |_| ControlFlow::Continue(()));
        assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
        for path in [
            "gateway: batches of a feed are joined",
            "node: a writer closed its time after calls that it had backdated",
        ] {
            assert!(summary.rare[path].1 >= 6, "{summary}");
        }
    }
}

#[test]
fn rows_that_pass_between_owners_of_two_tables_pass() {
    all_pass_with(Some(Focus::SeveralOwners), &Vec::from_iter(1..=20));
}

#[test]
fn owners_that_move_and_are_deleted_in_steps_pass() {
    let summary = all_pass_with(Some(Focus::Owners), &Vec::from_iter(1..=60));
    for path in [
        "gateway: a shard is kept for the rows of a large owner",
        "shard: a large owner's rows move after it",
        "shard: a large owner's rows are deleted after it",
        "shard: message held in its row's shard",
    ] {
        assert!(summary.rare[path].0 > 0, "{summary}");
    }
}

#[test]
fn shared_tables_pass() {
    let summary = all_pass_with(Some(Focus::Shared), &Vec::from_iter(1..=100));
    for path in [
        "gateway: a stream goes on without the shared shard",
        "node: a writer waited for the shared tables",
        "node: envelopes waited for the shared tables",
        "shard: an unfinished upload was discarded",
        "shard: an upload is applied in steps",
        "shard: an upload lost a race",
    ] {
        assert!(summary.rare[path].0 > 0, "{summary}");
    }
}

#[test]
fn streams_resume_while_the_shared_shard_is_stopped() {
    let summary = all_pass_with(Some(Focus::SharedOutage), &Vec::from_iter(1..=40));
    assert!(summary.rare["gateway: a stream goes on without the shared shard"].0 > 0, "{summary}");
}

#[test]
fn streams_resume_on_gateways_that_can_get_no_mirror_of_the_shared_shard() {
    let summary = all_pass_with(Some(Focus::LoneSharedOutage), &Vec::from_iter(1..=15));
    assert!(summary.rare["gateway: a stream goes on without the shared shard"].0 > 0, "{summary}");
}

#[test]
fn zones_that_pass_to_nodes_with_old_shared_tables_pass() {
    all_pass_with(Some(Focus::StaleCopies), &Vec::from_iter(1..=30));
}

#[test]
fn games_that_grow_at_each_publish_pass() {
    let summary = all_pass_with(Some(Focus::Growth), &Vec::from_iter(1..=100));
    for path in
        ["shard: an envelope waits for a later game", "shard: a request waits for a game or a start hook"]
    {
        assert!(summary.rare[path].0 > 0, "{summary}");
    }
}

#[test]
fn games_that_migrate_at_each_publish_pass() {
    let summary = all_pass_with(Some(Focus::Migrations), &Vec::from_iter(1..=12));
    for path in ["shard: a run waits for a migration", "shard: rows are migrated before a run"] {
        assert!(summary.rare[path].0 > 0, "{summary}");
    }
}

#[test]
fn games_that_are_paused_and_lose_functions_for_a_while_pass() {
    all_pass_with(Some(Focus::Pauses), &Vec::from_iter(1..=12));
}

#[test]
fn it_finds_rows_that_are_migrated_never_twice_or_too_late() {
    is_found_with(Some(Focus::Migrations), Bug::MissArrivalsInMigration, &["migrated"]);
    is_found_with(Some(Focus::Migrations), Bug::MigrateWithoutMarking, &["migrated and not marked"]);
    is_found_with(Some(Focus::Migrations), Bug::MigrateAlongWithRun, &["migrated by a run"]);
    is_found_with(Some(Focus::Migrations), Bug::ReadUnmigratedRows, &["not migrated exactly once"]);
}

#[test]
fn it_finds_a_commit_by_an_earlier_logical_clock() {
    is_found_with(Some(Focus::Healing), Bug::KeepEarlierClock, &["committed by an earlier logical clock"]);
}

#[test]
fn it_finds_a_game_that_is_older_than_its_rows() {
    is_found_with(Some(Focus::Growth), Bug::RunOlderGame, &["a row of a later game"]);
}

#[test]
fn it_finds_claims_that_were_chosen_for_another_game() {
    is_found_with(Some(Focus::Growth), Bug::TakeClaimsOfAnyGame, &["a claim was missing"]);
}

#[test]
fn every_seed_that_ever_failed_passes() {
    all_pass(&failed_seeds());
}

#[test]
fn worlds_that_are_backed_up_under_faults_are_restored_and_run_on() {
    let summary = all_pass_with(Some(Focus::Backup), &Vec::from_iter(1..=150));
    for path in [
        "backup: a shard was rolled forward to make a cut consistent",
        "backup: a log was trimmed before it was copied",
        "backup: a gap was recorded",
        "backup: a partial moment was restored",
    ] {
        assert!(summary.rare[path].0 > 0, "{summary}");
    }
}

#[test]
fn it_finds_a_restore_that_loses_a_message_which_its_sender_had_dropped() {
    is_found_with(Some(Focus::Backup), Bug::CutIgnoresAcks, &["are under way"]);
}

#[test]
fn a_seed_repeats_exactly_on_another_thread_and_after_other_seeds() {
    let reports = |seeds: &[u64]| seeds.iter().map(|&seed| run(seed, Options::default())).collect::<Vec<_>>();
    let forwards = reports(&[1, 2, 3, 4, 5, 6]);
    let mut backwards =
        std::thread::scope(|scope| scope.spawn(|| reports(&[6, 5, 4, 3, 2, 1])).join().unwrap());
    backwards.reverse();
    assert_eq!(forwards, backwards);
    assert!(forwards.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}

/// Some seed must break one of these promises with the bug, and pass without it.
fn is_found(bug: Bug, promises: &[&str]) {
    is_found_with(None, bug, promises);
}

fn is_found_with(focus: Option<Focus>, bug: Bug, promises: &[&str]) {
    let shows = |why: &String| promises.iter().any(|promise| why.contains(promise));
    let stop_when_found = |report: &Report| match &report.failure {
        Some(why) if shows(why) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    let options = Options { planted: Some(bug), focus, ..Options::default() };
    let summary = run_seeds(&Vec::from_iter(1..=2000), threads().min(4), options, stop_when_found);
    let (&seed, _) = summary.failures.iter().find(|(_, why)| shows(why)).expect("the bug was not found");
    println!("{bug:?} was found in seed {seed}");
    all_pass_with(focus, &[seed]);
}

#[test]
fn it_finds_acknowledging_before_the_sync() {
    is_found_with(Some(Focus::PowerCuts), Bug::AcknowledgeBeforeSync, &["C2", "C3"]);
}

#[test]
fn it_finds_a_limit_that_is_not_filled_up_again() {
    is_found(Bug::LimitIgnoresRemovals, &["R6"]);
}

#[test]
fn it_finds_a_group_that_watches_only_its_first_member() {
    is_found_with(Some(Focus::Crowds), Bug::GroupWatchesOnlyItsFirst, &["RowLacked", "RowHeld"]);
}

#[test]
fn it_finds_a_group_that_starts_all_its_members_together() {
    is_found_with(Some(Focus::Crowds), Bug::GroupStartsAllTogether, &["OutOfOrder"]);
}

#[test]
fn it_finds_changes_that_outlast_access() {
    is_found(Bug::ChangesOutlastAccess, &["R7"]);
}

#[test]
fn it_finds_a_frame_that_runs_on_after_its_view_has_moved() {
    is_found(Bug::FramesPassPivots, &["S2, client"]);
}

#[test]
fn it_finds_a_frame_that_runs_on_after_its_column_has_changed() {
    is_found(Bug::FramesPassPivots, &["R7, client"]);
}

#[test]
fn it_finds_feeding_uncommitted_entries() {
    is_found(Bug::FeedUncommitted, &["C2"]);
}

#[test]
fn it_finds_an_arrival_that_needs_only_its_source() {
    is_found(Bug::ArrivalNeedsOnlySource, &["R3"]);
}

#[test]
fn it_finds_a_release_that_needs_nothing() {
    is_found(Bug::ReleaseNeedsNothing, &["R4"]);
}

#[test]
fn it_finds_trusting_a_restarted_disk() {
    is_found(Bug::TrustRestartedDisk, &["C2", "C3"]);
}

#[test]
fn it_finds_heeding_a_process_that_was_replaced() {
    is_found(Bug::HeedSupersededProcess, &["C2", "C3"]);
}

#[test]
fn it_finds_forgetting_recent_calls_in_a_move() {
    is_found(Bug::ForgetCallsInMove, &["C5"]);
}

#[test]
fn it_finds_a_resume_that_is_off_by_one() {
    is_found(Bug::ResumeOffByOne, &["S4"]);
}

#[test]
fn it_finds_an_overloaded_node_that_runs_what_it_declined() {
    is_found(Bug::RunDeclinedRequest, &["refused in every attempt, and ran"]);
}

#[test]
fn newcomers_who_queue_are_let_in_in_the_end() {
    let summary = all_pass_with(Some(Focus::Logins), &Vec::from_iter(1..=100));
    assert!(summary.rare["edge: a newcomer is let in from the queue of logins"].0 >= 30, "{summary}");
}

#[test]
fn it_finds_a_queue_of_logins_that_stays_shut() {
    is_found_with(Some(Focus::Logins), Bug::QueueOfLoginsStaysShut, &["never let in"]);
}

#[test]
fn it_finds_an_overloaded_gateway_that_never_admits_calls_again() {
    is_found(Bug::AdmissionStaysClosed, &["has had no call acknowledged"]);
}

#[test]
fn it_finds_one_timer_in_twenty_never_firing() {
    is_found(Bug::SkipOneTimerInTwenty, &["never fired"]);
}

#[test]
fn it_finds_moving_rows_that_lose_their_timers() {
    is_found(Bug::LoseTimersInMove, &["never fired"]);
}

#[test]
fn it_finds_a_calls_arguments_swapped_by_a_publish() {
    is_found_with(Some(Focus::Publishes), Bug::NumberParametersByPosition, &["and the game received"]);
}

#[test]
fn it_finds_a_subscriptions_arguments_swapped_by_a_publish() {
    is_found_with(Some(Focus::Publishes), Bug::NumberParametersByPosition, &["R1"]);
}

#[test]
fn it_finds_a_timers_arguments_swapped_by_a_publish() {
    is_found_with(Some(Focus::Publishes), Bug::NumberParametersByPosition, &["arguments were swapped"]);
}

#[test]
fn it_finds_a_call_that_runs_on_two_rows_after_a_publish() {
    is_found_with(Some(Focus::Publishes), Bug::AcceptChangedAddress, &["ran twice, on two rows"]);
}

#[test]
fn it_finds_hooks_that_do_not_alternate() {
    is_found(Bug::ConnectHookForEverySession, &["ran for a player who was online"]);
}

#[test]
fn it_finds_a_player_who_stays_online_after_leaving() {
    is_found(Bug::NeverCloseLeases, &["has left, and is still online"]);
}

#[test]
fn it_finds_a_connected_player_taken_offline() {
    is_found_with(Some(Focus::Sessions), Bug::ForgetSessionsBeyondLeases, &["was seen off wrongly"]);
}

#[test]
fn it_finds_a_stream_that_misses_the_row_of_a_key_that_was_not_yet_minted() {
    is_found(Bug::IgnoreAbsentMintedKeys, &["the result lacks this row"]);
}

#[test]
fn it_finds_a_respawn_that_is_rejected_away_from_home() {
    is_found(Bug::RespawnOnlyAtHome, &["could not respawn"]);
}

#[test]
fn it_finds_a_failed_exchange_that_is_answered_as_committed() {
    is_found(Bug::ReportFailedExchangeAsCommitted, &["C11"]);
}

#[test]
fn it_finds_an_ordered_message_that_overtakes_another() {
    is_found(Bug::TakeOrderedMessagesAsTheyCome, &["C12"]);
}

#[test]
fn it_finds_an_edge_that_passes_on_the_refusal_of_a_call_that_it_sent_twice() {
    is_found_with(Some(Focus::Moves), Bug::EdgePassesOnRefusal, &["refused in every attempt, and ran"]);
}

/// The client's own check of S1 reports it before the checker can.
#[test]
fn it_finds_an_edge_that_forgets_floors_in_a_move() {
    is_found_with(Some(Focus::Moves), Bug::EdgeForgetsFloors, &["S1", "WentBack"]);
}

#[test]
fn it_finds_an_edge_that_forgets_answers_in_a_move() {
    is_found_with(Some(Focus::Moves), Bug::EdgeForgetsAnswers, &["S5"]);
}

#[test]
fn it_finds_an_edge_that_passes_on_the_frames_of_an_old_route() {
    is_found_with(Some(Focus::Moves), Bug::EdgePassesOnOldFrames, &["Violation", "S1", "S3", "R1"]);
}

#[test]
fn it_finds_a_connection_whose_end_closes_the_lease_of_another() {
    is_found_with(Some(Focus::Moves), Bug::CloseLeasesOfOtherGateways, &["had not been away"]);
}

#[test]
fn faults_that_are_lined_up_with_the_ends_of_leases_pass() {
    let summary = all_pass_with(Some(Focus::Leases), &Vec::from_iter(1..=60));
    assert!(summary.rare["node: a gateway's report came through another node"].0 > 0, "{summary}");
}

#[test]
fn outages_that_outlast_every_timeout_end_by_themselves() {
    all_pass_with(Some(Focus::LongOutage), &Vec::from_iter(1..=16));
}

#[test]
fn it_finds_a_late_arrival_that_keeps_a_player_online() {
    is_found_with(Some(Focus::Leases), Bug::TakeExpiredArrivals, &["has left, and is still online"]);
}

#[test]
fn it_finds_an_old_report_that_sees_off_a_player_who_has_come_back() {
    is_found_with(Some(Focus::Leases), Bug::TrustOldReports, &["had not been away"]);
}

#[test]
fn no_timer_fires_early_under_steps_pauses_and_suspensions() {
    let summary = all_pass_with(Some(Focus::Clocks), &Vec::from_iter(1..=150));
    for path in ["node: a juror's clock began to disagree", "node: a peer's confirmed time is far ahead"] {
        assert!(!summary.never_reached().contains(&path), "{summary}");
    }
}

#[test]
fn it_finds_a_node_that_writes_by_a_clock_that_nobody_bears_out() {
    is_found_with(Some(Focus::Clocks), Bug::ConfirmWithoutWitness, &["timers can fire early"]);
}

#[test]
fn it_finds_a_paused_node_that_goes_by_old_readings() {
    is_found_with(Some(Focus::Clocks), Bug::OverlookPauses, &["timers can fire early"]);
}

#[test]
fn it_finds_a_jump_of_the_clock_that_sees_a_player_off_early() {
    is_found_with(Some(Focus::Leases), Bug::TimeSilenceByWallClock, &["had not been away"]);
}

#[test]
fn it_finds_a_first_on_connect_that_is_skipped() {
    is_found_with(Some(Focus::Leases), Bug::OnlineWithoutHooks, &["its onConnect has not run"]);
}

#[test]
fn it_finds_an_edge_that_drops_a_client_whom_another_gateway_could_serve() {
    is_found_with(Some(Focus::Moves), Bug::EdgeDropsDeclinedClient, &["away, though it could use"]);
}

#[test]
fn it_finds_an_edge_that_falls_silent() {
    is_found(Bug::EdgeSendsNoHeartbeats, &["nothing for"]);
}

#[test]
fn it_finds_half_a_change_to_the_shared_tables() {
    is_found_with(Some(Focus::Shared), Bug::ShowHalfAnUpload, &["a version of half a change"]);
}

#[test]
fn it_finds_a_zone_whose_shared_tables_go_back() {
    is_found_with(Some(Focus::StaleCopies), Bug::WriteWithOlderSharedTables, &["went back from version"]);
}

#[test]
fn it_finds_a_row_that_arrives_ahead_of_the_shared_tables() {
    is_found_with(Some(Focus::Shared), Bug::ArriveAheadOfSharedTables, &["arrived at version"]);
}

#[test]
fn it_finds_a_stream_that_waits_for_the_shared_shard() {
    is_found_with(Some(Focus::LoneSharedOutage), Bug::WaitForSharedShard, &["a change took"]);
}

#[test]
fn it_finds_calls_that_are_refused_because_their_rows_home_has_stopped() {
    is_found_with(Some(Focus::SharedOutage), Bug::NeverSearchForRows, &["its row was in a running shard"]);
}

#[test]
fn it_finds_a_cut_that_does_not_wait_for_the_shared_shard() {
    is_found_with(
        Some(Focus::LoneSharedOutage),
        Bug::ResetWithoutWaitingForSharedShard,
        &["a cut did not wait"],
    );
}

#[test]
fn it_finds_a_tick_that_an_exception_ends() {
    is_found_with(Some(Focus::Ticks), Bug::EndTickAtException, &["has stopped after"]);
}

#[test]
fn it_finds_a_row_that_loses_a_period_as_it_crosses_a_border() {
    is_found_with(Some(Focus::Ticks), Bug::ForgetLastTurnInMove, &["(T4)"]);
}

#[test]
fn it_finds_a_tick_that_runs_twice_in_a_period() {
    is_found_with(Some(Focus::Ticks), Bug::RepeatTickAfterFailover, &["ran twice in one period"]);
}

#[test]
fn it_finds_a_late_pass_whose_rows_run_again_in_the_same_period() {
    is_found_with(Some(Focus::Owners), Bug::TickAgainAfterLatePass, &["ran twice in one period"]);
}

#[test]
fn it_finds_a_period_that_runs_again_after_the_clock_has_jumped() {
    is_found_with(Some(Focus::Ticks), Bug::ForgetEarlierPeriods, &["ran twice in one period"]);
}

#[test]
fn it_finds_a_search_that_sees_a_row_in_transit_after_its_arrival() {
    is_found_with(Some(Focus::Ticks), Bug::SeeRowInTransitAfterArrival, &["did not find just these rows"]);
}

#[test]
fn it_finds_a_limit_that_fails_a_reply() {
    is_found_with(Some(Focus::Owners), Bug::LimitCompletingSteps, &["a row may own at most"]);
}

#[test]
fn it_finds_a_reply_that_overtakes_its_owners_rows() {
    is_found_with(Some(Focus::Owners), Bug::ShowOwnerBeforeItsRows, &["it has not all its coins"]);
}

#[test]
fn it_finds_a_stream_that_has_a_large_owner_without_its_rows() {
    is_found_with(Some(Focus::Owners), Bug::ForgetSourceOfLargeOwner, &["its owner's move without it"]);
}

#[test]
fn it_finds_a_zone_that_starts_twice() {
    is_found_with(Some(Focus::Ticks), Bug::StartZoneAgain, &["`populate` ran twice"]);
}

#[test]
fn it_finds_a_zone_that_sees_uncommitted_rows_of_its_neighbour() {
    is_found_with(Some(Focus::Ticks), Bug::ShowNeighboursUncommitted, &["did not find just these rows"]);
}

#[test]
fn it_finds_a_row_that_is_seen_twice_as_it_crosses() {
    is_found_with(Some(Focus::Ticks), Bug::SeeCrossingRowTwice, &["did not find just these rows"]);
}

#[test]
fn it_finds_an_event_that_is_logged_away_from_its_place() {
    is_found(Bug::LogEventWhereEmitted, &["S8"]);
}

#[test]
fn it_finds_events_that_a_resume_leaves_out() {
    is_found(Bug::ForgetEventsInNewMirror, &["S2", "S4"]);
}

#[test]
fn roles_kicks_and_bans_pass() {
    let summary = all_pass_with(Some(Focus::Kicks), &Vec::from_iter(1..=100));
    for path in [
        "shard: a connection was refused",
        "shard: a kick is repeated",
        "shard: a kicked session tried to resume",
        "gateway: a kick came before a connection's admission",
    ] {
        assert!(summary.rare[path].0 > 0, "{summary}");
    }
}

#[test]
fn admitted_players_keep_their_connections_at_gateways_that_have_long_been_known() {
    let summary = all_pass_with(Some(Focus::LongKicks), &Vec::from_iter(1..=12));
    assert!(summary.rare["gateway: a client is let in by its earlier admission"].0 > 0, "{summary}");
}

#[test]
fn it_finds_a_move_that_waits_for_the_players_shard() {
    is_found_with(Some(Focus::LongKicks), Bug::IgnoreEarlierAdmission, &["though it could use"]);
}

/// The seeds that showed bug x-stall-told-earlier.
#[test]
fn a_client_that_was_told_of_an_earlier_zones_stall_counts_as_told() {
    all_pass_with(Some(Focus::SharedOutage), &[82_100_113, 91_000_006]);
}

/// This seed showed bug x-rim-beside-a-narrowed-mirror.
#[test]
fn a_draft_whose_mirror_was_narrowed_trusts_no_band() {
    all_pass_with(Some(Focus::Moves), &[225]);
}

/// Bug queries-4.
#[test]
fn a_reset_waits_for_the_shared_tables_that_a_settled_zone_needs() {
    all_pass_with(Some(Focus::StaleCopies), &[82_000_204]);
}

#[test]
fn kicks_are_on_time() {
    all_pass_with(Some(Focus::TimedKicks), &Vec::from_iter(1..=30));
}

#[test]
fn it_finds_a_role_that_is_not_required() {
    is_found_with(Some(Focus::Kicks), Bug::IgnoreRequiredRoles, &["committed without its role"]);
    is_found_with(Some(Focus::Kicks), Bug::IgnoreRequiredRoles, &["was shown without its role"]);
}

#[test]
fn it_finds_a_welcome_that_does_not_wait_for_the_hook() {
    is_found_with(Some(Focus::Kicks), Bug::WelcomeBeforeAdmission, &["a banned player was welcomed"]);
}

#[test]
fn it_finds_a_kick_that_is_not_repeated() {
    is_found_with(Some(Focus::LostKicks), Bug::SendKickOnce, &["outlived a kick"]);
}

#[test]
fn it_finds_a_kick_that_hits_a_player_who_has_come_back() {
    is_found_with(Some(Focus::Kicks), Bug::KickLaterConnections, &["no kick or ban concerned"]);
}

/// checks-920.
#[test]
fn feed_snapshots_that_are_larger_than_a_links_queue_arrive() {
    all_pass_with(Some(Focus::Huge), &[1_030_615]);
}

/// This seed showed edges-2620 at 23e19fe7. It takes another course now, and the gateway's `cuts` has that history.
#[test]
fn clients_catch_up_through_an_edge_with_tiny_windows() {
    all_pass_with(Some(Focus::Sessions), &[4_334_947]);
}

/// In this seed one machine's replacement disk joins a shard in which the other machine's replica is still doubted.
#[test]
fn the_operator_keeps_a_replacement_until_its_shards_can_spare_it() {
    all_pass_with(None, &[7_100_018]);
}

/// Bug queries-2632.
#[test]
fn a_change_that_has_the_timestamp_of_a_centres_crossing_is_sent() {
    all_pass(&[7_402_639, 7_407_804]);
}

/// These seeds showed calls-3000 at ff2859ff. They take other courses now, so their passing does not show that bug to be fixed.
#[test]
fn a_player_is_admitted_soon_after_a_node_has_restarted() {
    all_pass_with(Some(Focus::Kicks), &[411_200_298, 421_200_120]);
}

/// This seed showed queries-3001 at ff2859ff. It takes another course now, so its passing does not show that bug to be fixed.
#[test]
fn a_crossing_after_a_long_outage_needs_no_snapshot() {
    all_pass(&[410_101_538]);
}
