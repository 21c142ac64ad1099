# checks-831: A stream that waits for a stopped zone can keep its gateway's thread busy

**Status:** fixed

## How it showed

An independent reviewer of the checks ran the simulator's new `--focus long-outage`. Seed 107 had not ended after several minutes of processor time, where a seed usually takes under four seconds.
One client got a turn every microsecond while a zone was cut off, and no frame came of any. Nothing wrong was sent.

## Cause

The client's live queries and a new subscription both lack a mirror of the stopped zone, and the survey of its live queries takes longer than one slice.
A turn first tries a frame with snapshots, which finds the lack. It then tries one without, whose survey runs out of time and asks for an urgent turn. That turn finishes the survey, finds the same lack, and begins another (`advance` in `crates/gateway/src/connection/frames.rs`).
The simulator's slice was 2 µs. With a real slice it takes a client that follows many rows.

## Fix

Each of the two tries is made once, however many turns it takes. A turn that goes on with the second try does not make the first again, and takes over what the first lacked.
So a stream whose tries have both found a lack asks for no further turn. It is looked at again at the next sweep, like any other stream that waits.

An earlier attempt skipped the second try in a turn whose first had only finished a survey without snapshots. Seed 107 then got from 19 s to 28 s of simulated time and slowed down again.
The likely reason is that a survey which is still looking for its cap becomes one with snapshots if the first try goes on with it. That can no longer happen to the second try's survey.

## Test

`a_stream_and_a_snapshot_that_both_wait_for_a_silent_zone_cost_little` in `crates/gateway/tests/gateway/waiting.rs`. Without the fix, the wait costs 60 times as much work with the new subscription as without it.
Seed 107 with `--focus long-outage` now passes.

## Cost

None. A stream that waits still repeats its surveys once in each sweep.

## Review

An independent tester had a client follow 3,800 rows and wait for a paused zone, on real processes. Its gateway used 2% of a core, against 89% before the fix.
