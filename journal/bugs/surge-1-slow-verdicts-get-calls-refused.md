# surge-1: A slow `onAdmit` still gets calls refused after a publish

**Status:** partly fixed

## How it showed

An independent tester of the fixes (a model) published one more comment, with 300 players in a zone. With a hook of 150,000 turns, 654 of 1,800 calls to another row were refused as `overloaded`, and 147 to the own row. Before the fix of [tally-2](tally-2-banned-player-commits-to-its-own-row.md), 299 and 254 were. With 600,000 turns it was 1,450 and 1,086, against 175 and 300, under different loads. Each figure is one run on a busy machine. Release 0.3 refuses none.

## Cause

By reading, a gateway still asks for all verdicts at once, and they fill the zone's queue. A call that waits for its verdict is also refused after 1.5 s if it is to another row, whose zone may be stopped (C8).

## Fix

A node gives the verdicts on a zone's connected players one share of its time, as if they were another zone. So a call waits for at most one of them, and is not refused as `overloaded` for their sake.
[Pacing at the gateways](kits-9-publish-floods-on-admit.md) lost, since no gateway knows how many verdicts the others are asking for.

A gateway looks up the row of a call that waits for its verdict, twice a second. The call is refused after 1.5 s only if that row's zone does not answer (C8).

With 150,000 turns, none of 1,800 calls is now refused, against 591 before. With 600,000 turns, 1,118 still are, as `Unavailable`. Each figure is one run on a busy machine.
That is what is left. Slow runs get a quarter of the thread, so 300 such verdicts take longer than the 8.5 s for which a gateway keeps a call. A larger share would break the limit on slow functions, and an earlier call would bring back tally-2.

## Test

`the_verdicts_that_a_publish_asks_for_get_no_call_refused` in `crates/node/src/load/backlog/tests.rs`, and `a_call_to_another_row_outwaits_a_slow_verdict_unless_that_rows_zone_is_stopped` in the gateway's `presence`.
`testing/known-bugs/surge/1_slow_hook_refuses_calls_to_other_rows.py` is expected to fail.

## Cost

Each lookup is an empty transaction. Calls still wait for their verdicts, as [tally-2](tally-2-banned-player-commits-to-its-own-row.md) demands.
