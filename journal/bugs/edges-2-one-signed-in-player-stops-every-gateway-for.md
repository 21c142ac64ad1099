# edges-2: One signed-in player stops every gateway for seconds with 500 made-up tokens of 9 KB

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

Each token has 64 subscriptions that follow 64 keys, as Driftmere's `follow` allows, and an empty seal. One address may open 1,000 connections at once. All 8 honest players on the edge were closed with "this edge can reach no gateway", their slowest answer took 5 to 8 s, and the edge made over 250 failovers. With one key in each subscription nothing happens.
It breaks L2 and L4.
`Connection::resume` (`gateway/src/connection/subscriptions.rs`) subscribes to everything first, and then calls `Stream::remove` for each subscription that the identity's rates refuse. Each removal runs `drop_unused_anchors` over all 4,096 keys and all 64 queries, and a profile has 95% of the gateways' time in such a pass. So a hello that is refused costs tens of milliseconds, a turn takes 120 hellos, and the edge carries them on to the next gateway when this one falls silent.
Check the rates before anything is planned or subscribed, and let a turn take hellos by their counted work and not by a fixed 17 units.

## Fix

No fix has been tried yet.

## Test

[`edges/forged_tokens_stall_gateways.py`](../../known-bugs/edges/forged_tokens_stall_gateways.py), which is expected to fail.
