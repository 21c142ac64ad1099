# checks-15: The check of A3 has no clock, and looks only at connections that are still open when a run ends

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`a3_kicks` in `crates/checker/src/promises/access.rs` does not judge the promised second, nor a kicked session that is welcomed again, and `check_kicks` does nothing in a game without `onAdmit`.
It is weak and not blind. A planted bug that admits kicked sessions again fails 4 of 200 seeds, and 15 with a check of later welcomes and calls. A planted delay of up to 3 s was also found within 100 seeds.

## Fix

No fix has been tried yet.

## Test

None yet.
