# edges-14: One JSON player could make its edge write a token of 5 MB into every frame, which delayed everybody on that edge

**Status:** fixed

## How it showed

A player had 63 subscriptions with an argument of 60,000 bytes, on 30 connections. Honest players' answers went from 3 ms to a p99 of 170 to 490 ms.

## Cause

A JSON frame's token holds the arguments of every subscription, and every floor that the `Hello` brought. It was encoded in one go for each frame.

## Fix

A frame counts as long if its changes and its subscriptions' arguments together are. Its token is then written a slice at a time, like its rows, and the connections with long frames take turns. The connection gets no further frame until the last slice has gone. Floors outside the world are dropped at the `Welcome`.

A limit on a JSON connection's arguments was rejected, because the protocol promises that every token fits.

## Test

`a_json_frame_with_a_large_token_is_written_in_slices_and_keeps_no_floor_outside_the_world` in `protocol`.

## Cost

A JSON client with over 8 KiB of arguments gets its frames as WebSocket fragments, after those of other clients. The token's text is unchanged.

## Review

An independent review gave a JSON client six subscriptions with arguments of 1 to 60,000 bytes, through an edge. Its results stayed right through a publish that redefined three of them and removed the others, a gateway's death, and a resume from its token of 102 KB.
