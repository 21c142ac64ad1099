# surge-1: A slow `onAdmit` still gets calls refused after a publish

**Status:** open

## How it showed

An independent tester of the fixes (a model) published one more comment, with 300 players in a zone. With a hook of 150,000 turns, 654 of 1,800 calls to another row were refused as `overloaded`, and 147 to the own row. Before the fix of [tally-2](tally-2-banned-player-commits-to-its-own-row.md), 299 and 254 were. With 600,000 turns it was 1,450 and 1,086, against 175 and 300, under different loads. Each figure is one run on a busy machine. Release 0.3 refuses none.

## Cause

By reading, a gateway still asks for all verdicts at once, and they fill the zone's queue. A call that waits for its verdict is also refused after 1.5 s if it is to another row, whose zone may be stopped (C8).

## Fix

The fix of tally-2 stays, since its bug was worse. Calls now wait for their verdicts, so [pacing](kits-9-publish-floods-on-admit.md) would no longer let a banned player in. A window that grows while verdicts come promptly has not been tried together with that wait.

## Test

`testing/known-bugs/surge/1_slow_hook_refuses_calls_to_other_rows.py` is expected to fail.
