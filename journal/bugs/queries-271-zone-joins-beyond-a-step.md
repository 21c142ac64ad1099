# queries-271: A zone joins a frame beyond a change that matched after the centre had moved

**Status:** fixed

## How it showed

Seed 275093 of the simulator breaks S2: "subscription 1 was aimed anew at 1@768, and a shard joined beyond a later change that matches". It was one of 1,580 new seeds.
A client that had just resumed got a frame from [0@685 1@766 3@598] to [1@772 2@576 3@601], without the change at 2@576. The clocks of that run were up to 2 hours wrong.

## Cause

The subscription was by owner, and 1@768 deleted that owner in its home. A deletion is a pivot, but the gateway took it for one only if the key's next change would be in another shard. So the frame ran on to another query's pivot, where zone 2 joined. The clocks played no part.

## Fix

Every deletion of an owner, a centre or the row of a column is a pivot.

## Test

`a_frame_ends_where_an_owner_is_deleted_in_its_home` in `crates/gateway/tests/gateway/frame_ends.rs`.

## Cost

None.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
