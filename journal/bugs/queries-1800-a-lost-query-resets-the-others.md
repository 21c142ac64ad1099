# queries-1800: A publish that takes one query away resets the client's other queries

**Status:** fixed

## How it showed

An independent tester found it on real processes. A publish made one of a client's two queries require a role. That one rightly failed, but the client also got the reset `Redefined`, and its other query missed 33 of 749 events. S6 allows a reset only if a query is redefined.

## Cause

`on_new_game` reset the stream for every live subscription whose plan had changed, also if it had no plan any more. [promises-3](promises-3-lost-role-cuts-other-queries.md) had fixed the same for a resume.

## Fix

A subscription that a publish fails, for its role, for a limit or because its query is gone, resets nothing. A frame follows at once, which ends its result and brings a token without it.

## Test

`a_query_that_a_publish_takes_away_fails_and_cuts_no_other` in `crates/gateway/tests/gateway/publishing.rs` fails without the fix.

## Cost

None. A client that was away during such a publish still got a reset when it resumed, which was [queries-2042](queries-2042-a-query-removed-while-away-resets-the-others.md).

## Review

An independent tester ran the script that first showed the bug, and 16 seeds of the fuzzer with publishes. All of them hold. On real processes under faults, 88 publishes failed about 1,450 subscriptions. They left no rows or access behind, and no event was missed.
