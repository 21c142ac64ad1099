# x-status-at-full-size: `zonedb status` is silent about stalled players, and reports trouble in calm play

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of hard faults (a model) ran 400,000 players on separate machines. The status had no line for 315,000 stalled streams, and its check passed in 2 of 21 polls of calm play. The founding logged 491 errors "is NOT COMMITTING" and 4,761 warnings of cut links.
A founding of 2,000 zones on 120 nodes of one machine showed the same: 1,958 errors and 609 warnings.

## Causes and fixes

| Symptom | Cause | Fix |
|---|---|---|
| No word of stalled streams | Gateways did not report them | Each thread sends its count with its report, at cluster version 4. The status has a line, and the check fails once over 32 streams and a twentieth of all are stalled |
| "Shard N has no writer", "is written by" and "is short of a replica" | Some writer is nearly always being handed over, and the nodes report at different moments | A group whose replicas all run and are up to date is looked at again, for up to 2 s (`operator/handovers.rs`) |
| "Is NOT COMMITTING" | A world without a game has no work, but its wait for the logical clock counted as a stall | That wait counts only once there is a game. The status names it in any case |
| "A link is cut" | A link that is being dialled, or is busy, gets a detour for a moment | It is logged and reported once the detour has lasted a second. The detour itself is as quick as before |

The check still fails while a replica is being moved, which two of nine calm polls met. No machine should be taken away then.

## Tests

`many_stalled_streams_are_trouble` and `a_writer_that_is_being_moved_is_no_trouble_once_its_shard_has_settled` in the operator's `status.rs`, `stalled_streams_are_counted_until_a_report_comes_without_any` in the directory's `restarts`,
`a_founding_whose_last_nodes_are_late_stalls_no_shard` in the node's `stalls`, and `a_link_counts_as_cut_only_once_its_detour_has_lasted` in its `grey`. The last two failed with their fixes taken out. The first three need the new code to compile.

## Cost

The status takes 2 s longer if a group has no writer although all its replicas run. A cut link is reported a second later.
