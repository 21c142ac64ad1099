# quorum-1: An orderly restart beside a dead machine left part of a large world stopped

**Status:** fixed

**Class:** hang or crash

Found by an independent tester of replication (a model).

## How it showed

In a world of 5,184 zones on three nodes, one died and another was stopped in order a second later. After its restart, about 1,300 zones had no writer. A crash 6.5 s after the death stopped 610.

## Cause

A node stopped after 3 s whatever it still awaited, and its driver after 10 s. A writer proposed 1,280 demotions a second, and each shard first looked at its next upkeep, up to a second after the machine counted as gone.

## Fix

- A stopping node stays while demotions go on (`node/stopping.rs`). It gives up after 3 s without a further one, and then logs the groups that may wait. The driver's own limit is gone.
- It also waits while a group is electing, and from the moment at which a voter falls silent. Before, a stop that began within 250 ms of the death ended before the voter counted as down, and stopped zones in a world of any size.
- All groups look as soon as a node is gone.
- The budget is 10,240 a second, at which two nodes demote a third in the largest world within the manual's 6 s. It is now in `Limits`, and a third of the simulator's seeds have 2 a second.

The budget was not lifted during a stop, as the finder suggested. A stop that waits for progress needs no second rule, and also holds on a machine that is too slow for any budget.

The safety rules are unchanged, and so are the models: see [quorum-4](quorum-4-slow-node-prevents-demotion.md#the-models).

## Cost

A stop beside a dead machine takes as long as its demotions. One beside a shard that cannot elect takes 3 s, where it took 0.5 s. A tick may propose 512 demotions instead of 64. The effect of that on calls was not measured.

## Test

In `crates/node/tests/node/healing.rs`, these failed without the fix: `a_stop_lasts_for_as_long_as_demotions_go_on` (with the small budget put into the old code), `every_group_demotes_as_soon_as_a_machine_is_gone` and `a_stop_that_begins_as_a_machine_dies_waits_for_its_demotion`.
`a_stop_ends_once_demotions_have_ceased` guards the limit. The simulator's machines all return, so it shows that slow demotions are safe, but would not find this bug. The finder's script holds, also with `--later`.
