# x-held-snapshot-spins: A snapshot that was held back could keep a stream from all frames

**Status:** fixed
**Class:** hang

## How it showed

A developer (a model) found that seed 7700018 of the simulator's `--focus shared-outage` breaks L3 on `e57793ce`. A query of shared tables got no change for 7 s, while its client's other snapshots waited for a stopped zone. The stream spun meanwhile.
It has not been shown on real processes, whose turns are far longer.

## Cause

A snapshot is held back if it needs a row whose search is stuck. Each turn began by releasing the snapshots whose zones were not late, and a zone that has no mirror never is.
If holding the snapshot back again used up the turn, the next began in the same way.

## Fix

Snapshots are released only while no frame is under way.

## Test

`a_snapshot_that_is_held_back_for_a_search_holds_up_no_frame_however_short_the_turns` in the gateway's `cuts`. The seed passes on that commit with only this change.

## Cost

None.
