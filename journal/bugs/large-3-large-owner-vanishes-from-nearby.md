# large-3: A large or detained row vanishes from `ctx.nearby` while it is in transit

**Status:** fixed

## How it showed

An independent tester of large owners (a model) found it on real processes. A guard did not see a detained player a few metres away for over 50 s.

## Cause

The zone dropped its copies of a row that it stored, and hid the stored row because it was withheld.

## Fix

`ctx.nearby` returns a withheld row as a read-only copy.

## Test

In `crates/shard/tests/shard/withheld.rs`, `a_large_owner_is_seen_nearby_once_and_cannot_be_changed_while_its_rows_follow_it`.

## Cost

None.
