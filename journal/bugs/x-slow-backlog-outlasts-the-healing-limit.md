# x-slow-backlog: After a long outage, two simulated worlds take over 28 s to work off their backlog

**Status:** open

## How it showed

A developer (a model) swept new seeds of `zonedb-sim --focus disks`. Seeds 9300411 and 9300734 were not at rest 28 s after the last fault (L1). No check of safety failed, every node was ready, and no shard reported a stall.

## Cause

It has not been found. Both worlds were still committing steadily, over links of 10 ms. In the first, three clients each had about a thousand calls answered after the outage. In the second, about 290 rows and letters were under way, and their number fell by about ten a second.

## Test

Only those seeds showed it. Both pass since a part of the fix of core-3 was undone, which had let backlogs of crossing calls outlive 10 s. That fits both traces, but the change may also just have shifted the seeds.
