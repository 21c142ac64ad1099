# clients-1821: A publish fails a subscription for a limit that neither game's queries pass

**Status:** fixed

## How it showed

An independent tester found it on real processes. A guest's two queries overlapped 4 and 49 zones before a publish, and 16 and 36 after it. The limit is 64, but the first failed with `Limit`. The limit on followed rows had the same fault.

## Cause

`on_new_game` planned a connection's subscriptions one at a time, and counted each new plan together with the old plans of the later ones.

## Fix

The gateway first finds the subscriptions that the publish changes or drops, and their old plans no longer count. If the new game's queries do pass a limit together, a changed query fails, and never an unchanged one.

## Test

The two tests `a_publish_holds_only_the_new_queries_to_the_limit_on_…` in `crates/gateway/tests/gateway/publishing.rs` fail without the fix.

## Cost

A query that a publish changes is planned twice.

## Review

An independent tester ran the script that first showed the bug, and 16 seeds of the fuzzer with publishes. All of them hold.
