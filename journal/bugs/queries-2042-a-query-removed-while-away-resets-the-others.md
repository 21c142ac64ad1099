# queries-2042: A client that is away while a publish removes one of its queries is reset in all of them

**Status:** open

## How it showed

It was noticed during the fix of [queries-1800](queries-1800-a-lost-query-resets-the-others.md). A client has two queries, and is away while a publish removes one. When it resumes, that one rightly fails, but the client also gets the reset `BadToken`. Its other query gets a true snapshot, and misses the changes and events of the time between. S6 allows a reset if a query is redefined, but not if it is only taken away, and a client that stays connected gets none.

By the code, the same happens whenever one of a token's queries can no longer be planned, as when it passes a limit that has been lowered.

## Cause

A token's seal has one digest of the definitions of all its queries. It also has each query's aim, one after another, and only a query's plan tells where its part ends. Without the removed query's plan, a gateway can neither tell that the others are unchanged nor find their parts.

## Fix

There is none yet, and none was built. [promises-3](promises-3-lost-role-cuts-other-queries.md) fixed this for a lost role by planning the refused query all the same, but a removed query has no definition to plan from.

- Skipping the digest would let a query that the same publish redefined go on with its old rows. That would be a wrong answer, which is worse than a reset that the client is told of.
- Keeping earlier games in a gateway's memory would not help a gateway that started after the publish.
- A seal with a digest and a length for each query would fix it. That is a new format of the seal, which must be read beside the earlier ones, and it adds about 9 bytes to every frame for each query.

## Test

`a_query_that_a_publish_removes_while_its_client_is_away_cuts_no_other` in `crates/gateway/tests/gateway/publishing.rs` is expected to fail. It first shows that a publish which makes the query require a role resets nothing.

## Cost

None.
