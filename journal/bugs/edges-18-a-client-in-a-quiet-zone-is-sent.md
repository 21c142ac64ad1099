# edges-18: A client in a quiet zone is sent away at the fourth outage of a gateway, although the other gateway is well each time

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

Two gateways are cut off from the nodes in turn, and each has recovered before the next outage. At the fourth, the edge had a usable gateway and closed the client, in every one of over ten runs. The outages could be days apart.
It breaks L4. `docs/guarantees.md` excuses a client that has "gone back twice without its stream advancing", but this stream was up to date all the time.
`Session::on_gateway` (`edge/src/session/mod.rs`) forgets who has turned a client away only when a frame has a section or a new frontier, which never comes where nothing changes.
Forget the declines once a gateway has served the client for a while without a stall.

## Fix

No fix has been tried yet.

## Test

[`edges/quiet_client_is_sent_away.py`](../../known-bugs/edges/quiet_client_is_sent_away.py), which is expected to fail.
