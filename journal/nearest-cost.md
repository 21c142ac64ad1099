# What a nearest K costs a gateway

## The problem

The whole world [failed first in its towns](whole-world-limits.md), where each player holds the nearest 100 rows. A gateway's time in turns was 2.5 to 5 times its counted work there.

[Replays](replay.md) with `--tick` showed why. At the usual tick a town cost little more than the country. At 600 ms its counted work fell to a third, since most of that is the price of frames, **but its real cost did not fall.**
A search for a rim in the middle of a long frame read the zones' past, and so built keyframes for every few hundred milliseconds of history. A late town therefore looked cheap and stayed dear.

## The tapes

All have 1,500 to 3,500 players on one thread. The last three were recorded after the main changes, and the work on searches and windows was not tuned on them.

| Tape | Crowd | K, radius |
|---|---|---|
| Town | The towns of `whole_world.toml` at their density, around a corner of four zones | 100, 144 m |
| Spread | One of four gateways of four such zones. It mirrors all four, and has every fourth player | 100, 144 m |
| Festival | The festival at its first density, with its stage | 100, 144 m |
| Army | One army of `three_armies.toml` on the march, with villagers, marshals and the valley | 30, 90 m |
| Runners | A town at twice the density, at 5 m/s | 20, 60 m |
| Market | A town at four times the density, at 0.7 m/s | 300, 100 m |
| Packed | The festival at six times its first density | 100, 144 m |

## The limit

A town's player gets 70 changes a second, and about 25 rows enter or leave without one. Two thirds of its hundred rows are chat. Each op needs the client's table of names, which has left the cache, so we count 20 ns for it.
With one search a second at 1.5 µs, that makes **about 3.5 µs a player-second for the result itself.** Its 13.7 frames, two calls and mirrors add about 12 µs, at 0.5, 2 and 0.5 µs each. These prices are estimates.

## The decision

- **A search counts.** It tests the buckets' points at the group's cut, counts the core with a population count, and lists only the rim. It then takes the window's later changes back, so it needs no past (`group/census.rs`, `mirror/census.rs`). Filters and rooms keep the general search.
- **A change is judged by its points.** If the frame's first edge says of it what the present edge does, its op is the same for every member, and is encoded once (`group/seen.rs`). Only the others go through `Section`.
- **A writer does not parse what the group has just packed.** Each item says what it holds.
- **A client that has come to read other shards moves in the sweep at the next round.** Until the next survey it used to cut its group in three.

## Each step by itself

These are callgrind's thousands of instructions for a player-second. Steps to other parts of the gateway landed in between, so the columns of the parts are the exact ones, and the totals include those other steps.

| After | Spread: nearest K | Windows | All | Spread at 600 ms: nearest K | Windows | All | Festival: nearest K | All | Army: nearest K | Windows | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Nothing | 131 | 29 | 282 | 144 | 32 | 266 | 52 | 124 | 137 | 98 | 453 |
| Counting searches, points and shared ops | 63 | 29 | 212 | 64 | 32 | 185 | 25 | 92 | 86 | 99 | 401 |
| Whole groups, and smaller windows | 64 | 20 | 205 | 64 | 23 | 175 | 26 | 94 | 83 | 34 | 328 |
| One strip for a nearest K's scan | | | | | | | 26 | 92 | 83 | 33 | 286 |
| A fixed area's ops are shared | 63 | 20 | 201 | 63 | 23 | 173 | 26 | 81 | 81 | 33 | 284 |

The three parts of the first step were built together, and have no figures of their own. The army had 320 just before the third step.

| Tape | Nearest K, before and after | All | Misses of a simulated 1 MiB cache, for a player-second |
|---|--:|--:|--:|
| Town | 127 to 61 | 244 to 163 | 746 to 676 |
| Spread | 131 to 63 | 282 to 201 | 1,073 to 993 |
| Spread at 600 ms | 144 to 63 | 266 to 173 | 1,358 to 878 |
| Runners | 75 to 49 | 192 to 143 | 592 to 573 |
| Market | 269 to 110 | 403 to 225 | 993 to 939 |
| Packed | 79 to 38 | 179 to 101 | 444 to 384 |

The times are µs a player-second, in three runs by turns, on an EPYC whose cache some hundred other processes shared. They include the faults of fresh pages, and vary by up to a half. The later build also has the other steps to the gateway.

| Tape | Before, at about 13.5 frames a second | After | Before, at 1.7 | After | Counted after, at 13.5 and 1.7 |
|---|---|---|---|---|---|
| Town | 84, 78, 49 | 39, 60, 42 | 40, 41, 41 | 40, 47, 30 | 106, 32 |
| Spread | 63, 68, 64 | 59, 55, 57 | 74, 71, 64 | 53, 48, 72 | 108, 35 |
| Festival | 24, 26, 38 | 32, 18, 29 | 14, 14, 22 | 11, 12, 16 | 86, 17 |
| Army | 99, 89, 91 | 75, 75, 73 | 87, 131, 132 | 78, 77, 73 | 114, 52 |
| Market | 64, 65, 107 | 71, 46, 45 | 55, 64, 88 | 37, 36, 59 | 116, 43 |

## What stands in the way

**A town is at about 2.7 times the limit, and not within twice.** Instructions fell by a third, but misses by only a tenth, and at 25 ns each those would be about half of the time.

- The spread town has about 1,000 misses a player-second. Applying the feeds makes 210, members' records and names 200, rims 110, windows 90 and searches 85. No part is large.
- The nearest K still takes 61,000 instructions, or some 7 µs. Some 60 changes a second pass through the rim at 300 each, and a search takes 12,000. Most steps need a new rim, since a rim is 4 m wide and a step is 1 m.
- The cost no longer rises with the round up to about a second, but it hardly falls, since it is nearly all by the change. At 2 s the spread town takes 212,000 instructions again. At 4 s it took 445,000, before the last two steps.
  There each search takes back more of the window, interrupted groups build their windows again, and more members need the general engine for a zone that joins.
- A frame in which a zone joins or leaves takes an army's player about 190,000 instructions, which is a fifth of that tape.
- A frame's price of 6 µs is several times its real cost, so counted work still falls too fast as the round grows. The tests of overload rest on that price.

## Wrong guesses, and what failed

- That each member sifts all its zones' changes. A window has only about 80, and sifting is a twentieth of the cost.
- That the spread town's groups of 15 came from a stale order. Sorting again gave only 17, while it doubled an army's. The rest are the ends of lanes and of sets of shards.
- The first wide key of a rim held a row's id as the wire has it, which is not its order. Two of the oracle's tests failed for that.
- A result with fewer than K rows first listed them all at each search. Long frames then went over their budget, and four tests of overload failed. It now lists only the rows near its radius.
- Raising the price of every copy failed the test of bystanders, so only a nearest K's are dearer.
- Taking the window's changes back in reverse order, and sifting from one step to the next, gained only 3% at 2 s.

A flat list of all K rows for each member, and a copy of the group's rows for each window, were not built. By our count each touches more lines in a frame than a rim does.

## How it is checked

The oracle's `throng.ts` has some 400 rows with a pile on one spot, events and transactions of 90 changes. Both engines run in lockstep there at ticks of up to 250 ms, and the evaluator and the checker judge runs with lagging feeds.
Those tests failed for each of six faults that we put into searches, events, long transactions and shared areas. The earlier lockstep missed two of the four on which it was tried.
