# Bugs found after they had landed

| Bug | How it was found | Its test |
|---|---|---|
| `publish` waited for ever for nodes that hold only the directory, which never load a game | `scripts/many-processes.sh` | `calls_streams_resumes_and_failovers_go_on_without_the_directory` |
| A shard stayed short of a replica for ever if its replacement was lost too, and the only spare node was the one being replaced | Reading the planner against the code that changes members | `a_node_that_comes_back_replaces_its_own_lost_replacement` |
| With over 1,024 calls unanswered, a committed call that was sent again got *unknown*: clients allowed 4,096, and rows remember 1,024 | Comparing the limits, after a flood test failed once | `thousands_of_calls_whose_answers_were_lost_each_get_their_first_answer` |
| A node panicked if it trimmed a log after a restart and before its first commit | Random faults on the node's core, first seed | `no_storm_loses_a_call_or_stops_a_shard` |
| A new leader whose followers both needed snapshots never served them, because it waited for its first commit | The same, seed 13 | `no_storm_loses_a_call_or_stops_a_shard` |
| The tokio client took its own hold-up, or a long upload, for a silent gateway, and the reconnect turned refusals into unknowns | The test of overload, on a starved machine | `crashes::a_client_that_was_held_up_does_not_blame_its_gateway` |
| A call that ran out of memory while building a cycle made the *next* call fail too | The test of bad logic | `memory_is_bounded` |
| An endless loop that makes no calls was blamed on an earlier line | The test of bad logic | `endless_loops_end` |
| A gateway refused a call that had waited 1.5 s behind its player's earlier calls, although those were committing | The rolling restart, on a starved machine, and a trace of the router | `moves::calls_that_wait_long_behind_others_that_are_getting_through_are_not_refused` |
| The checker let a row enter and leave within one frame, and let a subscription that had begun fail for no reason | Rereading it for ways that a gateway could cheat | `planted::streams::{r1_a_row_that_is_let_slip_within_one_frame, s6_a_subscription_that_fails_for_no_reason}` |
| While a call was being declined, the gateway sent every call behind it again at each retry: 188,000 requests for 2,000 answers | Counting the simulator's events, which were three times too many | None that fails on it. `zonedb-sim --seeds N` prints the events a seed, now about 80,000 |
| A node that took the place of its own lost replacement deleted a replica that was still a voter, and never got ready. With four voters the group would have lost its majority for good | The simulator, seed 130 | `a_node_that_comes_back_replaces_its_own_lost_replacement`, `every_seed_that_ever_failed_passes` |
| A gateway cut a whole stream when a query was redefined that had not had its snapshot yet (S6) | The simulator, seed 121 and 7 more of the first 600 | `redefining_a_query_that_still_waits_for_its_snapshot_cuts_nobody` |
| Both clients called it a broken promise when the snapshot for a bad token was older than the token | The simulator, seed 1973 | `the_snapshot_for_a_bad_token_may_be_older_than_the_token` |
| A gateway with an old map failed a good subscription for good, as an unknown query | The simulator, seed 1262 | `a_client_that_knows_a_newer_game_is_sent_away_until_the_gateway_hears_of_it` |
| A token that was restored after its client had met another history kept its positions, and no gateway could ever reach them | The simulator, seed 49 | `a_token_that_is_restored_in_another_history_brings_no_positions` |
| A restarted replica waited for ever if its group's members changed while it was asking, because it never asked a witness twice | The simulator, seed 584 | `a_starting_replica_asks_again_when_its_groups_members_change` |
| A follower that had already applied more than the leader's cached snapshot refused it and asked again, which kept the cache alive: 30 s of delay, and no end in a quiet shard | The simulator, as the slowest seed to heal (728) | `a_follower_is_not_sent_a_snapshot_that_is_older_than_its_checkpoint` |
| The checker did not follow a key into its next row when the home was outside the frontier, took a query that was redefined and restored for unchanged, and believed positions from another history | The simulator, seeds 4, 76 and 1209 | `every_seed_that_ever_failed_passes` |
| Idle gateways all pinged the same node | `scripts/many-processes.sh 700 300` | That script only: the most connections of any node |
| After clocks had been hours ahead for a moment, a row answered *unknown* to every call until the true time caught up | The simulator, seeds 22598 and 31203 | `clocks_that_were_hours_ahead_for_a_while_shut_nobody_out_afterwards` |
| Every gateway that mirrored a busy zone stalled for up to a second, all at once, when its history doubled at a million events | `one_zone.toml`: a p50 of 16 ms and a p99 of 756 ms, always at the same count of calls | `one_zone.toml` |
| A JSON client that sent a call of an unknown name along with its hello got the refusal before the welcome | The audit | `the_welcome_comes_before_the_refusal_of_json_that_was_sent_with_the_hello` |
| A seal's digest of its queries was not keyed, so a client could work out other queries with the same digest, and crash the gateway with anchors that did not fit them | Reading | None |
| A frame that needed far zones one after another could lose the first mirror while it waited for the second, and so for ever | Reading | None |
| One connection could follow 65,536 rows, at a transaction each, and have them all looked over for each `Unsubscribe` of an unknown id | Reading | `a_connection_may_follow_only_so_many_rows` |
| A catch-up of over 64 MiB in under 4,096 changes failed its subscription, though the token was within retention | Reading | `a_few_changes_that_are_too_large_for_one_frame_come_in_several` |
| An overloaded gateway took late pongs for being cut off, and its clients took late frames for silence. Reconnects kept it overloaded (L1) | `world.toml` at full scale on a busy machine | That run only: see [overload.md](overload.md) |
| Each stream scanned every change of its zones, so a gateway that fell behind in a crowd never caught up (L1) | `storm.toml` at full scale | That run only: see [finding-changes.md](finding-changes.md) |
| A writer that had been deposed without knowing it was sent a row that had left under its successor and come back. It still held that row, and its node panicked | The simulator, seed 206168, after about 85,000 | `a_deposed_writer_does_not_take_a_row_that_left_under_its_successor` |
| A replica that moved between two nodes of one machine made that machine two of four voters for a moment. Destroyed just then, it left the shard without a majority for good. A swap is now one step, by joint consensus | The simulator, seed 204391 | `a_machine_may_be_lost_at_any_step_of_a_move_between_its_own_nodes` |
| Repair removed a dead voter before it promoted the learner. If one of the two voters that remained was destroyed in between, the group was stuck for good, though the "dead" one came back | The simulator, seed 2228 | The simulator's check of every membership, in `five_hundred_seeds_pass_and_are_no_easy_ride` |
| A replica was sent the entry that removed it. When the writer was then destroyed it had the longest log and no right to campaign, so nobody could be elected | The simulator, seed 6197 | `a_replica_is_never_sent_its_own_removal` |
| A gateway that was started with the config file of `zonedb dev` took its `url`, and sent clients to another gateway as if to itself | Adding a gateway by hand | `it_runs_driftmere_restarts_what_dies_and_has_its_data_next_time` |
| A call to a shard with no majority was not refused in time (C8), because an attempt was under way whenever the gateway's upkeep looked | The simulator, seeds 21956 and 34355 | `a_call_to_a_shard_with_no_writer_is_refused_in_time_whatever_the_latency` |
| The checker went on timing a call that a client which does not resend had given up at a redirect | The simulator, seed 18291 | `every_seed_that_ever_failed_passes` |
| A follower that slept through its leader's removal went on following the deleted replica, whose node was up, and ignored every candidate. With a second replica destroyed the shard never had a writer again | The simulator, seed 58361 | `a_follower_that_slept_through_its_leaders_removal_votes_for_another` |
| A mirror stood still for all its watchers while it was widened or fetched the past for one of them (L2) | Reading | `a_mirror_moves_on_while_it_is_widened_and_never_steps_back`, `a_mirror_moves_on_while_it_fetches_the_past` |
| An attempt that was born by a clock far ahead, and delayed until its row had forgotten the session, could run after later calls (C5) | Reasoning, after the simulator's seed 22598. At first it was excused | `no_call_is_born_before_one_that_may_yet_run` |
| A gateway's queue of presence news grew without bound while a shard was down | Reading the code | `news_that_cannot_be_delivered_is_bounded_and_none_is_lost` |
| A publish that removed a handler dropped its timers, and one that reordered its parameters had messages misread | Reading the code | `a_handler_that_would_fail_or_misread_what_is_under_way_is_found` |
| A loop that compared long strings held a node for 16 s within its budget | Reading the code, then timing it | `a_bad_call_is_turned_away_and_leaves_nothing` |
| A replacement that was wiped with the replica beside it counted that one in its majority, and went on with a floor below what it had synced. It could then have elected a laggard (C3) | Reading | `a_wiped_replacement_does_not_take_the_word_of_a_replica_that_was_wiped_with_it` |
| A node's loop ran up a debt of rests while it had work, and then slept for 10 to 40 ms with commits waiting | A trace of every turn under `world.toml` | `rests_that_were_skipped_are_not_made_up_for` |
| A replacement that had voted under a promotion which only it and the writer had seen could, once wiped, vote in that term again | Reasoning about the restart rule | `a_replacement_that_voted_and_was_wiped_does_not_go_back_to_an_earlier_term` |
| A follower kept for ever a leader that had handed over and been removed, and did not know it. With one more replica lost, the shard had no writer | The simulator, seed 6400 with `--churn` | `a_follower_gives_up_a_leader_that_was_removed_and_does_not_know_it` |
| A replacement that needed a dead voter's word never learnt that that voter had been replaced, since it asked nobody twice unless the map said so. Its move never ended | The simulator, seeds 402 and 587, in runs with no override | `a_replacement_that_waits_for_a_dead_voter_goes_on_when_that_is_replaced` |
| A log that was being written again and filled the disk was never cleared away, so the node waited for room for ever | Reading | `a_new_log_for_which_there_is_no_room_is_cleared_away` |
| A busy gateway that once had over 1 MiB waiting from a node heard no node again until it was idle, and sent everyone away: `Net::receive` began with a yield, at which the loop always cancelled it | `overload.toml` at full scale broke L1 and S5 | `an_owner_that_is_too_busy_to_wait_still_hears_a_peer_with_much_to_say` |
| While a node was silent, each late call got one more pause at every upkeep, and all of them were renewed | Reading, for the cause of that collapse | None of its own. `overload.toml` |
| When pictures took seconds, a waiting stream's other mirrors were dropped and fetched again, and a node gave all its budget for feeds to its lowest shards. Some streams never caught up | `overload.toml`, after the first fix | None of its own. `overload.toml` |
| A data folder of an older format was opened, and its replicas, which could not be read, would have been erased as damaged: on every node, at an upgrade | Reading | `a_folder_in_use_or_of_another_node_or_format_is_refused` |
| The cluster tests could record an arrival before its departure, once logs came to auditors less often, and then saw C7 broken | One run of the tests. Of 60 more, the 6 that failed all had such a record, and none of the 50 with a whole one did | `rows_chase_their_owners_at_random_while_messages_are_lost_and_clients_come_and_go` |
| A replica with many readers paused its pictures along with its batches, so a zone with 350 readers could not be mirrored | The first attempt at `driftmere.toml` | `pictures_do_not_wait_for_the_pauses_of_a_replica_with_many_readers` |
| A failed gateway's clients stayed wherever they landed, every gateway asked the same nodes for pictures, and a busy node gave them too little. Some streams never caught up | `driftmere.toml` broke L1 and S5 | None of its own. The simulator reaches the new steering, and `driftmere.toml` has passed once |
| A crowd in a shared zone stayed with the gateway that had it first | `province.toml` on separate machines | `a_client_that_is_catching_up_is_sent_more_as_soon_as_its_socket_has_room` |
| A letter for a new handler was sent back, and a timer for one was lost, on a node that had yet to hear of the publish | Reading | `a_letter_waits_for_the_game_that_sent_it`, and two more in `publishing.rs` |
| A wiped writer did not wait for the nominee, which alone might have its own promotion and the writer's vote. It could vote twice, and give a term two leaders | The model of membership, at its first run with two campaigns | `a_wiped_writer_waits_for_the_nominee_that_it_may_have_promoted` |
| A candidate whose disk had gone back counted a ballot for a canvass that it had forgotten, and could be elected without a committed entry | The model of membership | `a_ballot_for_a_forgotten_canvass_does_not_count` |
| The gateway that had been busiest while clients were idle seemed the cheapest once they woke, and was given more | A trace of every round in `world.toml` | `one_stall_is_passed_over_but_clients_that_wake_up_are_not` |
| A row's seventeenth session took the lease of its first, so a player who was still connected went offline, and stayed so | The independent audit | `a_player_stays_online_however_many_other_sessions_come_and_go` |
| A connection kept the clock that it was welcomed with, so calls were refused with `Clock` for an hour after a gateway's had been put right | The independent audit | `a_clock_that_was_behind_refuses_no_more_calls_once_it_is_put_right` |
| For up to a second after a publish, `zonedb log --follow` printed a new table with no name | The independent audit | `a_log_that_is_being_followed_names_a_new_table_at_once` |
| A feed that was behind got nothing while its shard had a picture to send, so in a flood some streams stood still for 25 s | `overload.toml` | `a_feed_that_is_behind_goes_before_pictures` |
| Nothing bounded a node's backlog of pictures | The whole world's first run | `a_flood_of_pictures_is_bounded_and_finished_a_few_at_a_time` |
| A call that waited in an overloaded node's queue was sent again every 40 ms | A node's counters in `overload.toml` | `an_overloaded_node_that_may_hold_an_attempt_is_not_pressed` |
| The fix for the nominee let a wiped replica take news of a commit from a learner, without a floor that covered it. With two moves at once it could then lead under an old membership | The model of membership, at its wide bounds, half an hour after it landed | `a_learners_news_of_a_commit_does_not_end_the_wait` |
| The first fix for forgotten canvasses still counted an old ballot from a voter that had been wiped with the candidate | The model of membership, at its wide bounds | The same bounds. `a_ballot_for_a_forgotten_canvass_does_not_count` tests the new fix |
| After an outage, a new writer ran `onDisconnect` for a player who had come back meanwhile, before the gateway could say so | The independent audit | `a_new_writer_ends_no_lease_until_gateways_have_had_time_to_speak` |
| A voter that had just had a snapshot could tell a wiped replica of its replacement, without a floor that covered that commit | Reasoning, from the like bug with a learner | `a_snapshots_news_of_a_commit_makes_earlier_testimony_too_old` |
| A connection that was welcomed while its gateway's clock was behind outlived its JWT by as much | The independent audit | `a_jwt_expires_once_by_whichever_clock_gets_there_first`, and the audit |
| A follower that had left its group went on answering its readers as if the shard were quiet, until the directory heard. `zonedb log --follow` lost the shard | The independent audit | `a_follower_that_is_being_replaced_sends_its_readers_to_the_writer` |
| A writer that woke from a pause, or had turned an arrival away, saw off a player who was back | The independent audit | `nor_does_one_that_wakes_from_a_pause`, `one_that_turns_a_player_away_spares_that_player` |
| The first fix for that let anyone who was turned away keep a whole zone online | Review | `but_no_other` |
| A slow group's oldest record held every later log file, and each purge that it blocked doubled the wait for the next | `ten_minutes.toml` | `slow_groups_that_are_never_trimmed_do_not_hold_the_log` |
| The first fix for that left large dead records among those that had been copied | Review | `nor_do_they_hold_the_large_records_that_were_copied_with_theirs` |
| After a writer's clock was set back, nobody was seen off for as long as it had been ahead | The simulator's parting, seed 3494 | `players_are_seen_off_though_the_clock_is_set_back` |
| A JSON client that kept its session and did not count its connections was seen off while connected, ten seconds after any reconnect | The independent audit | `the_end_of_a_connection_that_was_not_counted_does_not_close_the_lease_of_the_next`, and the audit |
| A node on a disk from before it had replicas said that it was ready. A test took its word, rolled back a second disk, and lost calls | Random faults on the node's core, seed 8 | `a_disk_from_before_a_node_had_replicas_does_not_make_it_ready` |
| An entry that waited out an outage longer than the retention could be trimmed as soon as it committed, and was left out of pictures | Reasoning about a failed storm, which had another cause, and review | `what_commits_after_a_long_outage_is_kept_for_the_whole_retention` |
| A client that was catching up waited for the sweep each time that its socket drained, up to 100 ms | The simulator, seed 96006 | None of its own |
| `zonedb-bench set-up` returned while loaded rows were on their way. Two parts' first pictures straddled a move, and the checker reported an arrival from nowhere. The cause is reasoned from its report | One run of the tests | `machines_that_serve_apply_the_workloads_events_and_the_parts_know_which_they_hit`, by chance |
| A new player's first call could overtake the news of its arrival, and run before `onConnect` had made its row | The tutorial's test, once. Then 15 of 360 first calls on fresh clusters, and 59 of 1,000 seeds | `a_call_that_overtakes_its_caller_s_arrival_runs_after_on_connect`, and the simulator's `check_arrivals` |
| If a gateway had a game's first hooks before a writer did, its players came online without `onConnect` | Review | `an_arrival_waits_for_the_game_that_has_its_hook` |
| Hooks that were moved to another table did not run for those who were connected. If they were moved or removed, leases stayed open | Review | `hooks_that_are_moved_and_then_removed_leave_no_lease_open` |
| The players of a gateway that had started while the directory was down were seen off within four seconds, though connected | Review | `a_gateway_that_is_not_on_the_map_keeps_its_players_until_the_directory_is_back` |
| After a bad token, both clients blamed the gateway if one of that token's shards joined later at an older position, and dropped the connection | The simulator, seed 68868 | `and_so_may_a_shard_of_that_token_that_joins_later_but_only_on_that_connection`, and a vector |
| After a power cut, dead gateways held all 16 of a player's leases. Its arrival had no place, and it was seen off when they ended, though connected | The independent audit, on 13 machines | `a_player_whose_places_are_all_held_by_a_dead_gateway_is_not_seen_off_while_it_waits_for_one` |
| A publish that reordered or replaced parameters gave the arguments of calls under way, subscriptions and tokens to the wrong ones | Testing from outside | `reordered_parameters_keep_the_arguments_of_calls_subscriptions_and_tokens`, `a_number_is_never_given_to_another_parameter` |
| A resent call ran twice if a publish had changed the row that it is addressed to | Testing from outside | `a_call_cannot_be_addressed_to_another_row_in_one_publish_or_two`, `a_call_keeps_its_address_for_ever` |
| `zonedb log` named old arguments by the newest game's parameters | Testing from outside | `the_argument_of_a_removed_parameter_is_refused_and_keeps_its_name_in_the_log` |
| A resume token held the position of each followed row in clear, also when the query hid it. Its length, and the timing of empty frames, revealed a little too | An attack from outside | `a_token_does_not_reveal_a_position_that_the_query_hides` |
| A query that followed a minted key before its row existed never showed the row (R1) | An attack from outside | `a_minted_key_that_is_followed_before_its_row_exists_is_shown_when_it_does` |
| A row that was given to a deleted owner was shown to new connections, but not to one that had seen the owner deleted (R1) | An attack from outside | `a_row_given_to_a_deleted_owner_is_shown_to_old_and_new_connections_alike` |
| After a node's clock had been ahead for a moment, a client was reset as expired when a row that it followed was deleted away from its home (S6) | An attack from outside | `a_clock_that_was_briefly_ahead_does_not_reset_a_client_whose_followed_row_is_deleted` |
| The checker excused nearly any expired reset in a run with wrong clocks | An attack from outside | `s6_a_cut_within_retention_while_clocks_may_be_wrong_by_more_than_the_retention` |
| A JWT was accepted early if its `nbf` was text or beyond 64 bits, and with an `aud` that was a number | An attack from outside | `forged_expired_and_unsigned_jwts_are_refused` |
| The limit on one query's snapshot was applied to the whole frame, so that queries within it failed | An attack from outside | `snapshots_that_fit_the_limit_one_by_one_all_arrive_at_first_and_after_a_reset` |
| A query that branched on an argument or on the caller always took the first branch, and could show hidden columns | Testing from outside | `every_way_of_looking_at_an_argument_is_refused` |
| A point's `z` was dropped in silence by game logic, defaults and queries, as was anything beside an `owner` | Testing from outside | `a_point_has_only_x_and_y` |
| `cancelTimer` on a row in another zone committed, and the timer fired | Testing from outside | `a_timer_is_cancelled_or_the_call_is_rejected` |
| A renamed handler's old timers could not be cancelled, and setting one again made two | Testing from outside | `a_renamed_handler_has_one_timer_under_all_its_names` |
| Floats changed in their last digit on their way through JSON | Testing from outside | `float_constants_are_exact`, `floats_are_exact_through_json_calls_and_loads`, `it_starts_and_is_published_again_without_changing_a_row` |
| A default of `Infinity` or `NaN` became null, or no default | Testing from outside | `a_default_that_cannot_be_stored_is_refused` |
| `<` on a bool, bytes, a point or a list was accepted, and matched nothing | Testing from outside | `only_numbers_and_strings_have_an_order` |
| A player whom timers moved over a border every 2.5 s stayed online after its gateway died | An attack from outside | `a_player_that_timers_keep_moving_over_a_border_goes_offline_when_its_gateway_dies` |
| A row with 16 leases that moved just after declining another went offline while that session was connected | Review | `a_full_row_that_moves_just_after_turning_a_session_away_stays_online` |
| `onDisconnect` ran for a connected player if the news of its return was delayed outside its zone's writer | Review | `a_player_who_is_back_stays_online_although_its_zone_does_not_hear_of_it` |
| Players in healthy zones could not sign in while the home shard of their keys was stopped (L3) | An attack from outside | `a_player_whose_home_zone_is_stopped_plays_on_a_gateway_that_has_just_started` |
| A call could delete its row and insert it again only in the key's home zone, and was rejected elsewhere with a false reason | An attack from outside | `a_player_respawns_under_its_own_key_wherever_it_stands` |
| A test expected both of two racing pick-ups to commit, although the game rightly rejects one that runs after the item has arrived. The system was right | `./test` on a busy machine | `a_second_pick_up_commits_while_the_first_is_on_its_way_and_is_rejected_once_the_item_has_come` |
| A `zonedb load` that was killed could not be run again to its end, and doubled its rows without keys | Testing from outside | `a_load_that_was_killed_is_run_again_to_its_end_and_makes_each_row_once` |
| A run that passed its memory limit inside `bind` crashed the node, because QuickJS frees a half-built object when an allocation is refused | An attack from outside | `running_out_of_memory_inside_a_built_in_costs_only_the_run`, `a_run_can_be_out_of_memory_at_any_allocation` |
| A built-in that neither yields nor allocates, such as `flat(Infinity)` on shared arrays, hung the node | An attack from outside | `a_run_that_never_yields_is_stopped`, `a_run_can_be_stopped_at_any_instruction` |
| A game kept state between calls through a field's initializer, `RegExp.prototype.compile`, and 25 other ways | Two from outside, the rest by trying | `no_call_sees_what_an_earlier_one_did` |
| An object that another file exported as its default was not frozen | Looking for the siblings of the above | `what_another_file_exports_without_a_name_is_frozen` |
| `new Date(y, m, d)`, `Date.parse` and a date's text used the node's time zone | Using the game API from outside | `the_time_zone_and_locale_of_the_machine_change_nothing` |
| A constant regular expression with the `g` or `y` flag was accepted, and every call that used it was rejected | Using the game API from outside | `a_constant_regular_expression_works_with_any_flags_and_starts_each_call_afresh` |
| A guest lost its character by visiting a second world from the same origin | Use as an application | `a guest keeps its character in each world, also one that an older client stored` |
| If the credential came to name another account, both clients sent an unanswered call again, and it ran as that player too | Use as an application | `a_call_whose_answer_was_lost_is_not_sent_again_as_another_account`, its TypeScript twin, and vectors |
| A token that was restored in a new client filled other queries' results, and `ready` never settled for the same ones | Use as an application | `a_token_that_is_restored_in_a_new_client_fills_only_the_same_queries`, its TypeScript twin, and vectors |
| Rust callbacks were not told of rows that went with a dropped query, or with a discarded or restored token | Use as an application | `a_callback_hears_that_its_rows_are_gone_when_the_game_drops_its_query`, `a_callback_hears_of_rows_that_go_or_come_back_with_the_token` |
| TypeScript listeners missed deletions after a second `unsubscribe()`, or one that followed `restore()` | Use as an application | The two tests named `listeners hear every row go` |
| The Rust client showed a newly revealed column's default as its value until the reset | Use as an application | `a_column_that_a_publish_reveals_is_absent_until_its_value_has_come`, and a vector |
| After a callback panicked, the Rust client's rows froze and it still said that it was connected | Use as an application | `after_a_callback_panics_the_client_says_that_it_has_stopped` |
| A Rust application could not read two subscriptions at one frontier | Use as an application | `a_row_that_goes_from_one_result_to_another_is_in_just_one_of_a_snapshot` |
| Dropping a Rust subscription whose callback owned another deadlocked the client | Use as an application | `a_subscription_whose_callback_owns_another_can_be_dropped` |
| At 64 kbit/s a snapshot of 40 KB never loaded in TypeScript, or in Rust over TLS | Use as an application | `a snapshot of 40 KB loads at 64 kbit/s`, `a_large_snapshot_loads_over_tls_at_64_kbit` |
| At 64 kbit/s a large call or a large token was never sent to its end | Use as an application | `a_large_call_goes_up_at_64_kbit`, `a_token_that_takes_seven_seconds_to_send_resumes` |
| A token function that took over 2 s locked the player out, in both clients | Use as an application | `a token function may be slow`, `a_credential_that_is_slow_to_come_does_not_count_as_the_gateways_silence` |
| `ready` never settled after an early `unsubscribe()`, a `close()` or a stop, and Rust's `subscribe()` hung after a stop | Use as an application | `ready settles after an early unsubscribe, a close or a stop`, `subscribing_on_a_client_that_has_stopped_fails`, and a vector |
| A TypeScript call with a wrong name or arguments, or over the limit, threw an error with no `answer.outcome` | Use as an application | `every call that fails has an outcome` |
| Five tabs of one guest evicted each other without end | Use as an application | `of_five_clients_of_one_guest_one_stops_and_four_play_on`, its TypeScript twin, and a vector |
| Queries with large arguments made a token that no gateway would read, so the next reconnect stopped the client | Use as an application | `queries_with_the_largest_arguments_resume` |
| Both clients' encoders, and the JSON protocol, dropped a point's `z` in silence | Use as an application | `nothing in the arguments is dropped in silence`, and a vector |
| A session that reconnected while its player had as many connections as allowed closed another session's as well as its own | Review | `a_session_that_reconnects_at_the_limit_closes_only_its_own_old_connection` |
| Errors from the runtime, the shard and QuickJS showed callers values that queries hide | Testing from outside | `an_error_shows_its_values_to_the_servers_log_and_not_to_the_caller`, `no_error_of_the_engine_shows_a_caller_a_value` |
| Messages to a row in a healthy zone waited for as long as the home shard of its key was stopped | Review | `messages_reach_a_player_whose_home_zone_is_stopped` |
| One unanswered call to a stopped zone held up a busy session's calls to healthy zones, because clients counted the window of 1,024 calls over the whole session and not for each row (L3) | An attack from outside | `an_unanswered_call_to_a_stopped_zone_does_not_hold_up_the_sessions_other_calls`, and the vector `each_row_settles_its_own_calls` |
| 300 timers whose handler loops for ever stopped their zone, caused elections, and got other zones' calls refused. Messages, calls and hooks could do the same | An attack from outside | `hundreds_of_endless_timers_messages_and_calls_hold_up_nothing_else_and_none_is_lost`, `slow_scripts` |
| A frozen process that woke after its replacement still voted, and committed calls were lost | Operating a cluster from the documents | `a_frozen_process_stops_when_it_wakes_after_an_empty_replacement`, `it_finds_a_frozen_process_that_wakes_after_its_replacement` |
| Copies of a live world's folders acted as its nodes, stopped zones and undid calls | Operating a cluster from the documents | `copies_of_a_live_worlds_folders_stop_and_disturb_nothing`, `copies_that_start_while_the_whole_live_world_is_frozen_never_meet_it` |
| A new node at a moved node's old address took that node's id | Operating a cluster from the documents | `a_new_node_at_a_moved_nodes_old_address_does_not_take_its_id` |
| A replaced machine that booted again ran beside its replacement | Looking for the siblings of the above | `a_replaced_machine_that_boots_again_stays_out_even_while_its_replacement_is_down` |
| A restarted replica would repeat the vote on its disk, though a process that had replaced it might have voted otherwise | Reasoning about fencing | `a_vote_that_is_on_the_disk_is_not_given_again_after_a_restart` |
| Thousands of sessions that were dated ahead made another player's calls unknown | An attack from outside | `thousands_of_sessions_dated_ahead_spoil_no_call_of_the_row_s_player_or_of_a_visitor`, `a_crowd_of_sessions_dated_ahead_spoils_no_other_caller_s_calls_or_outcomes` |
| Unsettled outcomes made a border step's entry larger than a link would carry, which stopped the zone for good | An attack from outside | `outcomes_that_are_never_settled_neither_stop_a_zone_nor_make_border_steps_expensive` |
| So did deleting a row that owned 35 MB, by a call or a timer, and a restart did not help | An attack from outside | `a_row_that_owns_36_mb_crosses_a_border_and_is_deleted_by_a_call`, `a_timer_deletes_a_row_that_owns_36_mb_over_links_of_100_mbit_s`, `a_zone_that_an_entry_over_32_mib_had_stopped_recovers_after_a_restart` |
| One player could write gigabytes of log by stepping to and fro over a border | An attack from outside | `a_player_who_owns_megabytes_cannot_fill_the_log_by_stepping_to_and_fro` |
| A writer whose clock stayed ahead forgot outcomes early | A known gap in the journal | `a_writer_whose_clock_stays_an_hour_ahead_forgets_no_outcome_early` |
| Dead letters grew without anything to slow their senders | A known gap in the journal | `a_shard_that_is_full_of_dead_letters_stops_only_their_senders_and_drops_none` |
| `zonedb status` called a shard whole while it committed nothing | An attack from outside | `a_shard_that_has_a_writer_and_does_not_commit_is_named_with_the_reason`, `an_entry_that_never_reaches_the_followers_is_reported_also_after_every_node_has_restarted` |
| No check noticed timers that never fired, or that a move lost | A planted fault | `it_finds_one_timer_in_twenty_never_firing`, `it_finds_moving_rows_that_lose_their_timers` |
| No test noticed when `fdatasync` was removed | A planted fault | `all_that_was_acknowledged_is_in_what_the_system_was_asked_to_sync` |
| The simulator never changed parameters, addresses or hooks, made no large rows, ran no load controllers, and had one process for each id | Review | `it_finds_a_calls_arguments_swapped_by_a_publish`, `it_finds_a_call_that_runs_on_two_rows_after_a_publish`, `it_finds_hooks_that_do_not_alternate`, `large_rows_bundles_and_transactions_pass`, `it_finds_an_overloaded_node_that_runs_what_it_declined`, `it_finds_heeding_a_process_that_was_replaced` |
| Files that were deleted under a running node were never noticed | Operating a cluster from the documents | `folders_that_are_deleted_under_every_running_node_are_written_again`, `a_deleted_log_is_reported_for_as_long_as_it_cannot_be_written_again` |
| A shard whose checkpoints were all deleted came back empty, and was reported whole | Operating a cluster from the documents | `a_shard_whose_every_checkpoint_is_lost_waits_for_one_and_does_not_start_empty` |
| Another cluster's checkpoints were served as this world's rows | Operating a cluster from the documents | `the_files_of_another_cluster_are_never_served` |
| One flipped bit in `identity.toml` made a node join as another | Operating a cluster from the documents | `a_flipped_bit_in_the_node_id_is_refused_and_the_remedy_works`, `every_flipped_bit_in_the_identity_is_refused` |
| A node that was restarted with `--hosts directory` kept its zone and refused its calls | Operating a cluster from the documents | `a_node_that_is_restarted_to_hold_only_the_directory_serves_its_shards_until_they_have_moved` |
| A middle log file that was cut to its header aborted the node at every start | Operating a cluster from the documents | `a_log_that_lacks_any_part_of_its_older_files_is_set_aside` |
| `status --check` passed with two replicas of a shard on one machine | Operating a cluster from the documents | `two_replicas_on_one_machine_fail_the_check_until_one_has_moved` |
| A log or a purge could take the last of a disk's room, and the node could then never shrink it | A known gap in the journal | `a_log_that_outgrows_its_disk_leaves_the_room_that_it_needs_to_shrink`, `a_purge_whose_copies_do_not_fit_does_not_take_the_last_of_the_room`, `nodes_that_all_restart_with_nearly_full_disks_still_trim_their_logs` |
| `/ready` trusted the first map that a node heard of, which could be old | A known gap in the journal | `a_node_is_not_made_ready_by_a_peer_whose_map_is_as_old_as_its_own` |
| A staging world's map listed the live gateways for its first 10 s, so its gateway sent 12 players of 12 to the live world, where their calls committed | Following the staging procedure under load | `a_copy_of_a_world_never_gives_out_a_map_with_the_originals_gateways` |
| A node whose log had been deleted exited on SIGTERM without writing it again. Deleting every node's files and restarting them lost about 20 committed calls a player, and `status --check` passed | Operating a cluster carelessly | `a_node_that_is_told_to_stop_first_writes_again_what_its_disk_has_lost` |
| A node that had no room to write its damaged log again gave up its memory after one attempt, and started empty. Deleting a log file on each full disk could have done that to every replica at once | Operating a cluster carelessly | `a_damaged_log_is_written_again_on_a_disk_that_has_no_room_for_two`, `memory_is_kept_until_the_disk_has_room_for_it` |
| Two nodes that moved at once could not dial each other, so the directory never recorded their addresses and the world stayed down | Operating a cluster carelessly | `two_nodes_that_move_at_once_find_each_other` |
| A node that was replaced while the directory was down took its writers back at an address that no gateway knew (L3) | Operating a cluster carelessly | `a_shard_takes_calls_after_its_writer_is_replaced_while_the_directory_is_down` |
| A frozen witness that woke to a dead process's last packets made a moved node mark its only folder as a copy, and advise emptying it | Review, then real processes | `a_witness_that_wakes_to_old_packets_does_not_make_a_moved_node_take_itself_for_a_copy` |
| `zonedb status --check` passed while a follower with a nearly full disk was 1,788 transactions behind | Operating a cluster carelessly | `a_follower_whose_disk_is_nearly_full_fails_the_check` |
| An unfinished `zonedb load` was forgotten when its file was edited or loaded into another world, so the next run made its rows without keys twice | Operating a cluster carelessly | `an_unfinished_load_is_not_forgotten_for_an_edit_or_for_a_load_into_another_world` |
| A load that a shard had rejected could never be continued, because the shard repeated its stored rejection | Operating a cluster carelessly | `a_part_of_a_load_that_was_rejected_is_judged_afresh_when_it_is_sent_again` |
| A chain of 100,000 iterator helpers, or `instanceof` with a chain of bound functions, overflowed the native stack where QuickJS does not check it. Two calls aborted all three nodes | Misuse as a game's developer | `recursion_that_quickjs_does_not_check_costs_only_the_run` |
| An abandoned run leaked the host's copies of its strings, 10 to 64 MB a call in the cases tried. A long rejection was cut, but kept its whole buffer in the record of calls | Misuse as a game's developer | `a_failed_run_holds_on_to_no_copy_of_its_strings` |
| A `DisposableStack` handed a game the one error that ends every rejected run, on which it could keep state. A second `ctx.reject` then replaced the first | Misuse as a game's developer | `the_error_that_ends_a_run_keeps_nothing_and_the_first_rejection_stands` |
| `counts[name] = 1` was rejected for a name such as `hasOwnProperty`, so a player could break a call by its choice of name | Misuse as a player | `an_object_may_have_a_property_that_is_named_like_a_built_in_method` |
| A game's own error was withheld from the caller if its message held half of a surrogate pair | Misuse as a game's developer | `a_caller_is_still_told_what_the_game_says_and_what_rule_was_broken` |
| A respawn by deleting and inserting was rejected for a row whose key was minted | Misuse as a game's developer | `a_row_whose_key_was_minted_can_be_deleted_and_inserted_again_in_one_run` |
| The TypeScript client sent U+FFFD for half of a surrogate pair, in silence | Misuse as an application | `half of a surrogate pair is refused, and not replaced in silence` |
| One staging node that was restarted with the live configuration stopped two live nodes of three for good, and replaced the live map with its own | Operating a cluster carelessly | `a_folder_that_has_run_in_a_staging_world_is_refused_the_live_secret` |
| A restarted replica that was not yet serving feeds let the retention pass, and trimmed transactions that no reader had been sent | The simulator, seeds 23844 and 31445 | `a_replica_that_cannot_serve_feeds_keeps_its_log_for_the_readers_that_wait` |
| A row within the limit on what it owns could have too many small rows to be deleted in one run | Looking for the siblings of the 35 MB row | `a_row_owns_at_most_65_536_rows_however_small_they_are`, `a_row_that_owns_65_000_small_rows_crosses_a_border_and_is_deleted_by_a_timer` |
| A token function that gave an empty string, or nothing, made the player a new guest at every reconnect, in both clients | Misuse as an application | The vector `an empty credential leaves the player who it was` |
| A TypeScript option that was `undefined` replaced its default, so a dead server was never given up. With an empty list of gateways the client dialled `undefined` | Misuse as an application | `an option that is undefined keeps its default, and an empty list of gateways is refused` |
| The hub left out too few pings when three threads pinged one node | A unit test | `one_ping_a_period_serves_all_threads_and_goes_on_when_its_sender_stops` |
| A gateway that turned to a seed opened a second link to a node that it was already connected to | Reading the code | `a_seed_is_reached_on_the_link_that_already_leads_to_its_address` |
| A stream of TLS key updates and empty records froze a gateway for 0.4 s | Misuse as a stranger | `a_stream_of_key_updates_and_empty_records_ends_its_own_connection` |
| One ClientHello, replayed 830 times a second, put a gateway's players at a p50 of 269 ms | Misuse as a stranger | `a_replayed_client_hello_gets_only_its_addresss_share_of_handshakes` |
| 256 unread requests for a 20 MB `--page` file took 5.2 GB | Misuse as a stranger | `unread_requests_for_a_large_file_hold_little_memory_and_keep_nobody_out` |
| A gateway with `--testing` could end with its standard input before it had printed its address | A test on a busy machine | `it_runs_driftmere_restarts_what_dies_and_has_its_data_next_time` |
| While a voter was away, a node whose log had been deleted went on acknowledging writes that a crash lost | Attacking the fixes for fencing and lost files | `a_node_whose_files_are_deleted_while_another_is_away_goes_on_storing_what_it_acknowledges` |
| A replaced machine took its id back if the directory had not recorded its replacement. One lost disk then undid 5 committed calls (C3) | Attacking the fixes for fencing and lost files | `a_replaced_machine_stays_out_even_if_the_directory_never_recorded_its_replacement` |
| A gateway that was left running through a refresh of a staging world applied another history to its mirrors, and panicked | Attacking the fixes for fencing and lost files | `a_gateway_that_is_left_running_through_a_refresh_of_a_staging_world_stops_and_says_why` |
| A staging folder that had been filled from empty, or copied in format 2, stopped live nodes when it was given the live configuration | Attacking the fixes for fencing and lost files | `a_staging_folder_that_was_filled_from_empty_is_refused_the_live_secret`, `a_copy_of_format_2_that_has_run_with_one_secret_takes_another_only_if_the_first_is_named` |
| After conversion from format 2, a stale copy displaced a node that had moved | Attacking the fixes for fencing and lost files | `a_stale_copy_does_not_displace_a_node_that_moved_before_incarnations_were_stored` |
| A `Map` or an inherited field that was passed to `ctx.update` was ignored in silence | Misuse as a game's developer | `fields_that_would_be_ignored_for_not_being_an_objects_own_are_refused` |
| A player's text in a game's log could forge lines of the server's log | Misuse as a player | `text_that_a_game_logs_cannot_forge_a_line_of_the_servers_log` |
| A throttled call ended unknown although every attempt was declined, because one was always under way when its time ran out | Misuse as a game's developer | `a_request_whose_every_attempt_is_declined_is_refused_however_slow_the_node` |
| Answers took no turns on the link from a gateway to an edge, and filled the window that frames need. Eight guests who flooded refused calls stopped every other client's frames on that channel, and their answers took 0.6 to 1.1 s. With a window for each kind, a call and its frame take 25 to 75 ms under the same flood | Misuse as a player | `floods_of_refused_calls_leave_the_link_to_other_clients_frames` |
| An edge kept what a `Hello` was padded with for as long as the connection lasted: a 7 MiB seal, a guest's credential with 7 MiB of leading zeros, and positions of shards that do not exist. 120 guests took 468 MB that no limit counted | Misuse as a player | `an_edge_does_not_keep_the_padding_of_a_hello` |
| A client that every gateway was behind was moved between them for ever and never told, because each `Welcome` cleared the list of those that had turned it away | Reading the edge's code | `a_client_that_every_gateway_is_behind_is_told_so` |
| Whoever had the edge secret could speak to a gateway as another gateway, or as the edge inside it. That cut off the gateway's direct clients, and let it name addresses for the gateway to dial | Misuse as an edge | `an_edge_cannot_speak_as_a_gateway_or_for_other_edges_and_its_garbage_stops_nothing` |
| An edge that was given a gateway's port for clients, or a dead address, logged nothing | Misuse as an operator | `an_edge_says_what_is_wrong_with_its_secret_or_its_addresses` |
| A page that an edge served was told to connect to the edge's `--listen` address, such as `0.0.0.0` or one behind the load balancer | Misuse as an operator | `a_page_from_an_edge_connects_to_the_address_that_it_came_from` |
| One player's snapshots, teleports, made-up keys or large `ownedBy` result held up a gateway's other players for seconds | Misuse as a player | The tests in `crates/gateway/tests/gateway/isolation.rs` |
| A crowd whose frames grew beyond 32 KiB fell seconds behind, because an edge's link neither shared such frames nor counted them against its window | `crowd.toml` | `a_crowds_longest_frames_are_shared_too_and_fill_the_window` |
| With failover after 200 ms, links that stalled for each large message caused elections, and each election began the large entry again | A cluster test on a very busy host | `repeated_stalls_cost_one_round_of_elections_and_a_calm_restores_quick_failover` |
| Forty guests who sent long calls filled an edge's memory for unanswered calls, and then every other client with one call in flight was refused its next | Misuse as a player | `clients_whose_calls_fill_an_edges_memory_leave_room_for_a_modest_one` |
| A gateway with `--edge-listen 0.0.0.0:7410` and the default `--listen` told edges on other machines to dial 127.0.0.1 | Misuse as an operator | `a_gateway_that_would_send_remote_edges_to_loopback_does_not_start` |
| Gifts from other zones could make a row own so much that it could neither move nor be deleted | Looking for the siblings of the 35 MB row | `a_row_that_owns_140_mb_moves_and_is_deleted`, `no_transaction_grows_with_what_gifts_have_made_a_row_own`, `a_row_that_owns_250_000_small_rows_crosses_a_border_and_is_deleted_by_a_timer` |
| A node that restarted forgot the reports of a gateway that was not yet on the map, and took it for dead at once. `onDisconnect` ran after 7.5 s away (C10) | The simulator, seed 11137 | `a_restart_does_not_shorten_the_wait_for_a_silent_gateway` |
| An overloaded edge went on sending heartbeats to a client for 11 s after its gateway had dropped it, so `onDisconnect` ran for a connected player (C10) | The simulator, seed 61978 | `an_overloaded_edge_that_hears_no_gateway_stops_its_heartbeats` |
| `onDisconnect` could run for a player who was connected through a gateway that the zone's node did not know | Reading the code | `a_gateway_that_a_node_may_not_know_refuses_a_player_whose_shard_does_not_confirm_it` |
| An edge resumed its clients after every lost packet, a hundred times in a third of a second. Each resume repeated the open subscriptions, which used up the player's rate, so a subscription failed for good | The simulator, seed 35 | `a_link_that_keeps_breaking_gets_its_client_back_only_once_it_is_steady` |
| A client went round between a gateway that lacked the newest game and one that sent it back there, once in every round trip, until its subscription failed in the same way | The simulator, seed 12 of `--focus moves` | `a_client_is_not_sent_back_to_a_gateway_that_has_turned_it_away` |
| A client never got another frame if its half-written frame was discarded while its edge's link was full. The gateway began the frame again in another client's turn, and never queued it for a turn of its own (L1) | The simulator, seed 607 | `a_client_whose_draft_is_discarded_while_its_edges_link_is_full_still_gets_its_snapshot` |
| Calls that came with a `Hello` were neither answered nor refused while a gateway held the `Welcome` back for a stopped shard (C8). The first fix closed such clients although another gateway was usable (L4) | The simulator, in 1 seed of 3,000, and then in 177 of 100,000 | Only the simulator's checks of C8 and L4 |
| A gateway's own port redirected a client that had come by a redirect again after its first frame, so one that could not reach its own gateway reconnected after every frame | The audit | `a_client_that_came_by_a_redirect_is_not_sent_back_within_ten_seconds` |
| A reset for a bad token stopped at 4 MiB, so an honest client whose query was redefined while it was away lost its other results for some frames (S6) | Review against the protocol | `the_reset_of_a_bad_token_has_every_snapshot_and_is_written_in_slices` |
| A query within the limit of 1,024 keys failed if its absent keys had more than 256 homes | Review against the protocol | `as_many_absent_keys_as_the_limits_allow_can_be_followed` |
| In a flood of calls, answers queued for an edge at one socket write each, and the callers' frames waited behind them for many seconds, which broke L1 and S5 | `hot_zone.toml` | `an_edge_that_has_fallen_behind_gets_each_clients_answers_in_runs_and_a_light_client_waits_one_round` |
| Calls waited at an edge for seconds, and none was refused, when its gateway could not take them all | `hot_zone.toml` | `only_a_client_that_exceeds_its_share_of_a_full_window_is_backed_up` |
| **Committed calls were lost (C3).** A power cut took the unsynced header of a log file, and raft-engine wrote a shorter one. Once that file had records, the next start zeroed their first eight bytes as a damaged alignment, and then set the whole log aside. Two of a shard's three nodes did so at once | The audit, seed 3 | `a_file_whose_header_was_lost_keeps_what_is_written_to_it_afterwards` |
| An edge sent a client away once every usable gateway had turned it away, however long ago (L4). With one gateway, a feed that lagged ten seconds behind the client's answers was enough. A client that got only empty frames also never forgot an old refusal | The simulator, seeds 13642, 21825, 36755, 38945, 41558 and 78501 | `a_client_that_every_gateway_has_turned_away_goes_back_to_one_that_was_not_just_asked` |
| A link that broke about four times a second brought a client back to one gateway again and again. The subscriptions that still waited for a snapshot were charged to the player's rate each time, until one failed for good | The simulator, seed 25437 | `a_subscription_that_is_repeated_after_a_move_counts_against_the_rates_once` |
| After a publish had redefined a client's query while it was away, its edge forgot the positions in its token. A later move could then show an older position of one of those shards (S1) | The simulator, seed 75462 | `the_positions_of_a_bad_token_become_floors_only_if_a_gateway_vouches_for_them` |
| Frames that waited behind a client's answers counted against no window, so a slow edge could fall over ten seconds behind. It is the likely cause of a run that broke L1 and S5 | `internet.toml --edges 0`, and reading the code | `a_client_whose_frame_waits_for_the_link_gets_no_other_until_it_has_gone` |
| A gateway sent a newcomer on while it had calls under way. If their shard had stopped, the edge had to report them as unknown, and not as refused (C8) | The simulator, seeds 9791, 20064 and 46851 | `a_newcomer_is_not_sent_on_while_it_has_a_call_under_way` |
| An edge that closed a connection before its `Welcome` dropped the refusals that it had held back (C8) | The simulator, seed 76023 | `a_client_that_is_closed_without_a_welcome_still_gets_its_refusals` |
| When an edge moved several sessions of one player at once, only the last was excused from paying for its repeated subscriptions again | The simulator, seed 9784 | `each_of_a_players_sessions_may_repeat_its_subscriptions_after_a_move` |
| An overloaded edge served a player on the strength of old packets, or of another gateway's, while its gateway counted it as away (C10) | Reading the code | `an_overloaded_edge_does_not_serve_a_player_on_the_strength_of_old_packets`, `a_gateway_that_answers_but_has_not_welcomed_a_player_does_not_keep_it_connected`, `a_player_s_time_away_begins_only_when_its_edge_can_no_longer_be_serving_it` |
| A node that had never heard of a gateway ended its leases after 3 s (C10) | Reading the code | `a_node_that_has_never_heard_of_a_gateway_waits_as_long_for_it_as_for_any_other` |
| A gateway that was cut off together with one node kept its players for ever, while the rest of the cluster ran their `onDisconnect` (C10) | Reading the code | `a_gateway_that_nobody_vouches_for_keeps_a_player_only_while_the_player_s_shard_confirms_it` |
| An edge learnt of new gateways only from those that it was using. When the last of them was cut off, it closed its clients, although a restarted gateway had been usable for 2 s (L4) | The simulator, seed 59192 | `an_edge_finds_a_new_gateway_that_its_only_gateway_has_never_heard_of` |
| The checker demanded that a frontier have the shard of every row that an owner owns, also of tables that the query does not read (R2). It was wrong only once an owner had rows of two tables | The simulator, seed 225 of `--focus kicks` | `roles_kicks_and_bans_pass` |
| A newcomer that had got an empty frame while its row was being found was never sent on. In a wave of logins every gateway came to mirror every zone, and did not recover | `login_wave.toml` on a slow host | `a_newcomer_whose_row_takes_long_to_find_is_still_sent_on` |
| A request to open a feed that came twice made a node send two snapshots. A gateway that had lost the end of the first joined their parts, and stopped. Real links never repeat a message | The simulator, seed 13750 | `parts_of_two_snapshots_are_not_joined` |
| The planner moved a busy shard's replica to a cooler node, moved one back to even out the counts, and so on for ever | The simulator, seed 5935 | `a_few_busy_shards_come_to_rest_whatever_their_loads` |
| A follower with a slow disk refused feeds, and trimmed its log meanwhile. With no other replica to read from, a connected client was then reset (S6) | The simulator, seed 44966 | `the_retention_does_not_pass_while_a_follower_with_a_slow_disk_serves_no_feeds` |
| The checker blamed a server for the time that a call waited behind 80 earlier calls of its own session, each of which moved the row (L2). It now counts from the acknowledgement of the call before | The simulator, seed 54533 | A fault of the checker |
| An edge closed a player that waited behind others at a starved gateway, although another gateway could have had the player's shard confirm it (L4) | The simulator, seed 21882 | `a_player_whose_new_gateway_does_not_welcome_it_is_tried_on_another_before_it_is_closed` |
| A gateway that took over a dead one's clients rationed their calls as if they were a flood, and refused 25,000 in seven seconds | `power_cuts.toml` | `the_clients_of_a_failed_gateway_bring_their_share_of_calls_with_them` |
| A connection whose lease was about to expire still started calls, and was then handed over with them under way (C8) | The simulator, seeds 26140, 37989, 51188 and 79147 | Only the simulator's check of C8 |
| A backup agent whose buffer was under 32 MiB copied only one buffer of logs for each survey, since it waited for the next survey to store them. It never caught up with a backlog | The simulator, seed 83 of `--focus backup` at the time | `a_backlog_of_a_hundred_buffers_is_copied_as_fast_as_the_store_takes_it` |
| The simulator took a shard to have lost its majority when one of the two stopped nodes had just left the group, and was still on the map (C8) | The simulator, seeds 1 and 1354 of `--focus shared` | A fault of the check. `shared_tables_pass` runs seed 1 |
| `zonedb backup verify` took objects that expired while it ran for damage | Reading it against the retention | `what_expires_during_a_verification_is_not_taken_for_damage` |
| A repeating timer kept its handler's old name after a rename. Once that name was removed, the timer failed at every interval for ever, and no code could cancel it | Publishing changes under load | `a_repeating_timer_follows_its_handlers_new_name_and_ends_with_its_handler` |
| A tick, a start hook or an `onAdmit` that was not exported never ran, and `ban.requires("gm")` as a statement left `ban` open to everybody. Nothing said so | Misusing the game API | `a_tick_or_a_guard_that_is_not_exported_is_refused` |
| A call on a shared table found no rows in the zones' tables instead of failing, and its `ctx.zone` lay outside the world | Misusing the game API | `a_run_on_a_shared_table_is_told_that_it_cannot_read_a_zone` |
| A game that used `keyOf` for a constant was refused, with an error about a variable that it did not have | Misusing the game API | `a_texts_key_can_be_a_constant` |
| `zonedb test` passed checks that checked nothing: an `async` condition, a promise given to `assert`, an `assert.rejects` without `await`, a nested test, and any two dates, errors or iterators | Misusing `zonedb test` | `a_check_that_checks_nothing_fails_its_test` |
| Sharing a file of empty tables made no version, so a start hook that read them kept telling the operator to run `zonedb share` | Misusing `zonedb share` | `a_start_hook_that_waits_for_shared_tables_runs_once_they_are_shared_empty` |
| A voter that had been swapped out and taken back as a learner counted as heard by a starting replica, which ignored all that it said. A stale voter and a wiped one then elected a writer, and committed entries were lost ([details](membership-model.md#what-it-found)) | The simulator, seeds 77477 and 93114 | `a_voter_that_has_become_a_learner_names_the_voters_that_followed_it` |
| While a client got no frames, its edge repeated every subscription that it had made and dropped at each move. That used up the player's rate, and a wanted subscription failed. The edge now names only their ids | The simulator, seeds 19647 and 58830 | `a_move_does_not_repeat_the_subscriptions_that_ended_before_they_had_a_result` |
| An edge moved a waiting player a few milliseconds before the gateway's refusals of its calls arrived. The calls then waited again at the next gateway (C8) | The simulator, seed 17279 | `a_player_is_not_moved_off_a_gateway_that_is_about_to_refuse_its_calls` |
| A player whose `Welcome` was waiting for its shard was sent away, although a publish had meanwhile removed the hooks that were the reason to wait (L4) | The simulator, seed 22154 | `it_welcomes_a_waiting_player_once_the_game_has_lost_its_hooks` |
| A flood's answers waited at a gateway for 17 s while its edge was short of CPU, and for 12 s after the flood had ended | `hot_zone.toml` with one edge | `only_a_client_whose_answers_pile_up_at_its_gateway_is_refused_and_only_while_they_do` |
| The steps of an exchange did not count towards its caller's share of the log. One guest who asked for replies of 16 KB could fill a zone's log, and the zone then refused everybody's calls | A hostile client against `zonedb dev` | `large_replies_to_small_calls_cannot_fill_a_zones_log` |
| `zonedb share` refused the file that `zonedb export` wrote if a call had minted the key of a shared row, so such a table could be neither copied to another world nor rolled back | Exporting a world and loading it into another | `shared_rows_whose_keys_were_minted_are_taken_back_and_those_keys_are_not_minted_again` |
| An `onAdmit` hook that returned `false` admitted the player | Misusing the hook | `an_admit_hook_that_returns_a_verdict_lets_nobody_in` |
| A query that tested `q.row(...)` to learn whether a row exists was published, and showed everybody the branch for an existing row | Misusing queries | `a_query_cannot_ask_whether_a_row_exists` |
| A call over HTTP took an `Idempotency-Time` in seconds, or of 0. The first works in a new world and is answered *unknown* once its row has forgotten a session. The second can run twice, since 0 also means that nothing was forgotten | Misusing calls over HTTP, and reading the code for the consequences | `a_request_gets_its_outcome_or_is_told_what_is_wrong_with_it` |
| `zonedb backup run` began a backup in a folder full of other files, such as a game's, although the documents said that it must be empty | Misusing the command | `a_backup_is_not_begun_among_other_files` |
| A stray file in a backup's `commands` folder made `zonedb backup verify` report damage | Misusing the command | `stray_files_are_not_taken_for_damage` |
| Nodes that shared a secrets file with gateways took up a faulty JWT key that the gateways refused. Once it was removed, they refused every later edition of the file until they were restarted | Misusing `--secrets-file` | `a_mistake_that_only_gateways_refuse_can_be_taken_out_of_a_shared_file_again` |
| A voter that came back with a disk from its time as a learner, or from before the first commit, took two retired voters for witnesses and went on with no floor | A review of the restart rule | `a_disk_from_when_a_voter_was_a_learner_does_not_vouch_for_itself`, `a_disk_from_before_the_first_commit_does_not_vouch_for_itself` |
| Voters that had all been wiped stopped waiting once a learner had answered, so the loss was not reported | The same review | `a_learners_copy_does_not_end_the_wait_of_voters_that_have_all_been_wiped` |
| A client that was waiting for `onAdmit` when a publish removed the hook still waited for its zone, and was sent away if that had stopped | A review of the fix for seed 22154 | `it_welcomes_a_waiting_player_once_the_game_has_lost_its_admit_hook` |
| `useQuery` kept a query's old subscription for 100 ms beside the new one, so 20 queries that changed their arguments together passed a guest's limit of 32, and some failed | Misusing the React hooks | `changing many arguments at once stays within a guest's limit`, in `react.test.ts` |
| A `useQuery` that was refused for a passing reason stayed failed until it was unmounted. Dragging a slider for a second was enough to pass a guest's rate | Misusing the React hooks | `a query that was refused for a passing reason recovers`, in `react.test.ts` |
| An `onEvent` that threw kept the event from the other components that shared its subscription | Misusing the React hooks | `a listener that throws takes no event from another`, in `react.test.ts` |
| The Unity package had no licence | Unpacking a release | `packaging/test.sh` |
