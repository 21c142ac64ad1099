# season-14: A room cannot have its party's key, if `ctx.insert` has made the party

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of a studio's routine (a model) found it on real processes. The guide to rooms offers a party's key as a room's. With a generated key the insert always failed, and the error's advice would make one room for each member.

## Cause

A generated key may not be chosen in any table, and the guide was written for parties with chosen keys.

## Fix

The guide's advice was wrong, and the engine is unchanged: a generated key is used once in a whole world, and a load's checks rely on that. The guide now derives the room's key from such a party's with `keyOf`, which gives the same thing, one room for each party without a search. The error names `keyOf` too.

## Test

`a_party_whose_key_was_generated_has_one_room_under_a_derived_key` in `crates/shard/tests/shard/rooms.rs`. Without the fix, only its check of the error fails.
