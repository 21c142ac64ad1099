# x-disaster-outlasts-its-proof: The simulator's operator went on suspecting a disk that had caught up

**Status:** fixed

## How it showed

A developer's run of the simulator's tests on `1e6d67d5` failed at seed 4 of `--focus demotions`, with "Node(0) is not ready". Shard 3 was doubted, with no node absent. The seed passed again after an unrelated change, but the cause remained.

## Cause

At 7.2 s two disks went back, the fourth node's unnoticed. The third node then became a voter of shard 3, and at 15.2 s its former disk was put back, which had no such replica. Both other voters restarted before it was filled again.
That is one empty disk beside two restarted ones, so the shard rightly waited for `zonedb stop-waiting`, as the manual's table says. Our first guess, a fault in the rules of demotion, was wrong: shard 3 had no demoted voter at the end.

The simulator's operator gives no word while a disk may have gone back unnoticed. It dropped that suspicion only at a moment when none of the node's replicas was unproven.
The fourth node's replica of shard 3 was sound until its restart, and that of shard 2 only from 26.9 s. So the moment never came, though the disk lacked nothing, and the command was never run.

## Fix

The operator remembers each replica that has been sound since the disks were put back. If the world is still stopped 10 s after the faults, it goes by those proofs too, as it does for [overlapping rollbacks](x-overlapping-rollbacks.md).
It still ends only a wait that two faults explain, and a disk with a replica that has never caught up stays suspect. No rule of the engine has changed, nor any limit or check.

## Test

On `1e6d67d5` the seed fails without the change. With it, the command is run at 34.9 s, and the seed passes every check.
`a_disk_is_current_once_each_of_its_replicas_has_been_sound` in `testing/sim/src/disasters.rs` pins the rule without a schedule. It failed with the proofs ignored.
