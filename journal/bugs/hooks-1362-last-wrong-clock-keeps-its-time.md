# hooks-1362: After two of three clocks are corrected, the third keeps its wrong time and fires timers early

**Status:** fixed

## How it showed

An independent tester of the fix of [hooks-990](hooks-990-jump-after-most-clocks-were-corrected.md) found it on real processes. The code from before that fix does the same.
All three nodes started an hour fast, and two were corrected while they ran. The third went on writing its zones an hour ahead, and `zonedb status --check` passed.
After a short pause of each right node, 2 of 6 timers of 30 minutes had fired (C9).

## Cause

For a day, a clock that had jumped had no vote against one that had not. But the two corrected nodes went by their new time at once, since each had the other's support. So the cluster had two times.

## Fix

A clock that has jumped has a vote again once its own node goes by it and other clocks have confirmed it. The third node then takes the new time after 3 s, is shown as `WRONG CLOCK`, and hands its writers over.
A jump that its own node leaves out still has no vote, so a node that hears only a few others does not follow a minority.

## Test

`a_node_gives_up_its_time_once_most_others_have_been_corrected` in `crates/node/tests/node/clocks.rs` fails without the fix.

## Cost

No node can tell a correction of most clocks from the same wrong jump of most clocks. After such a jump, the nodes with right clocks now go by the wrong time too, and not only those that jumped.
