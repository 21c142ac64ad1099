# checks-1180: A test of endless scripts failed now and then, because it counted the attacker among the honest players

**Status:** fixed

## How it showed

A developer saw `hundreds_of_endless_timers_messages_and_calls_hold_up_nothing_else_and_none_is_lost` fail on a busy machine, and an independent tester saw it fail in 2 of 830 runs. A call was refused as `Overloaded`.

## Cause

The test was wrong. The player who started the endless timers, messages and calls was also one of the four whose every call had to commit, and both refusals were of that player.
L5 lets a node that is short of time refuse a caller who is over its share. The attacked zone had no honest player at all.

## Fix

The attacker is now a fifth player, so four honest players must have every call commit, and one of them is in the attacked zone. The attacker's own good calls are still made, and may fail only as `Overloaded`.
The attack, its size and the test's other assertions are unchanged.

## Test

The test itself, in `crates/zonedb/tests/cluster/runaway_scripts.rs`. It passed 150 of 150 runs on a machine with a load of about 150 on 32 cores.

## Cost

None.

## Review

An independent review accepted the change. The test is looser in that the attacker's own calls may be refused as `Overloaded`, which L5 allows, and stricter in having an honest player in the attacked zone.
