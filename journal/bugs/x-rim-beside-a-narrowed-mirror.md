# x-rim-beside-a-narrowed-mirror: The check of rims fails in one seed, just after a mirror has been narrowed

**Status:** open
**Class:** wrong answer

## How it showed

`zonedb-sim --focus moves --seed 629` panics with "the rim of a nearest K differs from a new search". It was the only such seed in about a thousand. With that check taken out the seed passes, so no frame was wrong in it. Release builds lack the check.

## Cause

Not traced. The rim lists a row of zone 0, whose mirror has just been replaced by one of a single other table, while the stream's centre is in transit from that zone. Either the check reads a mirror on which the stream does not rely, or a stream can begin a frame with a mirror that no longer covers its query.

## A fix to try

Find out why the gateway narrowed that mirror, and whether the frame goes on with it.

## Test

Only that seed, which is not in the suite.
