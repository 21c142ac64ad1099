# hooks-2452: With right clocks, dead machines stopped every live zone after a suspension

**Status:** fixed

## How it showed

An independent tester found it on real processes, while attacking the second attempt at [hooks-2120](hooks-2120-two-wrong-clocks-confirm-each-other.md), which caused it. No release had it.
With one replica, all live machines were suspended for 12 s and counted that rightly. With two of four machines dead, none of the 6 live zones served until a dead machine returned, which breaks L3. A step of all clocks by 15 s did the same.
With five of twelve dead, none of the 7 live zones served, although a majority was up. With one of four dead and the directory's clocks 40 s behind, only that stale machine's zones served.

## Cause

In that attempt, a node whose clock had leapt asked up to eight machines for the time, and counted those that did not answer.

## Fix

The attempt was undone, so a node asks two machines again. Its zones still wait if those two are down or disagree, which is [hooks-2023](hooks-2023-zones-wait-for-the-time.md).

## Test

`two_machines_of_four_that_wake_with_the_directory_do_not_wait_for_the_other_two`, in `crates/node/tests/node/clocks.rs`, fails with the attempt. On real processes all four of the tester's cases hold again.

## Cost

hooks-2120 is open again.

## Review

An independent tester then attacked what is left of the change, with two and three replicas. It found no early timer that the earlier code lacked, and one more wait, hooks-2571.
