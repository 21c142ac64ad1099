# calls-9: A large owner that has walked through about a thousand zones can neither move nor be deleted

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

Every owned row carries its own `Trail`, with a position for each zone that it has ever left. `owned_bytes` in `crates/shard/src/sizes.rs` does not count that, so such an owner is never "large", but `measure` does count it. With 65,536 rows and trails of 6 KB the transaction passes `TRANSACTION_BYTES_MAX` and is rejected, although that file says that its rule "never leaves a row that cannot be deleted or moved". Long before that, each step costs rows times zones, in the log and in `take_over`.
Count the trail in `is_large_owner`, or let the rows of a bundle share one trail.

## Fix

No fix has been tried yet.

## Test

None yet.
