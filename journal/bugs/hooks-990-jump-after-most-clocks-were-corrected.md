# hooks-990: After most nodes' clocks have been corrected, one node's jump fires timers early

**Status:** fixed

## How it showed

An independent tester of the fix of [hooks-932](hooks-932-corrected-clock-has-no-vote.md) found it on real processes, in three runs of three. Two or all of three nodes started with clocks that were a minute slow, and were corrected.
One clock then jumped an hour ahead, and 2 of 6 timers that were set for 30 minutes fired at once (C9). `zonedb status --check` passed. The code from before that fix does the same.

## Cause

A node believes a correction at once only if most nodes' clocks are not in doubt. If most were corrected, all of those stay in doubt for a day, and have no vote against a later jump.

## Fix

Which time a node goes by is now decided apart from which time it believes when it forgets sessions (`crates/model/src/agreed_time.rs`).
Every packet carries what the sender's wall clock reads, in doubt or not. A node compares a jump with the time that it was last going by, and no longer with the one that it started with.
It follows the jump once at least one other clock shows the new time, and as many show it as show the old. A node that *starts* with a wrong clock after such a correction takes the majority's time, as [hooks-853](hooks-853-wrong-clock-writes-while-a-node-is-away.md) describes.

## Test

`a_jump_is_left_out_after_most_clocks_have_been_corrected` in `crates/node/tests/node/clocks.rs` fails without the fix. It covers a jump and a restart.
The tester's script now fires none of its 6 timers.

## Cost

The packets' growth is counted under hooks-853. A jump that no other node makes is now left out for as long as other nodes are heard, and not only for a day.
So if all clocks are wrong by different amounts, the first correction takes effect only with the second.
