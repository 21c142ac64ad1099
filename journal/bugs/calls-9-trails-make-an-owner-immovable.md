# calls-9: A large owner that has walked through about a thousand zones can neither move nor be deleted

**Status:** fixed

## How it showed

It was found by reading. In the test, the move of an owner of 30 small rows outgrew its bound as the owner walked on. With 65,536 rows and a thousand zones, it would have passed the limit of 384 MiB on a transaction.

## Cause

Each owned row carries a trail with a position for each zone that it has left. That did not count towards the owner's size, so the owner never counted as large.

## Fix

An owner also moves and is deleted in steps if its rows' trails come to over 40 MiB, and trails count towards the size of each step.

## Test

`a_move_of_an_owner_stays_bounded_however_many_zones_it_has_walked_through`, in `crates/shard/tests/shard/trails.rs`. It now also bounds every envelope, and counts the rows at the end.

## Cost

The move or deletion of an owner measures each of its rows' trails once more.

## Review

An independent review read the fix. The changed test has its old bound, and now holds every envelope to it too.
