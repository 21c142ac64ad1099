# checks-2210: A test of a stopped zone failed on a busy machine, because a part of its burst was shed

**Status:** fixed

## How it showed

`an_unanswered_call_to_a_stopped_zone_does_not_hold_up_the_sessions_other_calls` failed once in a run of the cluster tests beside another test run, because one of its 1,034 calls did not commit. That run did not print the answer.
Alone, it then passed 788 times with 24 runs at once, and failed 17 times in 1,465 with 96 at once. In each of those 17, a call had been refused as `Overloaded`.

## Cause

The test required that a burst of 1,034 calls has no refusal. A gateway or a writer that is short of processor time may refuse calls as `Overloaded`, whether or not a zone is stopped.

## Fix

The test makes a call again if it was refused as `Overloaded`. All 1,034 must still commit, and any other answer fails it. As before, they must do so before the call to the stopped zone is given up.

## Test

It is that test, in `crates/zonedb/tests/cluster/containment.rs`. It passed 972 times of 972 with 96 runs at once.

## Cost

The test no longer notices a passing `Overloaded` refusal.

## Review

An independent reviewer judged the old test wrong, and the new one as strict about its bug. It rejected a first draft, which did not compile and had a wider last check that could fail by chance. Both were corrected.
