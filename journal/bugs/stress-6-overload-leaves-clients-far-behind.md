# stress-6: A small script for edges-21

**Status:** fixed

## How it showed

An independent tester of gateways and edges under stress (a model) overloaded one gateway thread for 12 s, with 80 watchers of 64 filtered views each. All of them still lacked their own committed write 40 s later (L1).

## Cause

A gateway refused only the calls of clients whose own frames were late, and these callers were prompt. It reset a stream only once its past was gone, however much more its backlog cost than a snapshot.

## Fix

A stream that has lost five seconds to its gateway is reset or shed ([ending-overload.md](../ending-overload.md)).

## Test

`clients_catch_up_soon_after_an_overload_of_the_only_gateway` in `crates/gateway/tests/gateway/crowds/overload.rs`, and `zonedb-sim --focus shedding`.
With the tester's script, every watcher had its write 2 s after the load, in two runs of two.

## Cost

S6 now allows that reset, and the client misses the events in between. Each watcher of the script was reset twice.
