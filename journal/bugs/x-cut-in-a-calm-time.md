# x-cut-in-a-calm-time: The simulator sees a stream cut with no overload struck

**Status:** fixed

## How it showed

Seeds 50105035 and 50111485 of `--focus crowds`, and 50105209 and 50106920 of `--churn`, fail on `2567b02e` and `5362233a` with "cut a stream for overload in a calm time".

## Cause

A developer (a model) traced all four on `5362233a`. Each stream was waiting for its edge's link when it was cut.

- **50105209 was the product's fault.** A zone of the stream was stopped for 3.8 s. A stream that waits for its link is told of no stall, and only a told stall was excused.
  When the zone came back, the other zone's changes were 3.8 s old at once, and 1.3 s later the stream counted as late.
- **The other three were overloads that the simulator did not know as such.** A link with tiny windows was full for five seconds: with 32 clients and no fault, behind a delay of 184 ms, or at a starved edge that reads one record a turn.

The first seed also printed C2 and C3, because the run ended at the cut, ahead of the log that the checker was given.

## Fix

A check of lateness excuses the time by which a stream's oldest change has aged beyond the time since the last check. That change has waited for zones, and not for the gateway.

The simulator counts a cut as an overload's if the run has tiny windows, and at that moment some client on the cut stream's own link has waited for it for four seconds more than it has not.
At first such a wait excused every cut on every gateway for 15 s, which an independent tester of gateways (a model) found to be wider than S6. The gateway now says which streams it has cut, and each is judged by itself. The four seeds still pass, but their schedules have moved and none cuts a stream any more, so only the unit test exercises this rule. A run with real windows is judged as before, and the checker still judges each reset.
Within such a run, a link that stays shut by mistake would now be found only if it outlasts the cut. We first took all four seeds for the simulator's fault, and this rule showed the one that was not.

## Test

On `5362233a`, the simulator's rule alone makes the three seeds pass, and the fourth passes only with the gateway's fix. Neither changes a run before its cut.
`the_time_for_which_a_zone_was_stopped_does_not_make_a_stream_late` is in the gateway's `cuts`, and `only_a_narrow_link_that_is_nearly_always_full_is_an_overload` in the simulator.

## Cost

None.
