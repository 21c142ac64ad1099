# calls-2490: A call or a request to one of the last keys escaped two limits

**Status:** fixed

## How it showed

An independent tester suspected it from reading the code. With a limit of 40 kB on a transaction, a call that was addressed to a key of 2^53 - 16,384 or more wrote 100 kB (G9, L5).
On real processes, such a call deleted 39 MB of rows in one transaction, past the limit of 32 MiB, and the same call to an ordinary key was rejected.
A request to such a key escaped the limit too. Both were also spared the refusal of gifts to an owner that is full. A client chooses that key in any call with `addressedTo`.

## Cause

The last 16,384 keys stand for the zones in their own ticks and start hooks, which are spared those two limits. A run was taken for such a one by its key alone, and calls and requests run whether or not their row exists.

## Fix

Only a tick or a start hook counts as a run for the whole zone. A call or a request to such a key runs as it does for any other key that has no row, which also covers calls over HTTP.

We read the other ways to such a key. No insert or load can give it a row, so no timer or handler runs there. Hooks, replies and returned messages are spared those limits on any key, and `onAdmit` changes nothing.
One difference remains: if a run on such a key sends a message that fails, the handler's `.returned()` runs, as it does for a zone's tick. On any other key without a row, that message becomes a dead letter.

We did not refuse these keys, because `ctx.sender` has one in a message from a zone's tick, and a game may ask it.

## Test

`a_call_or_a_request_cannot_escape_the_limits_by_naming_the_key_that_stands_for_a_zone` in `crates/shard/tests/shard/sizes.rs`. Without the fix, all six of its large runs on such keys commit. It tests the limit on a transaction, and the same condition decides the refusal of gifts.

## Cost

None.

## Review

An independent tester confirmed on real processes that such calls and requests are held to the limit, and that `everyZone` is still spared.
