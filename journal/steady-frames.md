# Steady frames, and changes that are read in place

**The problem.** After [the first attempt](frame-cost.md), views and short forms took about 62% of a gateway in `capacity.toml`, which cost 119 µs a player-second against a budget of 42.
The targets for mirrors and frames are 20 µs in the country, 40 in the town and on the march, and about 25 in action's field. **None is met.**

## What it gained

These are single runs of `examples/frame_cost`, by turns, with incremental release builds on one reserved core. They include the short forms.
The machine's other cores were overloaded, which changes that core's speed by a factor of two from one run to the next. The time of mirroring is in brackets, and hints at each run's speed.

| µs a player-second | Before | With the first four changes below |
|---|--:|--:|
| Country | 73 (6.5), 92 (9.4) | 37 (4.6), 64 (8.3) |
| Action's field | 225 (21), 436 (46) | 130 (17), 212 (34) |
| Town, nearest 100 | 61 (1.8), 112 (3.8) | 97 (3.7) |
| March, nearest 30 | 165 (11), 160 (11) | 167 (11) |
| Action's battle, nearest 100 | 357 (11), 578 (21) | 246 (8.5), 493 (19) |
| Country, 4 s behind | 32 | 23 |
| March, 4 s behind | 168 | 261 |

One more pair ran at the same time on that core, each evicting the other's cache. It gave 62 and 57 in the country, 264 and 144 in the field, 66 and 61 in the town, 107 and 104 on the march, 322 and 266 in the battle, and 222 and 265 on the march 4 s behind.

So the field costs about 45% less, the country 10 to 50% less, and the battle 15 to 30% less. The town and the march have gained nothing.
**A marcher that catches up costs more,** by a fifth or over. The likely cause is that its small view now tests every change of its zones.

A real gateway ran a fifth of `capacity.toml`, 9,600 players, once with each build on the same busy machine. Both runs saturated it and broke no promise. The later build also has a cheaper path for calls and another rule for refusing them, so the gain is not the engine's alone.
No run has been made on a quiet machine.

| Commit | Frames a second | Changes delivered a second | Calls refused | View p99, ms |
|---|--:|--:|--:|--:|
| `32adee39` | 16,800 | 646,000 | 32% | 866 |
| `f657c633` | 64,100 | 969,000 | 0.2% | 512 |

## What was built

| Change | Why | Its own effect |
|---|---|---|
| A history's block has its marks, their points and their ops. Streams sift those in place, and windows are gone | Only streams with equal frontiers shared a window. Filling them took 8% of a gateway in `capacity.toml`, and 19% in a storm | In the field's profile, 3,900 samples of filling became 2,100 of sifting and seeking |
| Prefetches come 16 lines at a time, between a frame's stages. Handles have a table that can be fetched, and equal projections are shared | See below | Choosing short forms fell from 3,900 samples to 1,000 in the field |
| A long step keeps a ring for each of its ends | One ring around the whole path made a late frame judge every change near that path | Not measured apart. The scene `late` still takes 90 µs for a frame of 2 s |
| A steady frame's plain selections get no walk. A prepared update holds its name and position ready to compare | Callgrind counted 50,000 instructions for a frame of the field, of which about 11,000 were the walks' bookkeeping | Within the noise of one run |
| An update of columns that no filter tests takes one look at its row | Onlookers are 1.7% of the players in `capacity.toml`, and judging their changes seemed to take 8% of a gateway | Not measured |

**The processor drops prefetches.** A small program prefetched some lines, worked for 1 µs, and then read them one after another. On this AMD EPYC, 16 lines then took 290 cycles, 32 took 1,200 and 64 took 3,100.
After plain loads they took 300, 520 and 970. A turn announced about 40 lines at once, so it lost half of them. Prefetching the handles in the same burst gained next to nothing.

**One frame-maker.** A steady frame still has its draft, its cut and its seal made by the same code, and the same `Section` and scan judge its changes. Only the walk is skipped, query by query.
Whenever the one pass meets something that it does not cover, the query gets its walk.

## What is left

- A nearest K always gets a walk. In the battle its band takes about 9,000 instructions a frame.
- A filtered nearest K with fewer than K matches searches its whole circle at each step, as the marshals of `three_armies.toml` do.
- A small view tests every change of its zones. On the march, a block's stripes could rule out most groups of eight.
- A stream's hot state is still some 40 lines with its handles, and each stream picks its own cut.
- A section is still copied three times before it reaches a link's buffer, and short forms are still a second pass.
- The scan after a step takes a tenth of the time, mostly in waits for the buckets of rows that never move.
- The views and the gateway grew by 485 lines, where they should shrink.
