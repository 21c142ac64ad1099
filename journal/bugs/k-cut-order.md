# k-cut-order: A backup's moment can have a client's later call, and lack its earlier one in another zone

**Status:** partly fixed
**Class:** wrong answer

## How it showed

A reviewer of the documents and the code (a model) listed it. B1 allows it, since the two calls do not depend on each other in the logs. It has not been seen on real processes.

## Cause

A moment is made of the positions that the agent has copied by then, and not cut at one logical timestamp.

## Fix

A restore adds to the consistent cut every batch, up to the moment's limits, whose last logical timestamp is below the cut's last. A call that was answered before another began is in such a batch. Nothing stored has changed, so earlier backups gain this too.
To cut at one timestamp exactly, as frames do, would split batches, whose changes to the system state cannot be divided.

That rests on the logical clocks. So a restore first adds a client's own earlier calls by their numbers. The log says of each call below which number its session had its answers. Those calls were committed before it, so they and their causes are within the limits, whatever the clocks say.
If adding by timestamps then makes the cut inconsistent, the restore replays again and keeps only the clients' own order.

## What is left

The order between two sessions' calls, of which neither has read the other's rows, still rests on the logical clocks. Nothing else in the logs shows it, and only a pause of all zones for each moment could do without them.

## Test

`no_moment_has_a_later_transaction_without_an_earlier_one_of_another_zone`, on the agent's core, which was seen to fail without the fix. On real processes the bug never showed: all 80 moments of one client's counting in three zones had a prefix of its calls.
`no_moment_has_a_clients_later_call_without_its_earlier_one_although_clocks_disagree` was seen to fail without the second fix. The same scene with two clients, in `crates/backup/tests/moments/open_bugs.rs`, is expected to fail. No test reaches the second replay.

## Cost

A moment may have a few more transactions, all of them committed before its time. `verify` proves the earlier cut, on which a restore can always fall back. The added batches hid the simulator's planted bug `CutIgnoresAcks`, so that bug now leaves them out too.
