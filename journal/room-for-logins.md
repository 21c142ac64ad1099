# Room for logins

## The problem

A thread shut [the queue of logins](queue-of-logins.md) after any one late round of any of its clients. So [a stutter](bugs/brink-6-stutters-shut-the-queue.md) or [one dense crowd](bugs/brink-3-one-crowd-shuts-the-queue.md) kept everybody out.

## The decision

| Question | Chosen | Not chosen |
|---|---|---|
| What lateness is | The mean round, weighted by clients, over about half a second | The finder's mean over a second took the players' p99 in a wave from 200 to 321 ms, in one run |
| What one late round does | It limits the rate to twice the recent logins, so that a wave begins slowly | By reasoning: with no limit, a wave comes at 4,000 a second until the mean has risen |
| When the rate is cut | Only if a login has come since the last cut | Cuts for any lateness took it to a login in ten seconds |
| Whether crowds count | Only while a third of the recent newcomers have joined them | By reasoning: if crowds never counted, a thread with four zones or fewer would never be full, since each of those is a crowd. If only greedy crowds were left out, the same would hold in an action game |

A shut door shows nothing of where newcomers would go. So a thread whose crowds alone are late tries again after 2 s, and then after up to 30 s. That is what the design costs: in the gateway's rig, an overloaded thread with one zone let in 36 newcomers in the first 10 s, and 19 in the next 40. The old rule let in none.

## Measurements

A third of `login_wave.toml` ran on 12 of a machine's 32 cores, by turns with `4e5268c8`. Two other workloads ran on the other cores.

| Build | Logins' p99, s | Players' p99 before the wave, ms | The same during it, ms |
|---|---|---|---|
| Before | 1.2, never, 0.8 | 102, 155, 90 | 305, 356, 204 |
| After | 0.4, 8.3, 7.4 | 49, 109, 106 | 162, 419, 379 |

These runs show neither a gain nor a loss. The calm phase alone varied threefold, so running the workloads side by side was a mistake. The two slow runs after the change may also mean that it lets a wave overshoot. The workload needs a machine to itself.
