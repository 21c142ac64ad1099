# logic-25: A run cannot write the 8 MiB that it is allowed, nor read 100 large rows

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

Writing 100 rows of 60 KB, which is 5.7 MiB, is rejected with "this takes too many steps for one transaction: is there an endless loop?". So is one `ctx.all` that finds 100 such rows.
game-api.md says that a run may write 8 MiB, and that a row is worth some fifty steps.
`pay_for` in `crates/script/src/context.rs` also charges a step for every four bytes, so a run ends at about 4 MB.
Charge less for bytes, or give the true figures, since a player who can make rows large can make every search that finds them fail.

## Fix

No fix has been tried yet.

## Test

[`logic/large_rows_cost_more_steps.py`](../../known-bugs/logic/large_rows_cost_more_steps.py), which is expected to fail.
