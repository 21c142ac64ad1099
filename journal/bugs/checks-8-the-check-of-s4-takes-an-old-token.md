# checks-8: The check of S4 takes an old token for the current one if their frontiers are equal

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

In seed 8142196 of `--focus sessions`, a client gets a reset after a publish that redefines its query, at the very frontier that it had before. It then goes back to its token from before the publish, and the gateway rightly answers `BadToken`.
`is_current` in `Stream::on_hello` (`crates/checker/src/stream.rs`) compares only frontiers and ids, so the checker keeps the new definition of the query and sees no cause for a reset. The seed passes if the definitions are compared too.

## Fix

No fix has been tried yet.

## Test

[`checks/s4_check_forgets_a_tokens_game.sh`](../../known-bugs/checks/s4_check_forgets_a_tokens_game.sh), which is expected to fail.
