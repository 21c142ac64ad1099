# k-backup-stalls: One zone without a writer stops the moments of the whole backup

**Status:** fixed
**Class:** lost data

## How it showed

A reviewer of the documents and the code (a model) listed it. A restore then lacks every zone's play since, against B2. Only 600 moments are filled in once the zone is back. It takes two failed machines with three replicas.

## Cause

A moment needs a position of every shard. The other logs are still copied.

## Fix

Once no moment has been stored for the length of a gap, the agent stores [a partial moment](../partial-moments.md), which a restore of the newest moment takes. It also copies what the stopped shard's remaining replicas have committed, so that the cut is usually consistent. If it is not, the restore is refused until the operator chooses `--mend` or `--at`.

## What is left

Only the newest partial moment is kept, so `--at` finds none within an outage that has not ended. A timeline that begins during the outage [rests on the earlier ones](cairn-3-power-cut-ends-partial-moments.md).

## Test

`a_restore_has_the_other_zones_play_while_one_has_no_writer`, on the agent's core and on real processes, and `what_other_zones_have_seen_of_a_stopped_one_is_restored_or_is_mended_on_request`.
They replace a script that only waited for the status to name a later moment. The status still calls the backup behind, since a partial moment does not keep B2, so the new tests restore and look for the rows. The one on real processes was seen to fail without the fix, and the others were not run without it.

## Cost

During an outage, one segment and one small object for each moment. A restore may refuse where it gave an old moment in silence.
