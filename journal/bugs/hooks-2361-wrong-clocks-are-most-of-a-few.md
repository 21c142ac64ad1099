# hooks-2361: Wrong clocks can be most of the few that a node hears

**Status:** fixed within the fault model

[A node now goes only by its own clock](../time.md). A node writes only once half of a jury that the map fixes agrees with it.
In `crates/node/tests/node/clocks.rs`, see `a_node_that_starts_with_the_same_wrong_clock_as_the_directory_s_does_not_write`. The rest of this file is about the earlier design, whose code and tests are in commit `23e19fe7`.

## How it showed

The comparison of rules in [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md) found it on the nodes' cores, under the old rules and the new. In each of these cases a node writes by a wrong time although most clocks are right, so timers can fire early, which breaks C9:

- With one replica, a node starts with the same wrong clock as the directory's machine, or both clocks jump back alike.
- Most of the machines that are up and share a zone with a node are wrong alike. It takes their time, above all when it starts.
- A machine is paused with all its clocks standing still. It goes by the old time until most of the machines that it hears have outvoted it for 3 s, which one machine cannot do. A node that starts and hears only that machine takes its time.

The last case also showed on real processes, in the runs for [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md).

## Cause

Only a node whose clock has leapt ahead asks more machines for the time, and waits. Any other compares its clock with the machines that it is in touch with anyway.

## Fix

One attempt was built and undone, on top of the second attempt at hooks-2120. With fewer than three replicas, a node asked up to eight machines in its first second too. The test below then passed, and so did the other tests of clocks.
In 356 runs of the comparison, it kept a node from a wrong time in 17, but gave one a wrong time in 8. Some of those needed only one wrong clock: a node that started while the directory was down took the time of a stale machine, which it would not have heard before. So the attempt was worse than the bug.

No rule can cure the start of the last case. A machine whose clocks have all stood still has no sign of that until it hears another clock.
If it hears only one, it has the same input as a node with a right clock whose one peer has jumped. To wait then would stop every zone whenever one clock jumped while one of three machines was down. We have not built that.

## Test

`a_node_that_starts_with_the_same_wrong_clock_as_the_directory_s_does_not_go_by_it`, in `crates/node/tests/node/clocks.rs`, shows the first case and is expected to fail.

## Cost

None.

## Review

An independent tester confirmed the last case on real processes, as the file of [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md) says.
