# edges-460: A gateway does not enforce the window of an edge that ignores it

**Status:** fixed

## How it showed

A program with the edges' secret sent packets without waiting for acknowledgements. The gateway grew from 32 to 625 MB in 8 s, with no bound.

## Cause

Only the sender kept to the window. The gateway also believed any window that an edge asked it to fill.

## Fix

A gateway ends a channel on which 32 MiB have come that it has not read, which is four windows. If all its channels together hold over 512 MiB, it ends the fullest. It fills no window larger than an edge's whole one.

## Test

`a_gateway_ends_the_channels_of_edges_that_ignore_their_windows` in `crates/edge/src/edge/tests/recovery.rs`.

## Cost

None.

## Review

An independent review worked out that an honest edge has about 8 MiB unread at most, so that only one which ignores its window loses its channel.
