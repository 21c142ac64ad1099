# hooks-13: A game that changed its own declarations could kill every node

**Status:** fixed

## How it showed

A game set a tick's interval to 0 after declaring it. The publish was accepted, and all nodes aborted at every start. A reach of 0 and a list of lists did the same.

## Cause

Many rules were checked only by `zonedb.js`, which runs in the game's own engine.

## Fix

`crates/script/src/soundness.rs` checks them again on the finished schema: intervals, reaches, types, names, orders, and events in place of tables. A world that already has such a game runs it. An interval or a reach counts as at least 1, and a write of a value that cannot be stored is rejected. The next publish may keep such a column, since it may not drop it.

## Test

`a_declaration_that_is_changed_after_it_was_made_is_judged_as_it_ends` and `a_published_list_of_lists_fails_its_calls_and_can_be_followed` in `crates/script/tests/logic/soundness.rs`, and `a_game_whose_interval_and_reach_are_zero_stops_no_writer`.

## Cost

None.

## Review

An independent review changed intervals, reaches, hooks, claims and owners after their declaration, also through `Object.prototype.toJSON`, and published each on a real cluster. No server died. A table that owns itself is accepted, but each write that would nest its rows is rejected. A world that already had such a game was not tried.
