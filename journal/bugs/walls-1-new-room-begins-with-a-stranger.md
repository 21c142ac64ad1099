# walls-1: A room with a generated key can begin with a stranger inside

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of rooms (a model) found it on real processes. A hero moved into the house whose key the zone would generate next. Up to 92 of 100 new houses had the stranger inside, against W2.

## Cause

Only chosen keys were checked for contents.

## Fix

A zone passes over each key under which a room has contents or an owner has rows.

## Cost

One more lookup for each generated key, and two for a room's.

## Test

`a_generated_key_is_none_under_which_others_have_put_rows` in `crates/shard/tests/shard/rooms.rs`. It fails without the fix. The finder's script holds with it.
