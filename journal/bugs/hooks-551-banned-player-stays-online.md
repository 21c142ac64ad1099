# hooks-551: A banned player who keeps dialling is never seen off

**Status:** open

## How it showed

Four players were banned and kicked. Two of them then connected again and again, 0.5 s and 0.02 s apart, and `onAdmit` refused every connection. After 35 s `onDisconnect` had run for neither (G5).
It ran within 15 s for the one that dialled every 3 s, and for the one that did not dial. A refused connection reads nothing and runs no call, and the shipped clients stop after a refusal.

## Cause

A connection counts before `onAdmit` has judged it, in three ways:

1. A gateway keeps a session's lease open until 10 s after the last of that session's connections, refused or not.
2. The end of a refused connection leaves a closed lease on the row for a second, and a row with any lease stays online.
3. A connection that waits for its verdict is reported to the nodes, which then put `onDisconnect` off.

## Fix

None has been built. A gateway could forget a refused connection at once if no attempt at its arrival is in doubt, which would end the first two. The third protects a player who has come back in time and whose admission is slow,
and a client with overlapping connections could use it alone. To end that too, reports would have to name connections, so that a shard can disregard those that it has refused.

## Test

`connections_that_on_admit_refuses_do_not_keep_a_player_online`, in `crates/gateway/tests/gateway/presence.rs`, shows the first, and is expected to fail.

## Cost

None.
