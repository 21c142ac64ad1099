# x-rim-beside-a-narrowed-mirror: The check of rims fails in one seed, just after a mirror has been narrowed

**Status:** fixed
**Class:** false alarm

## How it showed

`zonedb-sim --focus moves --seed 629` panics with "the rim of a nearest K differs from a new search". It was the only such seed in about a thousand. With that check taken out the seed passes, so no frame was wrong in it. Release builds lack the check.

## Cause

A draft whose mirrors lack some of what it reads still walks its queries, to find all that it needs, and is then thrown away. Such a probing walk took the stream's kept rim, and the check held that against the incomplete mirror. No frame could come of it.
With the check left out for probing walks alone, and nothing else changed, the second seed below passed.

## Fix

A probing walk takes no band. The band stays with the stream, and serves the draft that follows.

## Test

`a_draft_whose_mirror_was_narrowed_trusts_no_band` in `testing/sim/tests/seeds.rs` runs seed 225 of the same focus, which failed in the same way without the fix. A later change of the schedule may take that seed elsewhere.
