# A broken view costs one connection

## The problem

A failed invariant aborts its process. In [frames-1](bugs/frames-1-nearest-k-keeps-a-stale-rim.md), one client's stale cache so cost every client of a gateway its connection.
A stream's own state can be thrown away: its client resumes from a token that has none of it. A mirror's, a shard's or a replica's cannot, so those still abort.

## Options

| Option | Verdict |
|---|---|
| Catch the panic | No. Streams share a workbench, which a panic leaves in any state, and release builds abort |
| Return `Stop::Broken` from each check | Several checks are in closures and iterators of the hottest loops, which return no `Result`. All their callers would change |
| Note the fault in the counter of work, and go on with a harmless value | Chosen. Every reader of a cut already has that counter |

`Stream::advance` and `Group::advance` look at the note before any frame leaves. A group hands it to the member's stream. The gateway then ends that one connection as `Unavailable`, so an edge resumes the client elsewhere and a direct client reconnects.
It logs the fault, and counts it in `zonedb_gateway_broken_streams_total`. Under debug assertions it panics instead, so tests and the simulator still fail.

`a_broken_stream_costs_only_its_connection`, in the gateway's `parked` tests, plants such a fault in a group and in a single stream.

## What it does not cover

The checks that remain in `views/src/stream` follow from the lines just before them, or concern a mirror. A harmless value could still lead to a panic further on, before the note is looked at.
A fault that follows from a token alone would end each of that client's connections in turn.
