# access-11, hooks-5: A node trusted a request that its gateway had prepared for another game

**Status:** fixed

## How it showed

During a publish:

- access-11: `ctx.claim` gave `undefined` for a claim that the JWT had, if the new game had just begun to list it.
- hooks-5: a banned player was welcomed, if the new game had moved `onAdmit` to another table.

## Cause

A gateway sends only the claims that its own game reads, and asks for admission at the table that its own game names. The node did not know which game that was, and took an arrival at a table without the hook as admitted.

## Fix

Each call and arrival says which game its gateway had. A node declines it as `Early` if that is another version and its own game reads claims, or if it asks for admission where `onAdmit` does not run. The gateway keeps the whole credential with the request, and prepares each attempt for its present game.

## Test

`no_game_runs_with_the_claims_that_were_chosen_for_another` and `nobody_is_admitted_at_a_table_that_the_hook_has_left` in `crates/shard/tests/shard/publishing.rs`, and `calls_and_arrivals_are_sent_again_with_the_claims_that_the_new_game_reads`. The simulator has `it_finds_claims_that_were_chosen_for_another_game`. Its games do not move `onAdmit`.

## Cost

In a game that reads claims, calls wait during a publish until their gateway and their node both have it. A call between servers is one byte longer.

## Review

An independent review made 82 publishes in 45 s on real processes, which moved `onAdmit` between two tables and added or removed a claim and the other hooks. None of 4,252 connections of banned players was welcomed, and all 4,096 calls of other players committed without a lost connection.
