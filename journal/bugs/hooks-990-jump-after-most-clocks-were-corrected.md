# hooks-990: After most nodes' clocks have been corrected, one node's jump fires timers early

**Status:** open

## How it showed

An independent tester of the fix of [hooks-932](hooks-932-corrected-clock-has-no-vote.md) found it on real processes, in three runs of three. Two or all of three nodes started with clocks that were a minute slow, and were corrected.
One clock then jumped an hour ahead, and 2 of 6 timers that were set for 30 minutes fired at once (C9). `zonedb status --check` passed. The code from before that fix does the same.

## Cause

A node believes a correction at once only if most nodes' clocks are not in doubt. If most were corrected, all of those stay in doubt for a day, and have no vote against a later jump.

## Fix

None has been tried. A node that is in doubt could send its reading all the same, and remember the time from before its latest jump, so that the others can outvote that jump. That changes the packets between nodes.

## Test

`known-bugs/hooks/jump_after_most_clocks_were_corrected.py`, which is expected to fail.

## Cost

None.
