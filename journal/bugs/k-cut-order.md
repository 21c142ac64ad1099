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

## What is left

If a node's logical clock lags by more than a survey takes, an added batch may depend on one beyond the limits. The restore then replays again and takes the earlier cut, which is consistent but may have this flaw. No test reaches that path. The order also rests on the later call's having a later logical timestamp.

## Test

`no_moment_has_a_later_transaction_without_an_earlier_one_of_another_zone`, on the agent's core, which was seen to fail without the fix. On real processes the bug never showed: all 80 moments of one client's counting in three zones had a prefix of its calls.

## Cost

A moment may have a few more transactions, all of them committed before its time. `verify` proves the earlier cut, on which a restore can always fall back. The added batches hid the simulator's planted bug `CutIgnoresAcks`, so that bug now leaves them out too.
