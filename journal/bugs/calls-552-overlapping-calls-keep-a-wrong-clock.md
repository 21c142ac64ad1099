# calls-552: A client that has met a clock far ahead is refused until that time comes

**Status:** open

## How it showed

It was found by reading, and shown on the Rust client's core. A client leaves a gateway whose clock is an hour ahead while one call is unanswered. If each of its later calls is made before the one before it is answered,
all of them are refused with the code `Clock` for that hour, although every clock that it now meets is right (L1). If that first call ends as unknown, the later ones need not overlap. A new session is served at once.

## Cause

To keep their order under any clock (C5), [no call is born before an earlier one that may yet run](../call-records.md). Gateways refuse births that are far ahead, and each refused call has already passed its birth on to the next.

## Fix

None has been built. The three clients could hold new calls back until those with such a birth have been answered, which would end the chain. After an unknown call only a new session helps, and that gives up the order with that call, so it is left to the program.

## Test

`a_wrong_clock_is_left_behind_by_calls_that_overlap`, in `crates/client/tests/core.rs`, is expected to fail.

## Cost

None.
