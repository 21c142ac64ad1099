# edges-18: A client in a quiet zone is sent away at the fourth outage of a gateway, although the other gateway is well each time

**Status:** fixed

## How it showed

Two gateways are cut off from the nodes in turn, and each has recovered before the next outage. At the fourth, the edge had a usable gateway and closed the client, in every one of over ten runs. The outages could be days apart.
It breaks L4. `docs/guarantees.md` excuses a client that has "gone back twice without its stream advancing", but this stream was up to date all the time.

## Cause

An edge forgot who had turned a client away only when a frame had a section or a new frontier, which never comes where nothing changes.

## Fix

It also forgets at any frame that leaves no result owing. A gateway makes a frame after a resume only once it has reached the client's positions.

## Test

`a_client_in_a_quiet_zone_outlasts_any_number_of_outages` in `crates/edge/src/edge/tests/recovery.rs`.

## Cost

None.
