# trades-7: In Driftmere, another player's coin makes a refund overflow

**Status:** fixed

## How it showed

An independent tester of trades and exchanges (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** PROMISE. The gold is in a dead letter. **Takes:** plain use, with a purse near 2^32. Only a load, or the gold of four million players, makes one. **Script:** `7_driftmere_refund_overflows.py`.

**Promise.** Gold "comes back if it cannot be received" (`games/driftmere/index.ts`). "`.replied()` and `.returned()` must not be able to fail" (`docs/guides/trade.md`).

**Seen.** A player gives a full purse to nobody, while another gives it one coin. 4,294,967,295 gold leave the tables. It showed in 4 of 4 runs, and in none of 4 controls.

**Cause.** `gold` is a `t.u32()`, which `credit` can overflow. By reading, the tutorial's `glow` has the same flaw.

**Fix.** Widen both to `t.int(0)`, as the trade guide does.

## Fix

Driftmere's `gold` and the tutorial's `glow` are `t.int(0)`. An amount that is given stays a `t.u32()`.

## Test

`a_refund_fits_a_purse_that_others_have_filled_meanwhile` in `crates/script/tests/logic/driftmere.rs` fails without the fix.

## Cost

None. Widening a column needs no migration.
