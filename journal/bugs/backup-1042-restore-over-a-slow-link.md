# backup-1042: `zonedb restore` could not finish over a slow link

**Status:** fixed

## How it showed

An independent tester of the operator's tools found it on real processes. A world of 16 MB was restored over 4 Mbit/s to each of three healthy nodes. After 31 s the command said that no node answered, and it failed in the same way when it was run again.

## Cause

A restore sends eight pieces of 256 KiB to each node at once. It sent a piece again if that had no answer within 3 s, and no longer took the first answer. So the copies kept the link full, and every answer was late.
[backup-14](backup-14-slow-link.md) was the same fault in the agent and in `zonedb load`.

## Fix

When an answer is late, the restore only asks the node how much it has, with an empty piece. The link then drains, and the transfer goes on from there.

A restore still needs about 0.6 Mbit/s to each node, because it gives up on one that has not answered for 30 s.

## Test

`a_piece_is_sent_again_if_it_is_lost_and_not_if_it_is_slow`, in `crates/operator/src/staging.rs`.

## Cost

A piece that really was lost takes one more round trip.

## Review

An independent tester restored a world on real processes over 4, 2, 1 and 0.72 Mbit/s, and each restore finished. It noticed that the test no longer lost an empty piece. The test now loses empty pieces and full ones.
