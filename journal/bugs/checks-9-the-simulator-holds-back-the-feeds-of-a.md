# checks-9: The simulator holds back the feeds of a shared shard that has regained its majority

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

In seed 8174107 of `--focus shared-outage`, a change of members gives the shared shard a majority again 10 ms into the outage, which ends the checker's excuse. But `put_out` in `crates/sim/src/outages.rs` has set `feeds_held_until` for all 9 s, so changes come up to 5.7 s late.
The system is right, and the seed passes without that hold. End the hold when `Outages::judge` ends the outage.

## Fix

No fix has been tried yet.

## Test

[`checks/simulator_silences_a_running_shard.sh`](../../known-bugs/checks/simulator_silences_a_running_shard.sh), which is expected to fail.
