# replication-2790: After a slow shutdown, one lost or moved folder needs an operator

**Status:** open

## What is left

Witnessed stops are gone, but the wait remains, and now follows any restart beside a lost disk. `zonedb stop-waiting` ends it, and the status says so. These histories leave the same disks:

- C stops, then A, and then B, whose disk is lost. All three start.
- C stops, and then A, whose disk is copied. A starts again and commits with B. A goes back to the copy, B's disk is lost, and all three start.

Going on loses calls in the second. Release 0.3 went on, and [testers lost calls that way](../no-disk-vouches.md).
The model tries it as the flaw `VouchesForItself`, and loses an entry in `it_finds_an_old_disk_that_vouches_for_an_empty_one`. No fix is left to try. The cause and the fix below describe release 0.3.

## How it showed

Three real nodes were stopped with `SIGTERM`, 4.5 s apart. The last one's folder was emptied or replaced by its copy, and all three were started.
No call committed until the second node's folder was adopted, and none was lost. The same happens if the first and the last node are killed. Commit 32adee39 went on by itself in all three scenes.

## Cause

The last node is the only witness of the second one's [stop](../witnessed-stops.md). Nobody can tell that the witness's old process has ended, and it could still confirm that stop to a snapshot of the second node's disk.

## Fix

None was tried. Without the wait, the model loses a committed entry. A witness that stops in order could store that its token was never used, which would help a moved folder but not a lost one (reasoned).

No rule without a clock can end the wait for a lost folder and keep witnessed stops (reasoned). Those let the second node go on from its stop with only its witness, and the fix would let it go on from the same stop with only the other two.
If the witness's old process was merely frozen, and the second node's disk goes back to the stop, both happen, and neither side hears of the other.

## Test

`a_shard_outlives_one_disk_after_a_slow_shutdown` in `crates/node/tests/node/old_disks.rs` is expected to fail.

Seed 412700255 of `--focus upgrade` on commit 4175695d ends in this wait. That commit's simulated operator reads only the waiting node's own stalls, and only the other nodes report one. `zonedb status` reads every replica's, and so does the simulated operator now, once the faults have ended. With that change alone, the seed passes on that commit.

## Cost

None, since nothing has changed.
