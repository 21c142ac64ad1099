# hooks-2450: A node that started with a wrong clock ignored the two right clocks that it heard

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking an attempt at [hooks-2171](hooks-2171-restarted-node-takes-overruled-clocks.md), which caused it. No release had it. Clocks were shifted by a preloaded library.
Of four machines with one replica, the directory's and one other were down. The other two woke from a suspension of 12 s, which they counted rightly, and asked the second for the time.
It started an hour ahead and fired its timers of 600 s at once, in 3 of 3 runs, which breaks C9.

## Cause

In that attempt, a node that only asked another for the time had no vote there until its own clock was confirmed. The two were not confirmed while half of the machines were down.

## Fix

The attempt was undone. This bug needed only one wrong clock, and hooks-2171 needs two that are wrong alike.

## Test

`a_node_that_starts_with_a_wrong_clock_is_overruled_by_two_that_ask_it_for_the_time`, in `crates/node/tests/node/clocks.rs`, fails with the attempt. On real processes the tester's case holds again.

## Cost

hooks-2171 is open again, and so is [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md), whose fix relied on that rule.

## Review

An independent tester then attacked what is left of the change, with two and three replicas. It found no early timer that the earlier code lacked, and one more wait, hooks-2571.
