# queries-262: A reset leaves some results empty if the snapshots are too large together

**Status:** fixed

## How it showed

A client had two queries whose snapshots were each within the limit for one snapshot, and over it together. The frame with the reset brought one, so the other result was empty until the next frame. This breaks R1 and S6.

## Cause

A reset drops every result, and a frame holds no more bytes of snapshots than that limit: 16 MiB for a guest, and 64 MiB for others.

## Fix

The frame of a reset postpones no snapshot, and has room for four of the largest size. That still bounds a gateway's memory. A subscription that does not fit even so fails with `Limit` before the frame, so no result is ever empty in silence.

## Test

`a_reset_leaves_no_result_empty_however_large_they_are_together` in `crates/gateway/tests/gateway/frame_ends.rs`.

## Cost

The frame of a reset may take 64 MiB for a guest and 256 MiB for others. Beyond that, a client must make some subscriptions again.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
