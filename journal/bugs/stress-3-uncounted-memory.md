# stress-3: JSON clients that stop near a frame's end escape the edge's memory limit

**Status:** fixed

## How it showed

An independent tester of load (a model) had 150 guests read 11 MB of a snapshot of 12 MB. The edge grew to 1,870 MiB, and dropped nobody.

## Cause

A long JSON frame counted only the ops that were left, but kept their whole buffer, or the packet that they had come in. Nothing limited the sum of clients' subscriptions or handles either.

## Fix

Such a frame copies its ops, and counts them all until it is dropped. An edge's one limit now also counts each client's subscriptions, token, credential, unanswered calls and records under way. A gateway limits the sum of its clients' subscriptions, handles and early messages.

A gateway's thread that also takes clients has both limits, and not one for both. The sums are taken every 100 ms at an edge and every second at a gateway, so a burst passes them for that long.

## Test

`a_frame_counts_all_its_rows_to_its_end_and_keeps_no_more_of_their_packet` in `crates/protocol/src/json/long_frame.rs`, and `crates/gateway/tests/gateway/memory.rs`.

## Cost

A long JSON frame is copied once. Each sum visits every client's session or queries, which was not measured.
