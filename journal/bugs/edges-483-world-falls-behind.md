# edges-483: Gateways fall behind for good under the load of `world.toml`, which release 0.2 carried

**Status:** fixed

## How it showed

`world.toml --gateways 9` ran three times each on `501c02f` and on `9cb7a66`, alternately on a 32-core machine that ran nothing else. `501c02f` broke no promise, with a p99 of 112, 92 and 108 ms.
`9cb7a66` broke L1 in all three runs, and met 7 of the 14 expectations. The clients that the report named were in the town. `cfc1264` had broken no promise in three such runs.

Four more runs with the fix of queries-481, on two busier machines and with no run of `501c02f` beside them, broke L1 too. In them all nine gateways were fully busy, the nodes were at about 95%, and over 16,000 of the 30,000 clients fell behind.
Clients were redirected over 30,000 times, where `501c02f` had under 9,000 reconnects.
On a quiet machine one gateway collapsed, to between a fifth and a thirtieth of the others' frames. It was the town's.

## Cause

The town's gateway is always nearly full. That was safe in release 0.2, because a late round only made longer frames, which cost less for each change.
Since the fix of [promises-1](promises-1-resume-hears-the-wrong-place.md), a client needs a frame for each of its player's steps however late it is, and each of those searches the zone as it was at that step.
Metrics of each second and a profile showed two reasons why a crowd that had once slipped never came back.

- **A search of the past cost more the further back it was.** It read every later change in its area, to find the values that rows had lost. The fix of [edges-7](edges-7-catching-up-is-quadratic.md) passes over
  the blocks of changes that overwrote no old value, but in a town every block has one, such as a line of chat that expires. The gateway made about 1,700 frames a second, where the town's steps need 3,750.
  The work that it counted was under a fifth of its time. The rows that were in transit at an old position were likewise found by a pass over all that had left since, and every seal has asked for those since `99209b1`.
- **The clients that were behind hardly got a turn.** A frame that is cut short puts its client in the queue. The queue's slice ended at the first such client, so it gave one frame for each 32 that the sweep gave to those who kept up.

In single runs, `a726849` broke nothing and `ac86905` broke L1. That commit has the seals' pass and the queue's rule, but not the frames for each step. Which of them tipped it over was not established.

## Fix

- A history lists its long-lived overwritten values by table, place and lifetime (`mirror/lifetimes.rs`), so a search or an owner's rows cost the same at any distance from the head.
  The rows in transit did so only while all of them took about equally long, until the fix of [edges-860](edges-860-one-slow-row-makes-catching-up-dear.md).
- The queue always gets its whole slice. A turn makes further frames after one that was cut short, until half of its slice or 16 KiB is used.
- The searches for a frame's end read fewer changes: the index alone shows that a frame is within its limit, and only the changes within a bound are read until the result is short of a row.

Frames end where they did before. Earlier attempts failed: the fix of queries-481, taking out the pivots of bounds, and taking out the new hand-overs. The index alone was not enough either.

Shared tables are still read from the past as edges-7 left them. So were rows that are followed by key, until the fix of [edges-910](edges-910-rows-by-key-cost-more-further-behind.md).
A gateway that cannot afford one frame for each step of each of its players still falls behind, which is [edges-21](edges-21-three-armies-on-the-march-put-gateways-so.md).
The town alone showed that on an overloaded machine. Its gateway had three quarters of a core, and did not make up a pause of 4 s while the calls went on.

## Test

`a_search_tests_no_more_points_for_being_further_behind` and `the_rows_that_were_in_transit_are_found_without_a_look_at_all_that_have_left_since` in `crates/gateway/src/mirror/tests.rs`.
`a_crowd_that_is_behind_gets_a_whole_slice_of_each_poll` and `a_client_that_is_behind_gets_several_short_frames_at_a_turn` in `crates/gateway/tests/gateway/waiting.rs`.
`a_limit_is_filled_at_an_old_position_without_a_look_at_the_changes_elsewhere` in `crates/gateway/tests/gateway/long_work.rs`.
`a_read_at_an_old_position_finds_what_it_found_when_that_was_the_head` checks the index's answers.
The test of a client whose socket has room again now has a backlog of 400 changes, since its 40 fit in one turn.

`target/release/zonedb-bench workloads/world.toml --gateways 9` then ran three times each on `501c02f` and on `fc4a15a`, alternately on a 32-core machine that ran nothing else. No run broke a promise.

| | `501c02f` | `fc4a15a` |
|---|---|---|
| Call to view, p50 in ms | 52, 45, 46 | 57, 49, 49 |
| Call to view, p99 in ms | 113, 100, 106 | 181, 123, 119 |
| The same in the town | 111, 100, 105 | 168, 119, 122 |
| New subscription, p99 in ms | 163, 147, 153 | 256, 184, 177 |
| Reconnects | 9,221, 6,922, 8,903 | 21,925, 12,131, 9,839 |
| Share of calls that failed | 0, 0, 0 | 0.00019, 0, 0 |
| Expectations met, of 14 | 11, 14, 12 | 8, 12, 12 |

So the code is still slower than release 0.2. One run of an earlier version of the fix, on another such machine, broke no promise and had a p99 of 191 ms.

## Cost

A mirror keeps 32 bytes for each overwritten value that had outlasted 1,024 of its zone's changes. A client whose socket is full may be sent 16 KiB more before the gateway stops.

## Review

An independent tester attacked the fix. It found no wrong or missing row in 36 runs of a fuzzer with long absences, or in one check of a record.
It found that one row which waits for a stopped zone still kept a crowd from catching up ([edges-860](edges-860-one-slow-row-makes-catching-up-dear.md), fixed).
It also found two kinds of query that still cost more further behind: keys with a limit ([edges-910](edges-910-rows-by-key-cost-more-further-behind.md), fixed), and an area with an order and a limit ([edges-911](edges-911-limit-costs-more-further-behind.md), partly fixed).
