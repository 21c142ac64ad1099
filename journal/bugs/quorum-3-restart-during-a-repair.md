# quorum-3: With five replicas, two dead machines and a restart during their repair stop shards for good

**Status:** fixed
**Class:** hang or crash

## How it showed

An independent tester of healing (a model) found it on real processes. In 7 worlds of 11, from 7 to 15 of 64 shards were still stopped after 30 s. The manual's table says that this heals.

## Cause

Only one dead voter is demoted, and a starting replica needed every counted voter while a membership had a nominee or a swap. The two replicas that were left could not end the move.

## Fix

A group of more than three seats counts witnesses during a move as it does at rest. A replica goes on once it and the voters that it has not heard are no majority of either side of any membership that may be in force.
Whatever follows such a membership needs a majority of one of its sides, so a voter that has answered takes part, and its ballot or acknowledgement carries the crash vector. That also makes it needless to hear the nominee.
If the map knows that a move has ended and no witness does, the same count is also made for the map's voters.

Groups of up to three keep the old rule. They could spare only a nominee or one end of a swap, and the writer withdraws those within a second of their death. So the many bounds that have run for three voters still stand.

## The model

It now has up to six replicas, and can begin in the middle of a move. [x-model-bounds](x-model-bounds.md#moves-in-larger-groups-and-releases) lists the new bounds. It finds a lost entry with either of these weaker rules:

- Witnesses are counted only among a swap's old voters.
- Ballots and acknowledgements carry no crash vector.

Our first try looked for the second of those with four voters, and found nothing, so both use five.

## Cost

None is known.

## Test

`five_replicas_do_so_beside_a_nominee` and `five_replicas_do_so_in_a_swap` in `crates/node/tests/node/sequences.rs` run the manual's table during a move, but were not run without the fix. The finder's script holds (one run, of three worlds).
