# The cost of catching up

## The problem

A client that is 32 s behind should cost no more for each second than twice what one that is 4 s behind does, or a crowd that has fallen behind never catches up. The plan was to keep keyframes: a copy of each grid and each sorted index for every second.

## Areas

The figures are from `cargo run --release -p zonedb-views --example frame_cost march:4 march:32 ...`, in µs for each player and second. The machine had a load of 80 to 150 on 32 cores, so the times are rough.
The figures in brackets are the engine's own prices, which load does not change. The prices differ between the first row and the others.

| | March, 4 s | March, 32 s | Country, 4 s | Country, 32 s | Town, 4 s | Town, 32 s |
|---|--:|--:|--:|--:|--:|--:|
| Before lanes shared their windows | 295 (51) | 808 (140) | 78 (9) | 89 (14) | 173 (41) | 225 (60) |
| With windows | 579 (108) | 1,004 (335) | 36 (15) | 64 (22) | 82 (43) | 178 (56) |
| And with short frames for travelling views | 473 (92) | 570 (105) | 69 (15) | 105 (21) | 178 (43) | 173 (56) |

Only the march missed the bound by its prices, and our guess at the cause was wrong. Its profile had the time in the walk over changes, and little in reading the grid's past, which `mirror/lifetimes.rs` already keeps flat.
A frame reads the changes along a view's whole path, and frames grew to 16 s, in which a marcher goes 220 m. So the stride now counts a view that has moved by its width as a full frame. Keyframes of grids were not built.

## Sorted indexes

| Option | What decided |
|---|---|
| A persistent tree, with a root for each second | Not built. Scattered changes copy nearly every leaf each second, which we put at 400 MB for 100,000 rows and a minute. An index is also built only when a query needs it, so a gateway to which a client resumes would have no old roots |
| Keep each lost rank once, in generations by how long it lasted and when it ended | Chosen. A read merges two generations of each length with the present entries. A change that leaves the rank alone costs nothing, and a new index fills in its past from the history, only as far as it is read |

Filling a limit counts 0.13 ms after 3,000 changed rows and 0.18 ms after 15,000. A read still passes over the present entries that are newer than its position and rank before its last row, at 25 ns each.
