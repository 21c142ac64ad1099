# hooks-932: A node whose wrong clock has been corrected has no vote for a day

**Status:** fixed

## How it showed

An independent tester found it on real processes. One of three nodes started with a clock that was a minute slow, and the clock was corrected. A second node's clock then jumped an hour ahead.
That node kept its writers, 2 of 6 timers that were set for 30 minutes fired, and `zonedb status --check` passed.

## Cause

A correction is a jump, and a node doubted every jump for a day. A clock that is in doubt contradicts no other, so the second node had only one vote of two against its jump.

## Fix

A node believes a jump at once if it leads from a time that most nodes contradict to the time that they keep. They must be a majority of all the nodes that it has heard and itself, without its own vote, and none of their clocks may be in doubt.
A jump that all nodes make together is therefore still doubted for a day. That left [hooks-990](hooks-990-jump-after-most-clocks-were-corrected.md).

## Test

`a_clock_that_has_been_corrected_helps_to_outvote_the_next_wrong_one` in `crates/node/tests/node/clocks.rs` fails without the fix.
`a_jump_is_believed_at_once_only_if_it_joins_most_other_clocks` in `crates/model/src/jumps.rs` covers the rule's limits.

## Cost

If most nodes have started with the same wrong time, a further node whose clock jumps to it believes it at once, and forgets sessions by it. Such a cluster already suffers from [hooks-9](hooks-9-after-a-machines-clock-was-far-ahead-for.md).
