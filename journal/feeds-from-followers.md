# Feeds from the writer, or from followers

**The problem.** Any replica can serve a feed. The writer hears of a commit first, but its core is what bounds a zone.
We had chosen the writer by reasoning. `5861010` has gateways read from the two followers instead, half from each.

That change was laid over `ca2a781`, and run on a quiet 32-core virtual machine with 9 gateways. Times are in milliseconds.

| Workload | Feeds from | View p50 | p99 | Ack p50 | Nodes, % of a core |
|---|---|---|---|---|---|
| `world.toml`, 20 s | **writers**, three runs | 40.4, 36.7, 40.5 | 86.0, 77.1, 85.5 | 10.6, 9.6, 10.3 | 74 to 77 |
| | followers, two runs | 42.8, 39.1 | 89.2, 84.4 | 10.6, 9.9 | 75 to 77 |
| `watched_by_30000.toml`, 12 s | **the writer**, once | 27.8 | 52.0 | 4.3 | 36, 14, 11 |
| | followers, once, on a busier host | 30.1 | 56.6 | 6.1 | 36, 20, 19 |

The two cannot be told apart in `world.toml`, where every node is both. We had expected followers to relieve a lone busy writer, and they did not.
It writes to every gateway each round anyway, to answer calls, and a batch rides in the same packet. Followers need packets of their own, and a note of
each commit: at `--scale 0.33` a node made 7,200 writes a second instead of 5,100. And a follower with a feed cannot [apply late](node-batching.md).
So feeds stay at the writer, and followers serve only when it cannot.

## A writer does not feel its watchers

The two workloads make the same 5,000 calls a second in one zone. One run each, of 12 s, at `ca2a781`:

| `zonedb-bench workloads/...` | The writer's core | From taking a call to its commit, mean |
|---|---|---|
| `watched_by_300.toml` | 40% | 1.66 ms |
| `watched_by_30000.toml` | 36% | 1.72 ms |

A writer has a feed for each gateway, however many clients are behind it. It is probably cheaper with more because busy gateways send calls in fewer packets.
