# hooks-18: One call that was born under a clock far ahead ties a row to a zone that it has left

**Status:** open

## How it showed

A row was called once through a gateway whose clock was a day ahead, and then moved and left its record of calls in an archive. An hour later, other callers' new calls still needed the old zone (L3).

## Cause

`ArchiveRef::must_be_searched_for` is true for every call that is born before the latest birth in the archive. `prune_archives` also stops at that archive.

## Fix

None has been tried. Let the calls that were born far ahead of the writer's clock travel with the row, and keep them out of the archive's bound.

## Test

`one_call_from_a_gateway_whose_clock_is_a_day_ahead_does_not_tie_a_row_to_its_old_zone`, which is expected to fail.

## Cost

None.
