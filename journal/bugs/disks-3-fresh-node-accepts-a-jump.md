# disks-3: One node that starts afresh makes the world accept a jump of all clocks

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) made all three clocks jump, on real processes, and the world rightly stopped. One restart, empty disk, new node or failed write then made it go on, and a timer of ten hours fired at once.

## Cause

A new `Time` counted as a clock that had not stepped, and one such clock cleared the step of all that agreed with it. So a node that knew nothing overruled those that had seen the jump.

## Fix

A clock is steady, stepped or unknown, and only a steady one vouches. A step is stored at once, and is kept when a failed disk is opened again. An unknown clock that agrees with a stepped one and no steady one shares the step. [The design](../time.md#forgetting-clears-no-step) has the options.

## Test

`a_node_that_starts_afresh_does_not_make_the_world_accept_a_step` in `crates/node/tests/node/clocks.rs`, and `no_restarts_or_emptied_disks_clear_a_step_of_all_clocks` in `crates/node/src/time/tests.rs`.

Four older tests demanded that restarted nodes clear a step, which is this bug's input. They now accept the time, within their old limits:
`nodes_whose_clocks_step_while_most_others_go_down_wait_for_them`, `a_paused_machine_whose_only_peer_has_stepped_does_not_write_by_its_stale_clock`, `a_node_that_wakes_with_a_wrong_clock_and_hears_one_machine_writes_only_once_it_is_corrected` and `zones_agree_on_logical_time_through_jumps_and_restarts_of_wrong_clocks`.

## Cost

A world needs `accept-time` if one clock has stepped and all that agree with it have just started. It also does if all nodes restart during a jump, even with corrected clocks. When all start and one stays away, the rest wait a second for it. During an upgrade, a node of the last release that restarts still clears a step.
