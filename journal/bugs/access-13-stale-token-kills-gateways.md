# access-13: An old token kills every gateway after a world is put back to a copy

**Status:** fixed

## How it showed

A world was put back to an earlier copy of its folder. A player resumed with a token from the lost time, and each gateway in turn panicked.

## Cause

The seal was authentic, so the gateway believed where it said that a row was.

## Fix

Before a resumed stream's first frame, its token is held against the mirrors (`stream/verify.rs`): each followed row must be where the seal says, and each column must name what it says.
That alone would miss a token whose other rows have been lost. So a seal also holds an upper bound on its frontier's logical timestamps, which transactions that were written after the copy was put back exceed. A token that fails gets the reset `BadToken`.

## Test

In `crates/gateway/tests/gateway/resuming.rs`: `a_token_of_transactions_that_the_logs_have_lost_gets_a_reset`.

## Cost

Each seal is 4 bytes longer. Older seals still open, without the bound.

## Review

An independent review resumed with such a token before and after the log had reached its position, with another guild in place of the lost one. No gateway died, and each stream was reset once the log had passed the token. Until then it gets no answer through an edge: [access-320](access-320-token-ahead-of-the-log-waits.md).
