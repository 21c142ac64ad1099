# Late streams: keyframes, shared verdicts and two rings

**The problem.** In `three_armies.toml` a gateway that fell behind did not recover. A marcher's late second cost more than a live one, and a marshal cost twenty marchers.
A marshal sees the nearest 60 players with little health, within 480 m. Few match, so it tested every change and, at each step, every row of that circle.

## What was built

| Change | What the profile showed before it |
|---|---|
| Streams with the same filter share its verdicts: a bit for each change of a block, row of a bucket and value of a keyframe | Half of a marshal's time went on merging and judging changes that its filter hid |
| A search of the past reads a keyframe: a grid of all the values that a table had during 2,048 changes. Rows in transit have one too | Undoing history took a fifth of a late marcher's time, in binary searches and scattered events |
| A walk reads the changes in two rings: its base's and its present one. It remembers the value that the client has of any other row, and compares when that row returns | It judged every change along its whole path, with up to 16 rings |
| A small view asks a block's stripes which points to test, and fetches the next blocks' ahead | Sifting took 14% of a late marcher's time |

A keyframe is made only once the searches of its epoch have cost as much as making it will. So a lone late client pays little more than before, and a prompt gateway keeps none.
Undoing history therefore stays: it serves those first searches, recent positions, owners, and tables of more than 8,192 rows in a zone.

The first version kept one verdict beside each row. A marshal then still visited every row, and cost 841 µs on the busy cores where it now costs 606. Words of 64 verdicts let a search skip the rows that have failed.

## What it gained

These are single runs of `examples/frame_cost`, without mirroring, on a machine whose other cores were overloaded. Its speed varied by a factor of two from one run to the next.
The time of mirroring is in brackets, and hints at each run's speed. By that measure a live marshal costs a fifth or less, the melee 40% less, and the live march and the field the same.

| µs a player-second | Before | After |
|---|--:|--:|
| March, live | 137 (9.9) | 90 (6.3) |
| March, in frames of 2 s (`slow`) | Not measured | 67 (5.1) |
| The same with most moves refused (`late`) | 84 (7.2) | 53 (5.1) |
| March, one client in 20 is 4 s behind | 304 | 248 |
| Marshals, live | 1,404 (113), 2,814 (195) | 559 (242), 606 (287) |
| Marshals, one in 20 is 4 s behind | 9,912 | 4,450 |
| Melee | 131 (3.6) | 170 (7.7) |
| Action's field | 231 (49) | 200 (39) |

When a whole gateway is late (`slow`), a second now costs less than a live one. **A client that is late by itself still costs more than twice as much.**
It takes about as many instructions as a live one, 0.7 million a second, but no neighbour has brought its changes into the cache. **The target of 40 µs is not met.**

## Review of steady frames

A reading of the steady frames and of the copied updates, for zone corners, hidden positions, rows in transit, migrations and long steps, found no wrong frame.
The oracle's histories are too short for an epoch. It was run once with epochs of 16 changes, and otherwise the mirror's own tests cover keyframes.

## What is left

- A live nearest K has no large cost left. A frame's fixed parts and its walk's are spread over some forty functions.
- Each step seeks every zone three times by timestamp, and a frame in which a zone joins or leaves searches three times more.
- Each client's own filter, such as one on its guild, shares verdicts only while at most two filters read the same rows.
