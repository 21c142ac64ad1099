# checks-6: The check of L3 blames streams that do touch a stopped shard, because it looks only at a frame's two ends

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

In seeds 8063131, 8063146 and 799, a column comes to name a player who is in a stopped zone (players 3, 9 and 6), and the stream rightly waits. By the next frame the column has changed again or the player has left, so that zone is in neither frontier.
In seeds 8064095 and 8130122, a followed player leaves for a stopped zone and moves on when that zone is back. The next frame is a reset, which has no `left`. In all five the gateway's `Stalled` names a stopped shard that holds the row, is its home, or is where it is bound.
The system is right. The cause is `touches` in `changes_were_prompt` (`crates/checker/src/promises/progress.rs`).
Work out from the logs which shards the queries' rows were in, or bound for, at any time during the wait. Do not take it from `Stalled`, or a gateway could excuse itself.

## Fix

No fix has been tried yet.

## Test

[`checks/l3_check_sees_only_a_frames_ends.sh`](../../known-bugs/checks/l3_check_sees_only_a_frames_ends.sh), which is expected to fail.
