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
