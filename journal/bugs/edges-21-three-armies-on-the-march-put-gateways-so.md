# edges-21: Three armies on the march put gateways so far behind that they do not catch up, which release 0.1 survived

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`workloads/three_armies.toml` has 42,000 players with nearest-K views, and no fault. On a 32-core machine that ran nothing else, it exited with 3 in both runs: 6,623 and 8,276 bots found L1 broken, and streams never passed their own writes (S5).
In the first run all ten gateways were over 90% busy, two made a client's next frame only after 1.9 s and 8.2 s on average, and 600,000 calls were refused. At `1f32755`, on another host, the same file broke no promise and had a p99 of 182 ms.
The cause has not been traced. It looks like edges-7 and edges-9 at full size.
Show it with `target/release/zonedb-bench workloads/three_armies.toml`, which needs the whole machine and 45 GB. Exit 1 is a miss of latency, and exit 3 is this bug.

## Fix

The fixes of edges-7, edges-8 and edges-9 were expected to end it, and have not. The workload ran three times each on `501c02f` and on `d283cc9`, which has them, alternately on a 32-core machine that ran nothing else.
All six runs exited with 3, for L1 and S5. The newer commit made 74,000 to 77,000 commits a second, against 66,000 to 70,000, and met 4 to 6 of the 20 expectations, against 3 or 4.
In its three runs, several of the same clients ended far behind, at about the same positions.

## Test

The workload `workloads/three_armies.toml` shows it. That needs a whole machine with 32 cores and 45 GB, so `./test` does not run it.
