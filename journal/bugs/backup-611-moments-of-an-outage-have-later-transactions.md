# backup-611: The moments of an outage had later transactions of a shard that went back

**Status:** fixed

## How it showed

A zone had no writer, lost its last transaction, and came back with another at the same position. The moments of the outage then had that later transaction, with no warning (B2).

## Cause

The agent fills in the moments of an outage if the shard comes back where it was. It compared only the positions, and then took the new transaction's logical timestamp as those moments' limit.

## Fix

It compares the logical timestamps too. If they differ, the moments are not filled in.

## Test

`the_moments_of_an_outage_have_nothing_that_replaced_a_lost_transaction` and `no_moment_has_a_later_row_or_both_a_lost_row_and_one_that_replaced_it`, in `crates/backup/tests/moments`.

## Cost

None.
