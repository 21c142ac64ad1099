# wren-1: During the upgrade, a shared table's row got a newcomer forbidden

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of the later fixes (a model) attacked the fix of [tally-3](tally-3-upgrade-forbids-rightful-players.md). In a game with a call on a shared table, 17 of 24 newcomers whose numbers a ware and a tree both had got `Forbidden` while release 0.5 wrote their homes.

## Cause

The list of the players' tables included shared tables that have calls. A home never has such a row, so that did no harm there. But the gateway's check searches for the key, and found it in the shared shard.

## Fix

`Schema::players_tables` leaves shared tables out.

## Test

`a_refusal_that_may_be_of_release_0_5_is_checked_by_the_present_rule` in `crates/gateway/tests/gateway/key_claims.rs` now has such a ware. It fails without the fix.
