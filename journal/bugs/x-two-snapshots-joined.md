# x-two-snapshots-joined: A gateway joined the parts of two snapshots of a zone

**Status:** fixed
**Class:** crash

## How it showed

A developer (a model) found that seed 58 of the simulator's `--focus no-detours` stopped a gateway on `b661b39b`, with "a shard's stamps rise". It has not been shown on real processes, where it takes a message that comes twice.

## Cause

A replica ignores a copy of the request for a feed while that feed is open. This one had lost its leader, and had ended the feed after the snapshot. The copy came 185 ms late, and got a second snapshot under the same id, with another past.
The end of the first snapshot and the start of the second were lost, and the gateway took the two halves for one. With other positions it could have had a wrong mirror instead of a crash.

## Fix

A replica remembers for ten seconds which feeds it has opened with a snapshot, and ends any that is opened again.

## Test

`a_late_copy_of_the_request_for_an_ended_feed_gets_no_second_snapshot` in the node's `feeds`.

## Cost

A few dozen bytes for each of those feeds. A replica that restarts between the two copies has forgotten the first. Parts would need an id of their snapshot to rule that out.
