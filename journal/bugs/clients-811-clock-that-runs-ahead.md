# clients-811: A client whose clock ran 30 s ahead on one connection was refused until it connected again

**Status:** fixed

## How it showed

An independent tester of the client libraries suspected it from reading, and a test then showed it. A clock that gains 50 µs a second gets that far in a week. From then on, every call was refused with the code `Clock` (L1).

## Cause

A client dates its calls by the time in its `Welcome` and the time since, and nothing made it ask for another `Welcome`.

## Fix

When an edge passes on such a refusal more than 20 s after the `Welcome`, it closes the connection as `Unavailable`, and the client resumes with the right time. It does so only if no call is unanswered, because a call that is sent again and refused ends as unknown.

## Test

`a_client_whose_clock_has_run_ahead_is_closed_once_its_calls_are_answered` (edge), which failed before the fix.

## Cost

The calls that show the drift are still refused, and a call that crosses the close may end as unknown. A client that is refused for [another reason](calls-552-overlapping-calls-keep-a-wrong-clock.md) at first connected again in vain, once in 20 s. That has been fixed ([edges-1321](edges-1321-reconnect-that-cannot-help.md)).
