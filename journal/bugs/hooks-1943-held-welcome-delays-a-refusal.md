# hooks-1943: A call that had waited for its `Welcome` was refused after up to 3 s

**Status:** fixed

## How it showed

The project's audit found it with seed 13501, while two nodes were paused. A player came back 13 s after it had left, and sent a call behind its `hello`. Its zone was stopped, and the refusal came after 2.01 s. C8 allows two seconds.

## Cause

Since the fix of [hooks-231](hooks-231-owed-hook-runs-after-the-return.md), a gateway holds back the `Welcome` of a player who is about to be seen off, for up to 1.5 s. A call that had waited for that `Welcome` then got a further 1.5 s to find a writer.
The audit does not record when a newcomer is welcomed, so the cause was inferred from the times, and then reproduced in a test.

## Fix

The time for which the connection waited for its `Welcome` counts towards the 1.5 s of the calls that it sent meanwhile, up to 1.2 s. So each has at least 300 ms to find a writer, and is refused within about 1.8 s.
It counts only while the call finds no writer ([hooks-2080](hooks-2080-held-welcome-gets-healthy-calls-refused.md)). As before, a call is refused only when all its attempts have been declined.

## Test

`a_call_that_has_waited_for_its_welcome_is_still_refused_within_two_seconds` in `crates/gateway/tests/gateway/presence.rs` failed without the fix.

## Cost

Such a call may be refused during a failover that it would have outlasted. Its client can send it again.

## Review

An independent tester ran the case on real processes. Before the fix, refusals took up to 2.15 s, and four of five runs broke C8. After it, none took over 1.58 s in five runs, and no refused call took effect. The tester found hooks-2080, which this fix caused.
