# record-5: Holes of up to 10 s in a backup are not reported

**Status:** fixed

## How it showed

An independent tester who checked a record of clients' requests (a model) killed the agent and started it six seconds later. The backup had a hole of 7 s, and reported no gap (B2).

## Cause

One constant of 10 s said when a backup is behind, how far two agents' clocks may differ, and which holes are gaps.

## Fix

The three are now apart, and a hole of over 3 s and three intervals is a gap ([the design](../gaps.md)).

## Test

`losses::a_hole_of_over_three_intervals_is_a_gap`, in `crates/backup/tests/moments`. The audit now counts holes from 3 s. Two older tests expected `--at` to give an earlier moment inside a hole of 6 s, which is this bug. One now checks every moment before that time, and the other expects the gap and has a shorter stop as well.

## Cost

A standby's takeover and a slow failover now count as gaps and raise the warning `ZonedbBackupGap`. `--at` refuses a time inside them, and names the moment before.
