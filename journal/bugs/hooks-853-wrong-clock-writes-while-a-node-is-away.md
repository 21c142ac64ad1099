# hooks-853: A node with a wrong clock is given writers again while another node is away

**Status:** fixed

## How it showed

An independent tester found it on real processes. One of three nodes started with a clock that was an hour fast, and was given no writers. A second node was then away for 8 s, and 3 of 6 timers that were set for 30 minutes fired at once.
`zonedb status --check` passed throughout, and named no clock.

## Cause

The fix of [hooks-203](hooks-203-ticks-wait-after-a-clock-is-set-back.md) counted only the clocks of nodes that were up, and one against one is no majority. Elections, and a node that handed its writers over to stop, did not look at clocks at all.

## Fix

A node that is down now counts by the last reading of its clock. A node whose clock is outvoted waits 400 ms longer before it stands for election, and a node that stops prefers any other fit heir.
`zonedb status` shows it as `WRONG CLOCK`, and `--check` fails.

That first fix kept such a node from writing in most cases. It was still elected if it had a longer log than the other survivor, and it could write when all nodes had just started.
So a node now *goes by the majority's time* (`crates/model/src/agreed_time.rs`), and it no longer matters to a timer which node writes. Every packet carries what the sender's wall clock reads.

- A node that has just started takes the time on which most clocks agree, and is then *confirmed*. It has those readings before it can write, because a starting replica must hear from every other voter.
  Without a majority it goes by a clock that has been confirmed before, or else by most of those that it has heard. In a group of one or two voters it waits up to a second for that.
- A confirmed node changes its time only when most clocks have contradicted it for 3 s. Following them at once was rejected: after a pause, old packets make all other clocks seem slow.

A time that no other clock contradicts is believed, as C9 says. That covers a node with a zone's only replica that starts while the directory's node is down, and two nodes that have never agreed.

## Test

In `crates/node/tests/node/clocks.rs`, `a_node_with_a_wrong_clock_does_not_write_while_another_is_away` fails without the first fix. These fail without the second:
`a_node_with_a_wrong_clock_that_is_elected_for_its_log_goes_by_the_time_of_the_others`, `so_does_one_that_has_a_zone_s_only_replica`, `no_zone_is_written_by_a_wrong_clock_when_all_nodes_start` and `a_node_gives_up_its_time_once_most_others_have_started_with_another`.
The first of them replaces an expected failure that required the node not to be elected, which would stop the zone. It checks the node's time and the zone's ticks instead.
The tests in `agreed_time.rs` cover the rules' limits, and `the_check_fails_until_a_wrong_clock_is_corrected` in `crates/zonedb/tests/cluster/operating.rs` covers `--check`.

## Cost

A failover that only such a node can win may take 400 ms longer. A script that waits for `zonedb status --check` now waits until the clock has been corrected.
If most machines start with the same wrong time, a node with the right one goes by theirs. A node that no other clock has confirmed stands for election in a group of one or two replicas no sooner than a second after its start.
Protocol between servers: each packet between nodes has 8 bytes and one flag more.

## Review

An independent tester attacked the first fix on real processes. The script that first showed the bug now passes. With clocks that were off by -4, 0 and +5 s, no node was shown as `WRONG CLOCK` through a rolling restart, pauses and a kill.
The tester found one regression, [backup-931](backup-931-restore-waits-for-a-wrong-clock.md), and two gaps, [hooks-930](hooks-930-wrong-clock-is-handed-its-writers-back.md) and [hooks-932](hooks-932-corrected-clock-has-no-vote.md).

Another tester attacked the second fix, and found a regression, [hooks-1361](hooks-1361-old-readings-put-the-time-back.md), and a gap, [hooks-1360](hooks-1360-one-machine-outvotes-the-others.md).
Since their fixes, each machine has one vote, and a reading that was held up has none.
The change in how nodes agree on the time made the simulator's test of power cuts miss one required rare path in its 100 seeds, though no seed failed. That test now runs 400 seeds, which include those, and requires each path four times.
An independent review accepted that, since the required rate is the same. It counted that path 2 times in seeds 1 to 100 and 29 times in seeds 101 to 400 before the change, and 0 and 28 times after it.
The expected failure had demanded that such a node is never elected. Its replacement checks the node's time and ticks, and an independent review found it as strict for the promise.
