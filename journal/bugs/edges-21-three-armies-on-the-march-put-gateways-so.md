# edges-21: Three armies on the march put gateways so far behind that they do not catch up, which release 0.1 survived

**Status:** partly fixed

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`workloads/three_armies.toml` has 42,000 players with nearest-K views, and no fault. On a 32-core machine that ran nothing else, it exited with 3 in both runs: 6,623 and 8,276 bots found L1 broken, and streams never passed their own writes (S5).
In the first run all ten gateways were over 90% busy, two made a client's next frame only after 1.9 s and 8.2 s on average, and 600,000 calls were refused. At `1f32755`, on another host, the same file broke no promise and had a p99 of 182 ms.
The cause has not been traced. It looks like edges-7 and edges-9 at full size.
Show it with `target/release/zonedb-bench workloads/three_armies.toml`, which needs the whole machine and 45 GB. Exit 1 is a miss of latency, and exit 3 is this bug.

## Fix

The fixes of edges-7, edges-8 and edges-9 were expected to end it, and have not. The workload ran three times each on `501c02f` and on `d283cc9`, which has them, alternately on a 32-core machine that ran nothing else.
All six runs exited with 3, for L1 and S5. The newer commit made 74,000 to 77,000 commits a second, against 66,000 to 70,000, and met 4 to 6 of the 20 expectations, against 3 or 4.
In its three runs, several of the same clients ended far behind, at about the same positions.

Profiles then showed the causes of [edges-483](edges-483-world-falls-behind.md), and two more. Each soldier's query of its own items read every change of every item in its zones, and a march changes thousands of those a second.
A history's index now has the owners. And each search and each seal asked of every row in transit whether it had arrived, which they now ask only of those in view.
One army of 5,200 on two gateways fell 19 s behind without the index of owners, and kept up with it.

The whole workload still breaks L1 and S5. On 32-core machines that ran nothing else, 22,524 bots found L1 broken with the fix of edges-483 alone (one run, on a host that withheld processor time), 10,404 and 11,258 with the index of owners, and 5,791 with all of it (one run).
The runs of `501c02f` above had 6,623 and 8,276.

**What is left** is capacity. A frame must end at each step of its player ([promises-1](promises-1-resume-hears-the-wrong-place.md)), so a gateway with 4,200 soldiers needs about 7,500 frames a second however late it is.
Once it was behind, the slowest made 3,000 to 5,000, beside 8,000 calls a second, and no function had over 8% of its time. Release 0.1 could make fewer and longer frames.
A full fix needs a frame in which a query is aimed anew between changes, with a reach that is kept up without a search, or else a gateway that refuses calls while its clients are behind. It does that only while its sweep is late.

The fix of [edges-1122](edges-1122-queue-starves-on-a-late-gateway.md) gives clients that are behind longer turns, and that of [edges-1340](edges-1340-costly-crowd-gets-bystanders-refused.md) saves the frame that followed a step's frame. So a gateway carries a somewhat larger crowd.
Beyond that, clients can still fall further behind until the overload ends, since they are given no time that would have calls refused.

## Test

`the_changes_of_other_owners_rows_are_not_read` in `crates/gateway/tests/gateway/long_work.rs` is the test of the index of owners.
`a_gateway_that_can_afford_one_frame_a_turn_carries_a_crowd` in `crates/gateway/tests/gateway/crowds.rs` failed while each step took a frame: in 8 s its gateway refused 340 calls, and a client fell over 3 s behind. It passes now.
`a_deep_overload_leaves_no_client_far_behind` beside it shows what is left, and is expected to fail. Its slow gateway keeps clients within 0.6 s at 50 calls a second. At 1,700, a client is 6.8 s behind before any call is refused.
The workload `workloads/three_armies.toml` shows it at full size. That needs a whole machine with 32 cores and 45 GB, so `./test` does not run it.

## Cost

The index takes 4 more bytes for each change that a gateway keeps.

## Review

An independent tester attacked these changes together with the fix of edges-483. It found no wrong or missing row in 36 runs of a fuzzer with long absences, or in one check of a record.
What it found about the cost of catching up is in the review of [edges-483](edges-483-world-falls-behind.md).

## Since the new definition of a frame

One frame now passes any number of a player's steps ([frame-definition.md](../frame-definition.md)), and `a_gateway_that_can_afford_one_frame_a_turn_carries_a_crowd` passes.
The bug stays open, because `three_armies.toml` has not been run with that, and a late gateway still takes calls while its streams fall behind.

## Since the one scheduler

A gateway now refuses calls by how late its streams are ([gateway-scheduler.md](../gateway-scheduler.md)). `a_flood_is_refused_before_streams_fall_behind_and_leaves_no_trace` and `zonedb-sim --focus overload` test that.
The bug stays open until `three_armies.toml` has passed: 4,200 marchers on a gateway that got 0.56 of a core still broke L1.

