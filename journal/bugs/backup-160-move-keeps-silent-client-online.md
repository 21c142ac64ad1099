# backup-160: A client whose connection was half open stayed online for another minute with each move

**Status:** fixed

## How it showed

In seed 10 of the simulator's `--focus leases`, a player who had left was still online 77 s after its connection had gone silent.

## Cause

Only the gateway timed a client's silence, from the start of its own connection. An edge that moved the client to another gateway started that minute again.

## Fix

The edge also closes a client that has sent nothing for a minute.

## Test

`a_move_does_not_give_a_silent_client_another_minute`

## Cost

An edge looks at each of its clients once a second.

## Review

An independent review read the edge's and the gateway's clocks side by side, and found no client that the edge closes and a gateway would have kept. As at the gateway, a JSON message that the edge answers itself does not count (edges-17).
