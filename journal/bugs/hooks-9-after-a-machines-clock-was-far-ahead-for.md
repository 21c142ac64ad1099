# hooks-9: After a machine's clock was far ahead for 25 minutes, its zones answer `unknown` to every new player until that time comes

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

A node and a gateway share a clock that is a year ahead, and is then corrected. Afterwards 20 of 20 new players, with new sessions and right clocks, had their first call
answered `unknown`, also after a restart of every server. It takes one player who called a row and deleted it meanwhile. No command undoes it, since it is in the log and the checkpoints.
The documents say that wrong clocks can "turn an answer into unknown", and that a new session may call at once. L1 says that all recovers when faults end.
`Age` (`crates/shard/src/age.rs`) believes the node's clock once the births of calls agree with it, and on one machine they do. `prune_calls` then raises `Books::forgotten`
(`chores.rs`, `forget_through`) to a time in the future, and `Calls::screen` refuses to run whatever is born before that on any row without a record.
By the code, `prune_sessions` does the same to existing rows that had over four sessions, and `hand_over` carries the value into other zones.
Keep forgotten births as a range, or a few, so that calls born between the last honest time and the wrong one can run. Or refuse to forget across a jump of the wall clock against the steady clock.

## Fix

No fix has been tried yet.

## Test

[`hooks/wrong_clock_locks_players_out.py`](../../known-bugs/hooks/wrong_clock_locks_players_out.py), which is expected to fail.
