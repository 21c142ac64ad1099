# hooks-12: A client that is welcomed while a gateway's clock is briefly behind has its calls answered `unknown` for as long as it stays connected

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

The clock was an hour behind for half a second, in a zone that had run for 25 minutes. In the next 30 s, with every clock right, 15 of that client's 15 calls ended `unknown`, and another new player's committed.
The guide to operations warns only of a clock that *stays* behind. A client dates every call by the `time` of its `Welcome`, as the TypeScript client does, and nothing corrects that or ends the connection.
`Connection::admit` (`crates/gateway/src/connection/calls.rs`) allows for a clock that has been put forward only in accepting births. An edge asks for a reconnect when two gateways differ by 20 s, but not when one gateway's clock jumps.
End connections whose `connected` time is over 20 s from the gateway's clock, or send the time in heartbeats.

## Fix

No fix has been tried yet.

## Test

[`hooks/welcome_in_a_glitch_spoils_calls.py`](../../known-bugs/hooks/welcome_in_a_glitch_spoils_calls.py), which is expected to fail.
