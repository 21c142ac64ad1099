# regions-2: The directory's next writer forgets a share that has just been lowered

**Status:** fixed

## How it showed

In the record check's extra `hosts`, a gateway sent everything 250 ms late. The directory emptied it after 4 s, and changed its writer 4 ms later. The new writer gave that gateway 18 of the 32 zones, and emptied it again 6 s later.
No client missed anything. The manual says that the directory's next writer keeps the shares.

## Cause

Shares are not in the directory's log. They reach its other replicas in the answers to their nodes' reports, so a successor lacks any change since its last report.

## Fix

The writer sends any lowered shares to its followers ahead of each proposal, on the same links. It takes cluster version 4.

## Test

`a_slow_gateway_stays_empty_if_the_directorys_writer_dies_as_soon_as_it_has_emptied_it` in the node's `grey`. It failed with the fix taken out, and the script that showed the bug on real processes no longer does.
