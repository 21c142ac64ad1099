# checks-8: The checks of S4 and S6 took an old token for the current one if their frontiers were equal

**Status:** fixed

## How it showed

In a simulated run, a client went back to a token from before a publish that had redefined its query. The gateway rightly reset it, and the checker saw no cause for that.

## Cause

`Stream::on_hello` compared only frontiers and the ids of subscriptions.

## Fix

It compares the queries' definitions too.

## Test

`s6_allows_a_reset_for_a_token_from_before_a_query_was_redefined_and_not_for_a_later_one`.

## Cost

None.

## Review

An independent review found the check as strict as S4 and S6: it allows a reset only for a token from before the query was redefined.
