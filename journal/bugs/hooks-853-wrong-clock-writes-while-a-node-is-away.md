# hooks-853: A node with a wrong clock is given writers again while another node is away

**Status:** partly fixed

## How it showed

An independent tester found it on real processes. One of three nodes started with a clock that was an hour fast, and was given no writers. A second node was then away for 8 s, and 3 of 6 timers that were set for 30 minutes fired at once.
`zonedb status --check` passed throughout, and named no clock.

## Cause

The fix of [hooks-203](hooks-203-ticks-wait-after-a-clock-is-set-back.md) counted only the clocks of nodes that were up, and one against one is no majority. Elections, and a node that handed its writers over to stop, did not look at clocks at all.

## Fix

A node that is down now counts by the last reading of its clock. A node whose clock is outvoted waits 400 ms longer before it stands for election, and a node that stops prefers any other fit heir.
`zonedb status` shows it as `WRONG CLOCK`, and `--check` fails.

**What is left:** such a node is still elected if it has a longer log than the other survivor, or if the other is slow to stand. It can also write when all nodes have just started.
It then fires timers by its own clock until its writers have been moved. A node that is outvoted could go by the majority's time instead, which has not been tried.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_with_a_wrong_clock_does_not_write_while_another_is_away` fails without the fix, and `a_node_with_a_wrong_clock_does_not_write_though_it_has_the_longest_log` is expected to fail.
The test of `Status::trouble` in `crates/operator/src/status.rs` covers `--check`.

## Cost

A failover that only such a node can win may take 400 ms longer. A script that waits for `zonedb status --check` now waits until the clock has been corrected.

## Review

An independent tester attacked the fix on real processes. The script that first showed the bug now passes. With clocks that were off by -4, 0 and +5 s, no node was shown as `WRONG CLOCK` through a rolling restart, pauses and a kill.
The tester found one regression, [backup-931](backup-931-restore-waits-for-a-wrong-clock.md), and two gaps, [hooks-930](hooks-930-wrong-clock-is-handed-its-writers-back.md) and [hooks-932](hooks-932-corrected-clock-has-no-vote.md).
