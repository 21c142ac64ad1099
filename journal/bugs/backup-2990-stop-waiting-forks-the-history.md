# backup-2990: `stop-waiting` can make a backup count as forked, although the named nodes have come back

**Status:** open

## How it showed

In one simulated run, all three nodes restarted, and two of them were named in `stop-waiting`. One of those came back with its disk before the directory had a writer.
Readers of the backup then refused with "the backup's history forks", although no copy of the world had been backed up.

## Cause

The directory records each start of the logical clock with a floor, which should be above every log. The roll call (`crates/node/src/node/roll_call.rs`) leaves out a named node until that node answers the roll call itself,
whatever else has been heard from it. With both others named, the writer proposed the timeline at once, with the floor of its own logs. The answer that came about 15 ms later had a stamp that was 188 ms higher.
The backup had stored transactions above the floor, so the new timeline could not be shown to follow the old one. That the new timeline had no moment yet played no part.

The reader is right to refuse, since an old copy of the world leaves the same record.

## Fix

None has been made. The test passes if a named node is awaited again as soon as it asks for the clock. That line has not been run in the simulator, and a node that can send but not hear would then stop every zone, whatever the operator says (reasoned).
A named node that really is gone, and alone had the last stored transaction, would still fork the history, as [the manual](../../docs/operating/backup.md) says.

## Test

`a_timeline_begins_above_the_logs_of_nodes_that_were_given_up_and_have_come_back` in `crates/node/tests/node/restoring.rs` is expected to fail.

## Cost

None, since nothing has changed.
