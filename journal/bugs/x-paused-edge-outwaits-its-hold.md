# x-paused-edge-outwaits-its-hold: An edge that had been paused closed the players of a hung gateway thread

**Status:** fixed

## How it showed

Seed 129 of the simulator's focus on clocks broke L4. An edge was paused for 0.9 s just after one thread of a gateway had hung. A second later it closed that thread's client, although the other thread was usable.

## Cause

An edge waits for a thread for 24 checks while its process answers, and a paused edge makes no checks. But in a game with hooks it may serve a player for only 2 s without a confirmation, and that time runs on.

## Fix

A gateway that is silent is also given up once no more than 400 ms of that time is left.
By reading, after a pause of over about 1.7 s that time ends before the gateway can be found silent, so its players still reconnect.

## Test

`an_edge_that_was_paused_leaves_a_hung_thread_before_its_players_must_be_closed` in `crates/edge/src/edge/tests/grey.rs`, and that seed.
