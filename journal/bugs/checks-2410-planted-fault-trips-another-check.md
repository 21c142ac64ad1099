# checks-2410: A good run of the audit can fail, because a planted fault breaks two promises

**Status:** fixed

## How it showed

The project's audit, with seed 13503, broke no promise but exited with 2: "it missed a planted fault: an edge stopping without a word".

## Cause

That fault was planted by taking every `Goodbye` from a sentinel's tape, and not only the one of the edge that stopped. If an earlier connection had ended with a `Goodbye`, and the next began over 1 s later, that pause became a silence.
The checker then reported "signs of life" first, and a breach of the wrong promise counts as a miss. The run's record was not kept, so this is inferred: a tape that was made by hand fails in just this way, and we found no other likely way to that message.

## Fix

The fault is planted only in the connection whose edge stopped. The checker is unchanged, and it must now find a smaller change.

## Test

`test_a_goodbye_is_taken_only_from_the_connection_whose_edge_stopped` in [audit/tests.py](../../testing/audit/tests.py) failed before the fix.

## Cost

None.

## Review

An independent reviewer judged the planted fault as strict as before, and the cause plausible. The test fails with the old planter, and with each of three weakened checkers.
