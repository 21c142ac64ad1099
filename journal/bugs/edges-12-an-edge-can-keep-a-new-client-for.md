# edges-12: An edge can keep a new client for ever, with no `Welcome` and no `Goodbye`

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

In a game with hooks, both gateways have been restarted while a node is down, and one is paused for a second. Of 12 JSON scripts that said hello meanwhile and made a call with a wrong name, 3 and 8 in two runs had been sent nothing at all 30 s later. The edge had two usable gateways and served other players.
It breaks C1, since the call gets no answer, and L1.
`Edge::pick_gateway` (`edge/src/edge/moves.rs`) takes no gateway that `may_delay` for a session with a reply waiting. When the first gateway fails, `attach_anywhere` leaves the session among the detached, where nothing times it out.
Close such a session with its refusals, as `hand_over` does in the same case, or let it take any gateway.

## Fix

No fix has been tried yet.

## Test

[`edges/hello_is_never_answered.py`](../../known-bugs/edges/hello_is_never_answered.py), which is expected to fail.
