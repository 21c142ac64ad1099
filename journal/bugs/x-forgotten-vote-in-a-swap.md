# x-forgotten-vote: A vote that two lost disks had forgotten let an old writer commit

**Status:** fixed

## How it showed

A developer (a model) ran place 38 of the membership model ([x-model-bounds](x-model-bounds.md)), which lost an entry in 27 steps, after 222 million states. It takes two bad disks and an election during a swap:

1. The newcomer stands, and the leaver votes for it.
2. The leaver's disk goes back unnoticed. It inquires, and the writer and the other voter answer with the old term.
3. The other voter votes, and the newcomer wins. The newcomer then loses its disk, and answers the leaver with no term.
4. The leaver goes on in the old term. The old writer has called the swap off, and commits with the leaver what the new term lacks.

On the cores, the old writer acknowledged 1,116 such calls. When the other voter was then the first to stand, the shard stopped. We did not try it on real processes.

## Cause

A candidate's answer is what reminds a voter of a forgotten vote. A doubted candidate's cannot, and the other voter had answered before it voted.
With three voters, the two bad disks are a majority, so the leaver waits. In a swap they are a majority of neither the old voters nor the new.

## Fix

A starting replica that has heard a doubted voter hears every voter once more, as a doubted replica already did. All who helped that voter to win had voted before it lost its disk, so the second round has their term.

## Test

`a_voter_that_has_forgotten_its_vote_in_a_swap_does_not_help_the_old_writer`, in `crates/node/tests/node/promotions.rs`, and the trace in `crates/consensus/tests/membership/traces.rs` both failed without the fix.

With it, 1,000 seeds of `--churn` passed, and 999 of `--focus disks`. **Seed 777 of `--focus disks` failed,** because two shards never became ready. It passed without the fix, with other timing.
By its trace, all nodes restart beside an adopted folder that is doubted in those shards, which is the manual's wait. The simulator's operator may not end it, since another disk has gone back unnoticed and has yet to catch up.
The replicas that wait never began a second round. But 3,500 seeds without the fix showed no such failure, so only that trace clears it. We changed neither the simulator nor the seed.

## Cost

A replica that starts beside a doubted voter takes one more round trip.
