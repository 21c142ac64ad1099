# seeds-1: The simulator's focus on demotions fails seeds whose repair is not yet due

**Status:** fixed

## How it showed

An independent tester (a model) ran `zonedb-sim --focus demotions`. One of 40 seeds failed with "28s after the last fault, the directory is still being moved or repaired", and so did three of 100 at commit `5c238f79`: 9159, 9178 and 9194.

## Cause

The tester traced one seed. A machine had been destroyed, and the directory's writer restarted as the faults ended. The directory counts a node's absence from when it began to listen, and this focus sometimes set `repair_after` to 30 s, while the simulator waits for only 28 s.
So the servers do what they are set to do, and the scenario is at fault.

## Fix

The focus's longest `repair_after` is now 15 s, which still outlasts its absences of at most 11 s. We could have begun the limit once a repair is due, but that would have widened it. 230 new seeds then passed.

## Test

`zonedb-sim --focus demotions --seed 9159` at that commit. Seeds change with the code, so no test pins it.
