# tenon-1: With `onAdmit`, a new call to a stopped zone is never refused, and runs when the zone is back

**Status:** fixed

**Class:** broken promise

Found by an independent tester of calls and timers (a model). The bug came with the fix by births of [calls-430](calls-430-resent-call-can-be-unknown.md), and was never released.

## How it showed

A player of a stopped zone reconnected, and sent a new call to a mob of that zone ahead of the `Welcome`. Of eight such calls, seven got only a `Goodbye` on each of eight attempts, and committed once the nodes were back. C8 has them refused.

## Cause

A gateway that gave up on a `Welcome` left a call unanswered if its zone seemed to have been running at its birth. No attempt had been sent, so it took the key's home for that zone, and other players' answers from the home counted.

## Fix

Every call that waits for a `Welcome` is refused when the gateway gives up, as in release 0.5. Elsewhere only an answer for the call's own row counts. Going by the shard that holds up the `Welcome` would have been another guess, since the call's row may be anywhere.

## Test

`a_call_whose_welcome_waits_for_a_stopped_zone_is_refused_although_its_home_is_running` in `crates/gateway/tests/gateway/refusals.rs`. It was seen to fail without the fix, and the finder's script now holds.

## Cost

Such a call that had run ends as *unknown* again, which is part of calls-430.
