# trails-4: A gateway panics if both of its ticks are 0

**Status:** fixed
**Class:** hang or crash

An independent tester of the newest code (a model) started a gateway with `--shortest-tick 0 --longest-tick 0`. It aborted, since the scheduler divides by the longest tick. About 40 other settings at their extremes were refused or ran.

The gateway now refuses a longest tick of 0, at no cost. `a_gateway_refuses_a_longest_tick_of_zero`, in `crates/zonedb/tests/cluster/starting.rs`, shows that. We saw only the finder's script fail without the fix, and it now holds.
