# checks-571: The simulator's auditor dropped every picture that came with the ages of its past

**Status:** fixed

## How it showed

Four of 400 seeds of `--focus kicks` failed with "does not show all of shard" (L1), although the cluster had recovered.

## Cause

Pictures gained a part, `Part::Ages`. The auditor took it for the end of its feed, and asked for another picture. It got a whole one only once the shard had been quiet for long.

## Fix

The auditor skips that part. The check and its time limit have not changed.

## Test

`the_ages_of_a_picture_s_past_do_not_end_its_feed`.

## Cost

None.
