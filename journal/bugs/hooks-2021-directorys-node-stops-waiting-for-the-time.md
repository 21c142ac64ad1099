# hooks-2021: With one replica, the directory's node stops waiting for the time after 3 s

**Status:** fixed

## How it showed

An independent tester found on real processes that [hooks-1680](hooks-1680-miscounted-suspension-passes-for-true-time.md) was not fixed in this case. Of three machines with one replica, the directory's woke an hour ahead and heard nobody for 5 s.
Its timers of 600 s fired, which breaks C9. A plain jump of its clock did the same.

## Cause

The other nodes keep time with the directory's writer, but it kept time with none of them. It forgot them after 3 s of silence, and a node that is in touch with nobody does not wait.

## Fix

After a leap, it keeps time with two other machines that hold replicas, by the rule in [hooks-2020](hooks-2020-one-stale-clock-overrules-a-right-one.md). If no other machine holds one, it still has only its own clock, as in a cluster of one machine.

## Test

`the_directory_s_node_waits_for_the_time_although_it_shares_no_group` in `crates/node/tests/node/clocks.rs` fails without the fix.
On real processes the tester's case now holds, and so do the plain jump and the case in which both others were down before.

## Cost

Availability: with one replica, the zones on the directory's node now wait after a leap while both of those machines are down, unless enough others are heard. That adds to [hooks-2023](hooks-2023-zones-wait-for-the-time.md).

## Review

An independent tester attacked the fix of hooks-2020 to hooks-2023 on real processes. All the earlier scripts held, and it found no new wait without an end. It read the changed unit test, and accepted it.
It found [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md), which that fix caused.
