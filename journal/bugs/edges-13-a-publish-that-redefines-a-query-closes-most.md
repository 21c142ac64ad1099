# edges-13: A publish that redefines a query closes most of the connections that watch it, if their results are large

**Status:** fixed

## How it showed

400 players read at full speed, each with a result of 3 MB. After the publish, the gateway closed 222 to 325 of them with "this gateway has no memory for so large a message". They came back and were closed again, up to 2,551 times in all. We saw them converge in the end. A wave of logins or of resets should do the same.
It breaks L4. The protocol lets a server close only slow sockets to save memory.

## Cause

No window counted the frames that wait to be sent in chunks, so a gateway made snapshots until it had to shed clients at 512 MiB.

## Fix

While a gateway's thread has more than 32 MiB waiting, snapshots and long drafts wait for each channel that has more than its share of that. Short frames go on. Beyond 192 MiB all frames wait, because a long frame of changes can be made in one go.

## Test

`frames_that_wait_for_chunks_hold_up_long_frames_first_and_then_all` in `crates/edge/src/edge/tests/recovery.rs`, and `a_laden_edge_is_sent_short_frames_and_its_long_ones_wait` in `crates/gateway/tests/gateway/rebalancing.rs`.

## Cost

While a channel is that full, a client that makes a new subscription gets no frame until it has drained to 32 MiB.
