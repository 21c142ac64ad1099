# tenon-2: A call that is made during a stop and sent again is *unknown* after 11.5 s

**Status:** fixed

**Class:** broken promise

Found by an independent tester of calls and timers (a model). The bug came with the fix by births of [calls-430](calls-430-resent-call-can-be-unknown.md), and was never released.

## How it showed

Eight calls were made 5 s into a stop, lost their connections, and were sent again 2.5 s later. All ended as *unknown* after 11.5 s, also on the gateway that had refused their first attempts. C8 has each attempt refused within two seconds.

## Cause

A gateway withheld the refusal of a call that was two seconds old, unless it had a sign that the zone had stopped before the birth. It seldom has one, since it forgets a link that it does not need. A node's refusal for load always gave way to an inquiry of ten seconds, although the row's zone may be stopped too.

## Fix

The refusal is withheld only on a sign that the zone was running: an answer for that row, and one from the shard that now lacks a writer, since a second before the birth. An inquiry that replaces a refusal for load ends in that refusal 1.5 s after the connection began. Remembering stops for longer would have left a new gateway guessing.

## Test

`every_call_that_is_sent_again_to_a_stopped_zone_is_refused_in_time` in `crates/gateway/tests/gateway/refusals.rs`. It was seen to fail without the fix, and the finder's script now holds.

## Cost

A committed call that is sent again to another gateway during a stop ends as *unknown* again, which is part of calls-430.
