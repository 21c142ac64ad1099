# wicket-4: On a gateway of release 0.5, a throwing `onConnect` lost both hooks

**Status:** fixed
**Class:** lost data

## How it showed

An independent tester of hooks and access (a model) upgraded the node and not the gateway. A player connected while `onConnect` threw, played for 40 s beyond the mend, left, and got neither hook. That breaks CA7. No release had this bug.

## Cause

Nodes left the row offline before `finalize`, and relied on rechecks, which an old gateway never makes.

## Fix

The retry of `onConnect` is undone, and [k-hook-throws](k-hook-throws-connect-hook-that-throws-counts-as-run.md) is open again. Its file says why no other rule was kept. A later attempt must keep the old rule until `finalize`.

## Test

`a_connect_hook_that_throws_for_a_newcomer_never_runs_late_and_is_followed_by_the_disconnect_hook` in `crates/shard/tests/shard/throwing.rs`, whose short visit makes no recheck. It was seen to fail without the fix. The finder's script failed before, and holds unchanged.
