# checks-16: The full audit exits with 2, because one of its trials no longer reaches its case

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`audit/run --seed 101` went through 70 faults and 1,030,596 transactions, saw no promise broken, and ended with "it saw no calls sent again to a row that had forgotten them". It was run once.
`audit/play/forgetting.py` makes a row forget a session by opening 4,200 others. That rule was removed after `1f32755`, and a row now forgets only after ten minutes of silence, so this is probably so for every seed.
Reach the case under the present rule, for instance with clocks that run fast. Do not drop the demand that the case is seen.

## Fix

No fix has been tried yet.

## Test

None yet.
