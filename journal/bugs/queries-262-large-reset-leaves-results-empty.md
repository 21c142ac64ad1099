# queries-262: A reset leaves some results empty if the snapshots are too large together

**Status:** open

## How it showed

A client had two queries whose snapshots were each within the limit for one snapshot, and over it together. The frame with the reset brought one, so the other result was empty until the next frame. This breaks R1 and S6.

## Cause

A reset drops every result, and a frame holds no more bytes of snapshots than that limit: 16 MiB for a guest, and 64 MiB for others.

## Fix

No fix has been tried yet. The limit bounds a gateway's memory, so the frame cannot simply grow. The subscriptions that do not fit could fail with `Limit`, or clients could keep each old result until its snapshot comes, which needs a new client protocol.

## Test

`a_reset_brings_every_snapshot_however_large_they_are_together` in `crates/gateway/tests/gateway/open_bugs.rs`, which is expected to fail.

## Cost

None.
