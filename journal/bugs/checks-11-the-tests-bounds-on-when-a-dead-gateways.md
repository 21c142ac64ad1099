# checks-11: The tests' bounds on when a dead gateway's players go offline were raised

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`197fa70` raised two bounds in `crates/node/tests/node/leases.rs`, from 12 s to 17 s and from 16 s to 19 s, and the documents went from about 15 s to 18 s, or 25 s if a node is silent too. With the first bound put back, the test fails.
This hides no further bug that was found. It is the price of `GATEWAY_TIMEOUT`, which keeps `onDisconnect` from running early, so it should not be mended by cutting that wait alone.

## Fix

No fix has been tried yet.

## Test

None yet.
