# Whole runs with the new engine, scheduler and encoding

The parts were each measured on a machine that was full of other work. These runs put them together on a quiet 32-core machine, three times each and by turns, with the checker on.
[The performance guide](../docs/performance.md) has those of `world.toml`. Here `capacity.toml` was cut to 25 s, so its bounds on commits do not apply.

| `capacity.toml` | Commit | Commits a second, in thousands | View p99, ms | Ack p99, ms | Country, kbit/s | Runs that broke a promise |
|---|---|---|---|---|---|--:|
| As it is: 2 gateways, 93,000 calls a second | `14a22e4b`, the old controllers | 26, 29, 28 | 1,495, 1,706, 1,617 | about 1,400 | 7 | 1 |
| | `64c28956`, the first scheduler | 36, 28, 34 | 9,355, and twice unfinished | 7,500 to 11,600 | 6 | 3 |
| `--edges 5 --scale 0.7`: 4 gateways, 65,000 calls | `14a22e4b` | 65, 64, 65 | 363, 650, 479 | 53, 55, 45 | 10.5 | 0 |
| | `e8dae8fd` | 65, 65, 65 | 436, 643, 497 | 426, 637, 495 | 9.7 | 0 |

The output did not keep which promises broke. These commits have [a wrong frame](frame-cost.md#what-went-wrong) that has been fixed since, and unfinished views break L1.
The runs led to later changes of [the scheduler](gateway-scheduler.md), and the engine has become cheaper too. **They have not been repeated on that code.**
The bytes are at 6 to 8 frames a second or fewer, so they do not show that the bound of 14 holds at a full rate.

`three_armies.toml` ran on a busy host, where each run waited for 125 to 251 s. A first pair was cut off at 115 s and gave no figures. Every other run broke L1 and S5, and met 3 of 20 bounds.

| `three_armies.toml` | Bots of 42,000 that found L1 broken | Calls that failed | The valley's view p99, ms |
|---|---|---|---|
| `23e19fe7` | 14,117 and 13,181 | 14% and 21% | 4,014 and 4,796 |
| `b72ef9a5` | 690 and 7,242 | 44% and 46% | 1,977 and 1,647 |

So the scheduler refuses more and strands fewer, but views still fall 20 s behind. Overload does not yet end by itself.

## What they show

- We expected an engine that is three times cheaper in one process to end the saturation of `world.toml`. It only won back what the exact frames had cost.
  A gateway with its own sockets takes about 26 µs for each frame, all work included. In a profile on the busy machine, 48% of that was the kernel's.
- Behind edges, 85% of a gateway's time is its own code, and no function has over 6%. The largest are copying, `Window::fill`, `read_strip`, `Walk::run` and the choice of short forms.
  Four gateways were full at 119 µs a player-second, where the budget is 42.
- Answers that wait for a frame have doubled the p99 of acknowledgements in `world.toml`, to about its bound.

## What to try next

1. Profile a real gateway on an idle machine. Eight builds at once made every latency meaningless, and probably inflated the cost of cache misses.
2. Give a stream compact hot state, write a frame once, and take upkeep out of the turn. None of these is built.
3. Let frames of more than one window share their windows, since a late gateway does not yet get cheaper for each second of play.
4. Measure the build of `packaging/optimize`.

## After steady frames, and with an optimized build

Each pair ran by turns on a quiet 32-core machine, with the checker on. No run broke a promise.
`142f0ca9` has [steady frames](steady-frames.md), [the shorter call path](call-path-again.md) and [the new admission](late-gateways.md). These runs do not separate their gains.

| `world.toml --gateways 9` | View p50 | View p99 | Ack p99 | Frames a second, in thousands | Exit |
|---|---|---|---|---|---|
| `b9551da5` | 100, 79, 74 | 297, 305, 231 | 36, 30, 27 | 177, 228, 244 | 1, 1, 1 |
| `142f0ca9` | 56, 48, 52 | 131, 105, 117 | 32, 24, 29 | 359, 398, 383 | 1, 1, 1 |
| `142f0ca9`, in the second pair | 52, 49, 48 | 120, 104, 101 | 30, 24, 23 | 382, 397, 401 | 1, 1, 1 |
| `55c4e469`, built by `packaging/optimize` | 45, 44, 44 | 89, 84, 84 | 18, 17, 16 | 410, 413, 413 | 0, 0, 0 |
| `b9551da5`, in the third pair | 72, 86, 67 | 192, 335, 189 | 26, 31, 23 | 254, 208, 269 | 1, 1, 1 |
| `891630f0`, with [shared keyframes](late-streams.md) | 53, 51, 48 | 120, 109, 104 | 31, 26, 23 | 377, 389, 399 | 1, 1, 1 |

The commits between those of the second pair are not about speed, so we take that gain to be the optimized build's. It saves nodes a tenth of their time, and takes the gateways just below saturation, at 92 to 94%. There is little slack for a busy host.

| `capacity.toml --gateways 8 --edges 4 --scale 0.6`, cut to 20 s | View p99 | Ack p99 | µs a player-second in gateways | In edges | In nodes |
|---|---|---|---|---|---|
| `142f0ca9` | 231, 215, 200 | 22, 19, 19 | 129, 129, 125 | 137 | 115, 111, 111 |
| `55c4e469`, optimized | 204, 174, 209 | 14, 14, 15 | 119, 118, 112 | 137 | 100, 99, 102 |

That is 2,400 players a core, on four cores of each kind, and it still misses. The edges are saturated at 9 to 10 frames a second for each player, or 14 µs a frame.
A tick of 72 ms would therefore need about 190 µs of an edge. The p99 of subscriptions was 4 to 7 s against a bound of 1 s, which [has been fixed since](full-edges.md).

The next things to try are five or six edges with three nodes, a tick of 80 ms, and a cheaper nearest K. The target of 4,000 players a core also needs gateways at about a third of their cost.

One result looks like a loss. In a flood with faults, 3,000 bots over TLS committed 5,384 calls a second on `fc1857e4`, against 11,128 on `32adee39`. Fewer were left behind, 442 against 2,874, but both broke L1 and S5.
That is one run each on a busy machine. The rule of one call for each late frame is the first thing to check.
