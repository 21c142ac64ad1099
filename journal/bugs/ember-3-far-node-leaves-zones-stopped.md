# ember-3: An orderly stop beside a dead machine and a node 500 ms away leaves zones stopped

**Status:** fixed
**Class:** hang or crash

## How it showed

It was found on real processes by an independent tester of healing (a model). One node sent 500 ms late, another died, and the third was restarted in order a second later. The stop took 3 to 10 s, warned, and left 1 to 15 of 16 zones stopped, in 3 runs of 3. It held at 300 ms, and with 7 s between the death and the stop. It is no regression.

## Cause

A stop gave up after 3 s without a further demotion, however long a round trip took. The stopping writer also handed over to the far node before it demoted, and an election there takes several round trips.

## Fix

A stopping writer demotes before it hands over. The stop's patience is 3 s, plus twelve times the longest round trip and sync among the voters that can help. The rules for safety have not changed, so the models have not.

## Cost

A stop that cannot get its demotions lasts longer beside a slow node: 9 s at 500 ms, and 63 s at most. With five replicas, a stopping node keeps a writer for up to half a second longer if a voter has just fallen silent.

## Test

`a_node_restarts_beside_a_dead_machine_and_a_far_one` in `crates/node/tests/node/healing.rs` has delays of 500 and 900 ms, and failed without the fix. The finder's script holds (one run).
