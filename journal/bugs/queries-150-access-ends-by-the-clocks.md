# queries-150: If clocks disagree, a member hears its guild from before its admission or after its expulsion

**Status:** fixed

## The wait that stays

With three replicas, a power cut that destroys one machine stops its shards until `zonedb stop-waiting`. [A roll call of a majority](../roll-call.md#a-majority-of-each-shard) lets the others go on, if the directory can start. Nodes A and B have the same input in these histories:

- All three machines lose power, and C never returns.
- A and B restart while C is cut off. C may have a call that A's disk has lost by going back.

Going on in the second loses that call. `a_world_goes_on_after_a_power_cut_that_destroys_one_machine`, in `crates/node/tests/node/limits.rs`, is expected to fail.

## How it showed

It follows from the fix of [promises-2](promises-2-readmitted-member-reads-between.md), and needs the column and the rows that it names to be in different shards.

- If the logical timestamps of the player's shard are ahead of the guild's, a token from before the expulsion brings the guild's changes for that much longer. This breaks R7.
- If the guild's are ahead, a new member gets that much of the guild's past, even on a connection that never broke. This breaks R7 too. A former member that resumes misses as much from before its expulsion, with no reset, which breaks S8.

The retention bounds each. A shard's timestamps never fall, so one whose clock was an hour ahead for a moment stays ahead for that hour. A view's moves are ordered against other zones' changes in the same way.

## Cause

Two shards that exchange no message have no order but their logical timestamps, and each writer took those from its own wall clock. A resume must bring what was said before the expulsion (S8), and nothing that was said after it (R7).

## Fix

The nodes now keep one clock for logical timestamps (`crates/node/src/stamp_clock.rs`). It runs by the monotonic clock, every packet between nodes carries a reading, and a node takes up any later one.
Each node also exchanges heartbeats with the directory's writer, so nodes that share no shard agree too. A wall clock is read only by a node that begins to write before it has heard a reading since it started.
No other wall clock that is wrong or jumps, and no partition of running nodes, then moves a timestamp. Nodes agree to within the time that a packet takes.

If a majority of some zone's nodes starts while it cannot reach the other nodes, it starts a clock of its own, by a wall clock. A client can be shown both parts only by a gateway that reaches both.
So each gateway tells every node the latest timestamp in its mirrors, twice a second, and no node stamps below that. The later clock then wins within half a second of any transaction that such a gateway mirrors.

One case remains: the two transactions are closer than that, or no gateway that reaches both parts mirrors the first.
A line that is said 1 s before an expulsion under true clocks, and one that is said 1 s after it under a clock that is 2 s ahead, then leave every node in the same state. The first must be sent (S6 and S8), and the second must not.
To keep one part from writing, a node would have to hear a majority of every zone before it starts a clock, so that after a restart of the cluster one stopped zone would stop them all. The parts agree from the first packet between them.

Two earlier attempts used no clock. To withhold everything of a guild that the player has left skipped events with no fault at all. To reset the stream where no need orders two changes cut honest clients in 9 of 60 simulator seeds.

## Test

`zones_agree_on_logical_time_through_jumps_and_restarts_of_wrong_clocks` in `crates/node/tests/node/stamps.rs`.
`a_zone_that_restarts_cut_off_stamps_no_lower_than_what_a_gateway_has_seen` beside it, and `a_gateway_tells_the_nodes_the_latest_timestamp_that_it_has_seen` in `crates/gateway/tests/gateway/frame_ends.rs`.
The rest is shown by `a_new_member_hears_nothing_from_before_its_admission_if_the_guilds_zone_has_a_fast_clock` in `crates/gateway/tests/gateway/open_bugs.rs`, and by `a_zone_that_restarts_cut_off_with_a_slow_clock_stamps_no_lower_than_the_others` in `crates/node/tests/node/stamps.rs`. Both are expected to fail.

## Cost

Packets between nodes grow by 8 bytes, and the directory's writer exchanges 20 heartbeats a second with every node. Each gateway thread sends each node two small messages a second. A logical timestamp keeps the error of the wall clock that the cluster started with, and so does `gateway_feed_lag_seconds`.

## Review

An independent review restarted nodes with wrong clocks. It found [queries-531](queries-531-restart-stamps-below-another-log.md), and that the remaining case needs no restart of the whole cluster: with one replica, one node is enough. The proof holds for that too, since only its wall clock tells such a node how long it was down.
It read the other uses of logical timestamps. Backups go by wall time, acknowledgements need only that a taking follows its envelope, and a folder of an earlier release raises the clock to its own timestamps.

## The second fix

The last case is gone, at the price that the first fix refused: after all nodes restart, every zone waits for every node. [The roll call](../roll-call.md) has the design.
The gateways' reports of their latest timestamp are deleted, with their two tests. `a_zone_that_restarts_cut_off_with_a_slow_clock_stamps_no_lower_than_the_others` now passes.
The gateway's expected failure is deleted, because it made up two logs with different clocks, which nodes no longer write.
