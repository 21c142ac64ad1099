# queries-2470: One hello with a forged floor stalled a gateway for seconds

**Status:** fixed

## How it showed

An independent tester listed 1,000 keys in a column that aims a query, changed the list 20,000 times, and resumed with a floor that forced one frame past all those changes. The gateway worked for 3 to 6 s in one turn, and a bystander waited 4 to 12 s for a call (L5).

## Cause

For each change of the list, two loops went through all the keys that it had at the frame's start, and did not count that work.

## Fix

Both use `first_drops` in `stream/references.rs`. It goes through only the keys that are still named, counts them, and stops when none is left.

## Test

`a_frame_that_is_forced_past_many_changes_of_a_list_goes_through_its_keys_once` in `crates/gateway/tests/gateway/frame_ends.rs` checks the counted work. The old code did not count it, so the test was seen failing with the old loop and the new counting: 14 ms against a bound of 4 ms.

## Cost

None. A list that really changes is still decoded once for each subscription and change.

## Review

An independent tester reran the script, which held, and read `first_drops` as equal to the old loops. That tester found [queries-2590](queries-2590-long-list-is-decoded-at-every-step.md), and noted that the test would pass if the counting were undone together with the fix.
