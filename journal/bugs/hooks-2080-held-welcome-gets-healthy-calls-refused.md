# hooks-2080: A wait for the `Welcome` got calls to a healthy, slow zone refused

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the fix of [hooks-1943](hooks-1943-held-welcome-delays-a-refusal.md). No release had it.
Players came back just as their own zone's node died, and called a row in a healthy zone whose packets took 250 ms. Between 34 and 44 of their 66 calls were refused, against none before. That breaks L3, though the refusals were true.

## Cause

That fix counted the wait for the `Welcome` against every call that was sent meanwhile, whatever its zone. A call then had as little as 300 ms, and one redirection and one commit took longer.

## Fix

The wait counts only while the latest attempt for the call's row has found no writer, because the node was silent or said that it is not the writer.

## Test

`a_wait_for_the_welcome_takes_no_time_from_calls_whose_zone_has_a_writer`, in `crates/gateway/tests/gateway/presence.rs`, fails without the fix. The test of hooks-1943 is unchanged.

## Cost

None.

## Review

Both scripts hold on real processes. An independent tester tried killed, paused and isolated nodes, stalled and full disks, a slow network and moved rows after a held `Welcome`. The slowest refusal took 1.7 s.
It did not try a row that is in transit from a stopped zone. By the code, such a call's wait is not counted, so its refusal could take 2.8 s, as before the fix of hooks-1943.