`storm_tls.toml` [saturated its gateways and broke L1 and S5](../edge-storms.md#at-full-size) in one of three runs at `9030ddac`.

## Since one call for each frame

Refusals now come promptly, and a late gateway no longer gathers a marching crowd ([late-gateways.md](../late-gateways.md)). `three_armies.toml` still breaks L1 and S5 for its marshals, and has 38% of its calls refused.

## Since marshals became cheaper

`three_armies.toml` kept every promise in two runs of two, and 24% and 32% of its calls failed. `action.toml` and `storm_tls.toml` kept them in one run each.
The bug stays open. The workload meets 3 of its 20 bounds, a view was up to 36 s late, and a rule that moved 29% more clients [broke S5 again](../late-gateways.md#why-the-load-is-uneven).

## Since late streams are cut

A stream that loses five seconds is now reset or shed ([ending-overload.md](../ending-overload.md)). Two more parts of this bug are fixed, with tests in `crates/gateway/tests/gateway/crowds/overload.rs`:

- **A late client that was handed over could go without its own writes,** since its backlog went with it. One with a costly backlog now first catches up or is reset. The test is `a_client_takes_no_costly_backlog_to_the_gateway_of_its_region`.
- **Ordinary calls were refused once frames were 0.4 s late,** since a frame earned one call. It now earns four until it is a second late, and beyond that fewer by the cube of its lateness.
  So an overloaded gateway's rounds can settle above a second, where they were shorter. The test is `no_ordinary_call_is_refused_while_frames_are_under_a_second_late`.

The bug stays open. These runs shared 32 cores with a load average of 20 to 490, so no server got a whole core.

| Workload | Size | Runs that kept every promise |
|---|---|---|
| `three_armies.toml` | 0.17, on 3 gateways | 4 of 4, with up to 1,285 streams cut |
| `action.toml` | 0.2, on 2 gateways and 2 edges | 4 of 5. In the other, an early version of the bench took a starved gateway for a calm one |
| `storm_tls.toml` | 0.17, on 3 gateways and 2 edges | 4 of 4 |
| `capacity.toml` | 0.2, on 2 gateways and 2 edges | 2 of 5. `f59cbf88` failed beside one of the others |
| `three_armies.toml` | 0.35, on 3 gateways | 0 of 1, as for `f59cbf88` |
| `three_armies.toml` | Whole | 0 of 2, with 23% and 71% of a core for each gateway |
| The wave of [stress-1](stress-1-wave-of-logins-never-ends.md) | Whole | 3 of 3 with at least 85% of a core for the edge, and 0 of 4 with at most 72%. Snapshots then kept coming, but not all within the run |

What is left:

- **When every gateway is overloaded, shedding ends connections, and over TLS the reconnects load the edges further.** One failed run of `capacity.toml` had 111,000. An edge could instead keep such a client waiting. That was not tried.
- **Shedding seems to spread an overload that most gateways share.** In the whole `three_armies.toml` at 71% of a core, 35,568 bots had not caught up at the end, after 456,000 reconnects.
  A build that only resets had 16,393 and 78,000, at 67%. `f59cbf88` had 41,308 and 434,000, but at 40%. These are single runs. A gateway should probably shed only if another is known to have room.
- A client that is shed has 30 s to lose at its next gateway, so views were up to 55 s late in a run that did converge.
- `a_deep_overload_leaves_no_client_far_behind` still fails. Merely refusing its calls takes three quarters of its lone gateway, which can shed nobody.

## Since shedding needs room

A gateway now tells its edges whether it is *full*: in the last 2 s a round took over 0.4 s, or a light client waited over a second for it. An edge tells each full gateway whether all the others are full too.
If so, that gateway sheds nobody and turns no newcomer away, and a late stream is reset once its backlog is costly. An edge gives a client that is shed to a gateway with room.
Both records are gated by cluster version 2, and below it gateways shed as before. The cost is that one slow edge can make gateways full for all edges, which then only reset.

The tests are `a_gateway_sheds_nobody_and_turns_nobody_away_while_the_others_are_full` in the gateway's `crowds/overload.rs`, and `a_full_gateway_is_told_whether_another_has_room` and `a_client_that_is_shed_goes_to_the_gateway_that_has_room` in the edge's `tests/grey.rs`.

These are all the runs with the change, at full size, on virtual machines of 32 cores that ran nothing else. **None broke a promise.** The code without the change did not run there, so they do not show how much it helps.

| Workload | Runs | Failed calls | Resnapshots | Reconnects | View p99 | Bounds met |
|---|--:|---|---|---|---|---|
| `three_armies.toml` | 2 | 23%, 30% | 2,262, 2,225 | 117,000, 119,000 | 4.1 s, 4.4 s | 2 of 20 |
| `capacity.toml` | 1 | 53% | 0 | 0 | 4.8 s | 6 of 15 |
| `action.toml` | 1 | 33% | 0 | 0 | 0.6 s | 4 of 14 |
| `storm_tls.toml` | 1 | 1.1% | 1,229 | 167,000, with 100,000 on purpose | 6.8 s | 5 of 9 |
| The wave of stress-1 | 1 | 0 | 0 | 0 | 0.1 s | 0 of 2 |

The bug stays open for what is left:

- Some gateways of `three_armies.toml` have room, so about 20,000 connections were still ended for overload. Its clients connect directly, so no edge can take them to those gateways.
- `a_deep_overload_leaves_no_client_far_behind` still fails.
- No workload has had the three runs in a row that were asked for.

## Since zones limit their callers

[A zone's writer now limits its callers](../charging-callers.md) by its watchers' lateness. That does not end this bug. Marchers are ordinary callers, and where one gateway is late and the others are not, the writer must not refuse them all.
Four runs of 0.22 of `three_armies.toml`, on two gateways that had about three quarters of a core each, kept every promise and reset nobody. Of their calls 0.15 to 1.3% failed. The whole workload has not run since.
