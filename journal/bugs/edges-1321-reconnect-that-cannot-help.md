# edges-1321: An edge closed a client every 20 s for a clock that was not wrong

**Status:** fixed

## How it showed

The simulator found it, in one of 38,000 new seeds (`--seed 2028358 --churn`). A gateway's clock was set back by 94 minutes, and some of a client's calls from before that ended as unknown.
The client had to give its later calls the same birth, so they were refused ([calls-552](calls-552-overlapping-calls-keep-a-wrong-clock.md)). After 20 s its edge closed the connection, so that it would learn the time (L4). It knew the time already.

## Cause

The fix of [clients-811](clients-811-clock-that-runs-ahead.md) took every refusal with the code `Clock` for a sign that the client's clock had run fast, if the connection was 20 s old.

## Fix

Births that come from a clock rise, and one that is passed on from an earlier call does not. So the edge closes the connection only if it has seen the births rise among the calls that came over 20 s after the `Welcome`, and only for a call from then on.
The simulator's check is unchanged. Its clients' clocks do not drift, so it allows no such close.

## Test

`a_client_whose_births_are_ahead_but_do_not_come_from_its_clock_keeps_its_connection` and `a_late_refusal_of_an_old_birth_does_not_close_a_client_whose_clock_is_right` (edge), which both failed before the fix.
The test of clients-811 gave all its calls the birth 0. It now dates them by a clock that is 31 s ahead, and asserts the same.

## Cost

A client whose clock has run ahead while it made no calls is closed after its second refusal instead of its first.

## Review

An independent tester ran six kinds of client clock through a real edge. Only those that ran ahead were closed. It found the changed test of clients-811 as strict as before.
