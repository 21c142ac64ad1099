# x-redirected-between-results: A player who changed its queries could land in the queue of logins

**Status:** fixed

## How it showed

In a cut of `three_armies.toml`, 1,307 players were in the queue of logins at the end, which broke L1 and L5. All had been playing.

## Cause

A client keeps a token only while it has a result. An edge keeps one for longer, and redirected a client by its own. So a player who had ended all its subscriptions, and waited for the next snapshots, came to its next gateway as a newcomer.

## Fix

An edge does not redirect a client that has had results and now keeps none. It moves that client to the other gateway itself.

## Test

`a_player_who_has_ended_all_its_results_is_moved_and_not_redirected` in `crates/edge/src/edge/tests/storms.rs`.

## Cost

Such a client keeps a socket at its old server until its next hand-over.
