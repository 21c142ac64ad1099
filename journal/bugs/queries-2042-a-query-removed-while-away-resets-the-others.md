# queries-2042: A client that is away while a publish removes one of its queries is reset in all of them

**Status:** fixed

## How it showed

It was noticed during the fix of [queries-1800](queries-1800-a-lost-query-resets-the-others.md). A client has two queries, and is away while a publish removes one. When it resumes, that one rightly fails, but the client also gets the reset `BadToken`. Its other query gets a true snapshot, and misses the changes and events of the time between. S6 allows a reset if a query is redefined, but not if it is only taken away, and a client that stays connected gets none.

By the code, the same happens whenever one of a token's queries can no longer be planned, as when it passes a limit that has been lowered.

## Cause

A token's seal has one digest of the definitions of all its queries. It also has each query's aim, one after another, and only a query's plan tells where its part ends. Without the removed query's plan, a gateway can neither tell that the others are unchanged nor find their parts.

## Fix

A seal for two or more queries now ends with an index, which has each query's fingerprint and the size of its part (`stream/seal.rs`). A gateway knows the index by its fingerprints matching the seal's digest.
It takes out the parts of the queries that it cannot plan, and then judges the rest as before. So a query that the same publish redefined still resets the stream.

A seal without an index is read as before. That is one of an earlier release, or one in which a query's aim takes over 65,535 bytes or has over 255 nearest Ks. Such a token still gets the reset.

## Test

`a_query_that_a_publish_removes_while_its_client_is_away_cuts_no_other` in `crates/gateway/tests/gateway/publishing.rs` was the test that was expected to fail.
`whichever_query_is_removed_while_its_client_is_away_the_others_go_on_as_they_were_aimed`, beside it, removes each of five kinds of query in turn, with and without redefining another. On real processes, a client that missed three changes got only the last value before the fix, and all three after it.

## Cost

Each frame of a client with two or more subscriptions is 11 bytes longer for each of them.

## Review

An independent tester resumed tokens of 2 to 64 subscriptions after a query was removed, and the others got exactly their changes. Every altered token got `BadToken`.
