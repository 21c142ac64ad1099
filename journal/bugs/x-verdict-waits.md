# x-verdict-waits: After a publish, a zone that cannot run `onAdmit` holds up its players' calls to other zones

**Status:** open

## How it showed

An independent tester of the core (a model) found it by reading. It has not been shown on real processes. It is against L3.

## Cause

Since [tally-2](tally-2-banned-player-commits-to-its-own-row.md), calls wait for the verdict of a published `onAdmit`, unless the player's zone has no writer or a migration has failed.
A writer also puts the verdict off while its clock is unconfirmed, while a start hook or a new `onConnect` waits, and while the hook searches a shared table whose migration has over 256 rows left. If the shared shard is stopped, some of those waits last until it is back.
The calls are refused after 8.5 s, and go on once the hook can run.

## Fix

None has been made. A writer cannot tell a shared shard that has stopped from one that migrates slowly, nor a start hook that is about to run from one that will wait. A gateway hears `Early` in all of these cases.
To let the calls go on, at once or after a time, would let a banned player commit in the harmless case, which was [weigh-2](weigh-2-slow-migration-lets-a-banned-player-call.md). That is worse than the wait.

## Test

`a_hook_that_waits_for_the_shared_shard_holds_no_calls` in `crates/shard/tests/shard/unserved.rs` is expected to fail.
