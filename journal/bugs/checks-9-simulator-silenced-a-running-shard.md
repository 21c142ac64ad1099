# checks-9: The simulator held back the feeds of a shared shard that had regained its majority

**Status:** fixed

## How it showed

In a simulated run, a change of members ended the shared shard's outage after 10 ms. Its changes still came up to 5.7 s late, which was reported as L3.

## Cause

The hold on its feeds lasted for as long as the machines were out.

## Fix

The hold ends with the shard's outage.

## Test

`the_shared_shard_s_feeds_are_held_back_only_until_it_has_a_majority_again`.

## Cost

None.

## Review

An independent review found that no check was weakened. The simulator only stops silencing a shard that has a majority.
