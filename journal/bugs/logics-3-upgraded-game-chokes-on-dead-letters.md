# logics-3: After the upgrade, a game that ran well chokes on dead letters

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. A tick of a game of release 0.3 asked a request that often rejected and had no `.returned()`. After the upgrade each rejection became a dead letter, and at 64 MiB every such `ctx.ask` failed.

## Cause

Two failures that release 0.3 only logged became dead letters, and so counted towards the quota that refuses more: a failed request of which nobody hears, and a single timer that throws.

## Fix

Such a failure becomes a dead letter only while the zone's dead letters take under a sixteenth of their quota. Beyond that it is logged, as before. So an operator sees thousands of examples, and the game goes on.

That holds for the requests of every game, since a request without `.returned()` has nothing to undo. It holds for the timers only of a game that release 0.3 published. A timer whose handler is gone is always kept.

The fix of [k-dead-letters](k-dead-letters-failed-request-leaves-no-dead-letter.md) has since given such failures room of their own.

## Test

`failed_requests_that_nobody_awaits_are_kept_or_counted_and_stop_no_sender` in `crates/shard/tests/shard/every_limit.rs`.

## Cost

Such a game leaves up to 4 MiB of dead letters in a zone, which `zonedb status` lists. An empty `.returned()` avoids them.
