# What a full edge costs, and who waits for whom

## The problem

`capacity.toml --scale 0.75 --gateways 8 --edges 5` should have a view p99 of 130 ms, and had 190 to 290 by host. `action.toml` should fail under 0.1% of its calls, and failed about a tenth. **Both are still missed.**
All figures are from `tuning` builds with the checker on, and no run broke a promise. Times are in milliseconds.

## Where an edge's time goes

One edge had 7,200 players over TLS, in its own network namespace, on a busy host. It made 51,000 writes a second, for 37,500 frames and 14,200 answers.

| For each | Packets | The edge's system calls |
|---|---|---|
| Frame | One, and nearly always the client's ACK. Two in five of all packets had no data | One `send` |
| Call | One. The answer carries its ACK | One `recv`, and a share of an `epoll_wait` |
| Answer | One, and the client's ACK | One `send`. Fewer than one in ten shared a frame's |

`send` took 57% of the core, of which 30 points were loopback's receiving. `recv` took 3%, `epoll_wait` 1.5%, and the link's writes 1%. So reads and wake-ups have nothing to give, and the client decides on ACKs.
The one waste that we found was parsing every credential ten times a second, at over 1% of the core. That is gone, and its gain was not timed.

On the quiet machine of 32 cores an edge made about 55,000 to 70,000 writes a second. Less the answers, its 7,200 clients get a frame every 125 to 175 ms. **So a p99 of 130 is below the limit of five such cores.**

## The gateways were full too

We expected only the edges to be full. But a gateway postponed the clients of each full edge apart, which cut its groups of neighbours into five. And a client that had waited for over a tick waited for two.

Each cell below is five seconds of a run on the quiet machine, which took turns among settings. It is the median of the seconds' p99. Columns are runs, so compare only within one. [The patch](edges-pace-trials.patch) has the settings, and applies to `60d9df6e`.

| Setting | 1 | 2 | 3 | 4, with time stolen | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 252 | 239 | 254 | 295 | 289 | 266 |
| A client that has missed a turn rejoins its edge's line at once | 247 | | 222 | | | |
| The same, with a growing window | | 226 | | | | |
| The same, and the edge keeps a queue of 5 ms in place of 15 | | 240 | | | | |
| The same, and an answer waits if its frame is due within 20 ms | | 214 | | | | |
| The same, and an answer brings its client's frame forward | | 322 | | | | |
| Pause all turns while any edge has a line | 315 | 247 | 266 | | | |
| A fixed tick of 150 or 170, with a fixed window of 4,096 | | | | 514 | 232 | 291 |
| Pause all turns while any window is full, and postpone only at two or three | | | | 414 | 334 | 276 |
| **The same while most windows are full** | | | | 322 | **248** | **219** |
| That, with rejoining | | | | 383 | | 369 |

- Rejoining gains little, since it keeps the groups in pieces. Bringing frames forward makes a group of one for each answer.
- Answers that wait may gain a tenth, but took the ack's p99 to 46, 53 and 62, against a bound of 50.
- A fixed window of 4,096 raised the ack's p99 to 100 to 500 on a full edge. So it must shrink at once.

## What was built

- **The window for frames grows** up to fourfold while an edge's line keeps running empty, and is back at its usual size once a queue stands. The least windows of many gateways do not grow. No record changed, and a gateway of release 0.5 cuts the window to its own limit. One run had new edges with its gateways, and one the reverse.
- **Saturated edges set a gateway's pace.** If nine tenths of its clients have an edge that is 80% busy, a thread pauses all turns while most windows are full. It postpones an edge's clients only at two windows. A round of over 250 ms ends that for a second, so edges that stop hold up the others' clients for no longer.

These are three pairs by turns, without and with both changes.

| | Without | With |
|---|---|---|
| 4,320 players whose edge is 8 ms from its gateway, on a busy host: view p50/p99 | 94/175, 94/167, 91/160 | 79/142, 78/132, 72/115 |
| Its ack p50 | 28, 30, 28 | 35, 35, 32 |
| Its edge's µs a player-second, for 40,000 and 60,000 frames a second | 141, 141, 135 | 189, 183, 191 |
| `capacity.toml` as above, for 20 s on the quiet machine: view p50/p99 | 120/313, 126/290, 93/220 | 124/276, 99/219, 103/236 |
| Its subscriptions' p99 | 240, 179, 244 | 124, 127, 125 |
| Its gateways' µs a player-second | 82, 83, 81 | 78, 78, 79 |
| Percent of its time that was stolen | 0.1, 6.0, 0.0 | 2.4, 0.0, 0.1 |

The first case's gain is the window's. **The pace's gain in the view is within the noise:** the first run had cold memory, and the quietest pair is a loss. It was kept for the trials above, the subscriptions and the gateways' time.

## `action.toml` fills its gateways

Its gateways are never idle, while edges have a tenth to a fifth of their time to spare, and nodes a quarter. A third of the workload, with 63,000 calls and 3.7 million deliveries a second, took 91% of one gateway and failed no call. The whole needs a little more of each, and mirrors of the borders too.
That profile is flat. Its hottest line, a lookup of a handle, has 4.5%. A gateway that has fallen behind also costs more for each change, so it stays behind.

| Trial on the quiet machine | Percent of calls that failed |
|---|---|
| As it is, by host | 4 to 29 |
| Crowds that are no greedier than their bystanders share the thread evenly | 17 and 23 against 15, though the p99 fell from 2,400 to 600 |
| No fast tick while any round is long | 11 and 16 against 15 |
| Four gateways, five edges and five nodes, without and with the changes above | 9.1, 6.4 |
| Four gateways, four edges and six nodes, likewise | 14, 11 |

The bench's own marks took about a tenth of such a gateway. It now marks fewer transactions where bots call often, which corrects the measurement and is no gain.

## Tests

The new tests are in `crates/edge/src/edge/{backlog.rs,tests/slow.rs}`, and `saturated_edges_pause_all_turns_but_not_for_ever` in the gateway's. Those of the edge failed with the changes switched off, and the gateway's was not run so.
