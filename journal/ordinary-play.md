# What ordinary play costs

## The problem

The gains of release 0.5 reached little beyond the workloads that were tuned. In one that we had not seen, 12,000 thinly spread players cost gateways 552 µs a player-second, against 75 in `capacity.toml`.
So we wrote five of other kinds. The aim was that none costs gateways over twice what `capacity.toml` does for each frame, at latencies like those of `world.toml`.

| Workload | What it has |
|---|---|
| `outback` | 12,000 players in 1,200 zones, a third of whom stand still |
| `friends` | 6,000 players who follow four others each, and 2,000 in menus who follow ten |
| `dungeons` | 8,000 players in 1,600 rooms, and a town |
| `herds` | 8,000 players among 8,000 npcs that a tick moves four times a second |
| `bazaar` | 16,000 players, most of them idle. Most changes are of hidden gold, and 1,500 log in |

## Before and after

Each figure is one run on 16 cores, cut to 18 or 20 s, with the checker on. None broke a promise. *Before* is a plain release build of `3770dccc` on a quiet machine. *After* is a `tuning` build of `2ba0cdf3` **on a machine that was busy with other work**, so its tails say little.
It also has the changes to [closings](needless-closings.md), to followed rows, to crossings and to [the watcher's turn](the-watchers-turn.md). Release 0.5 has not been measured, although the bench can run it.

| Before, after | View p50 in ms | View p99 | Frames a player-second | Gateways' µs a player-second | Edges' | Nodes' | Gateways' µs a frame |
|---|--:|--:|--:|--:|--:|--:|--:|
| `outback` | 43, 28 | 146, 64 | 6.3, 7.6 | 181, 137 | 145, 138 | 295, 262 | 28.6, 18.0 |
| `friends` | 61, 46 | 107, 162 | 11.5, 15.2 | 451, 292 | 229, 218 | 335, 290 | 39.1, 19.2 |
| `dungeons` | 36, 39 | 75, 263 | 11.3, 12.3 | 122, 131 | 220, 219 | 269, 246 | 10.7, 10.7 |
| `herds` | 43, 56 | 89, 194 | 12.1, 13.3 | 112, 124 | 228, 231 | 435, 381 | 9.3, 9.3 |
| `bazaar` | 23, 17 | 60, 43 | 6.8, 7.6 | 87, 67 | 129, 118 | 138, 119 | 12.8, 8.8 |
| `outback`, directly | 31, 19 | 77, 49 | 7.1, 7.6 | 355, 301 | | 305, 274 | 49.8, 39.4 |
| `friends`, directly | After: 41 | 105 | 15.9 | 636 | | 313 | 39.9 |
| `dungeons`, directly | 21, 23 | 54, 63 | 14.9, 16.2 | 416, 429 | | 275, 246 | 27.9, 26.5 |
| `herds`, directly | 37, 39 | 91, 156 | 16.1, 16.6 | 446, 445 | | 451, 408 | 27.8, 26.8 |
| `bazaar`, directly | 30, 11 | 74, 35 | 6.2, 8.0 | 228, 216 | | 140, 124 | 37.0, 26.8 |
| `capacity --scale 0.6`, before | 487 | 1,292 | 6.3 | 69 | 173 | 97 | 11.0 |

`capacity` was overloaded on those cores, and cost 10.7 µs a frame in another run. So the aim is about 21 through edges, which all five now meet. A gateway with clients of its own does an edge's work too, and `capacity`'s two together cost 28 to 38.
**The worse tails of `friends`, `dungeons` and `herds` are unproven either way.** Their answers' p99 rose as much, and so did the way from the gateway to the bot, which points at starved edges and bots. [Later runs on a quiet machine](runs-after-the-speed-work.md#ordinary-play) show shorter tails than in release 0.5.

## Where a thin world's time went

These runs are of a quarter of `outback`: 3,000 players in 300 zones, with one gateway, one edge and three nodes, on eight cores of a busy machine.
The gateway had room, so its tick was 15 ms. Its players had 200,000 turns a second for 22,000 frames.

| Share of the gateway | What | What was done |
|--:|---|---|
| 48% | Groups. Three in four made no frame, and each cost a cut, a window and a request for closings | Groups rest |
| 26% | System calls, at a beat of 0.5 ms | The beat grows with the connections |
| 6% | Applying single transactions to mirrors that have left the cache | Nothing |
| 3% | The bench's own marks | Nothing |
| 2 to 4% | The upkeep of mirrors. It was about 9% with 600 | Many mirrors are trimmed by turns |
| 2% and 1% | Connections' upkeep every two seconds, and seals | Nothing. We had guessed that these were large |

Nodes made three transactions for each call, of which two were [closings](needless-closings.md). Their profile is flat, in `herds` too.
Logins are no trouble: 3,000 in three seconds, into 864 zones of which most had no mirror, had their first results in 110 ms at p99.

## Groups that rest

A group skips its turn while no change has come near any member, and none is owed a heartbeat, an answer or a visit. Each shard has a version in one dense array, so a member reads only the mirrors that have changed.
This only decides when a member has its turn. So a mistake in it would delay a frame until the next heartbeat, and could not make one wrong.

These are replays by turns, in µs a player-second. Both designs include the cheaper upkeep, which was not measured apart.

| Tape and tick | Before | Each member rests by itself | **Only a whole group rests** | Thousands of groups, before and after |
|---|--:|--:|--:|--:|
| The quarter, 10 ms | 86, 83, 97 | 47, 55, 49 | 49, 53, 66 | 689, 123 |
| The quarter, 45 ms | 46, 39, 40 | 40, 40, 38 | 36, 37, 32 | 153, 69 |
| 3,000 players in 1,200 zones, 30 ms | 89, 86, 75 | 56, 54, 55 | 44, 61, 57 | 433, 92 |
| `bazaar`, 10 ms | 55, 55, 45 | 31, 32, 33 | 32, 33, 32 | 517, 92 |
| `bazaar`, 45 ms | 21, 26, 15 | 19, 21, 17 | 19, 19, 14 | 114, 47 |
| `dungeons`, 20 ms | 48, 53, 43 | 34, 32, 30 | 37, 35, 36 | 332, 64 |
| `herds`, 20 ms | 75, 70, 74 | 88, 57, 70 | 77, 59, 73 | 151, 78 |
| `world`'s density, 72 ms | 30, 28, 27 | | 26, 31, 31 | 11, 11 |
| `world`'s density, 20 ms | 50, 46, 43 | | 52, 45, 51 | 41, 40 |

The two gain about the same. We kept the second, since its members stay at the same positions and its windows stay short. The first is [a patch](ordinary-play-each-rests.patch) for `e04fb034`.
Closings fall too, by half in `bazaar`, since a resting member does not watch the margin that a window has for steps.

**A wrong guess.** We expected the live gateway to get as much cheaper as the replay. It took 186 µs in place of 193, because the tick takes whatever room there is: it fell from 15 ms to 10, and the p50 from 23 ms to 18.
So what a thin world costs for each frame is set by the rules of the tick and the beat, until the tick reaches its floor.

## The beat

The beat was a 32nd of the tick, which is 0.3 ms here. It is now at least 0.4 µs for each connection, so `quiet.toml` keeps its own. These runs of the quarter are of one build with switches, and the first two rows ran by turns.

| | Gateway's µs a player-second | For each frame | Nodes' µs | View p50 | View p99 |
|---|--:|--:|--:|--:|--:|
| A 32nd of the tick | 171, 171, 175 | 23, 23, 23 | 592, 566, 605 | 15, 15, 15 | 28, 26, 30 |
| **0.4 µs a connection** | 157, 144, 148 | 21, 19, 19 | 541, 503, 508 | 15, 14, 14 | 27, 25, 25 |
| Not kept: also a tick of at least 6 µs a connection | 123 | 17 | 508 | 26 | 44 |
| The same, with a beat of 0.7 µs a connection | 118 | 17 | 462 | 27 | 45 |

The longer tick saves a fifth of a gateway that is a third busy, and nearly doubles the time from call to view. In the whole of `outback` it saved nothing.
With 1,500 clients on each of two gateways' own ports, the longer beat saved nothing either (363, 353 against 356, 352), and the p50 rose from 9, 8 ms to 10, 10.

## Tests

- `changes_that_it_cannot_see_cost_it_few_turns` counts 998 turns without the rest.
- `after_a_rest_it_hears_of_a_change_as_soon_as_one_that_is_not_parked` fails if the watch is a millimetre too small, or lacks the followed rows.
- No test fails without the rule that a late zone ends a rest. We did not run the test of the beat without its rule.
- Two tests of crowds, `a_crowd_that_is_too_dense_slows_itself_and_not_its_bystanders` and `a_crowd_is_not_refused_calls_that_its_gateway_could_carry`, failed until a skipped turn's look was counted as work. They have almost no margin. Without any rest they miss their bounds at a slowness of 29 or 31 in place of 30, and of 81 in place of 80.

## What is left

- **Edges that are half busy lengthen a thin world's tick to no purpose.** At 55%, some gateways of `outback` took 40 ms while they were a third busy. That saves few frames, since a player has only about seven a second, and those gateways make the p99.
- **Nodes cost a thin world's player nearly three times what they cost one of `capacity.toml`,** since each transaction is a Raft entry of its own.
