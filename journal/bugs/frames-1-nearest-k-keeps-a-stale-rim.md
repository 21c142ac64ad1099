# frames-1: A nearest K shows the wrong row, or stops its gateway, once a neighbour has come and gone

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of live queries (a model) found it by reading, and then on real processes. A hero stood still with `.nearest(1)`, while a neighbour with a wider view came and went.
The hero was later shown a mob at 250 m, beyond its query's radius. If that mob had been deleted, the gateway panicked with all its clients.

## Cause

A group could load a member's rim while a neighbour made the window wide enough for it. A later, narrower window lacked some changes inside that rim. Two early returns kept the rim without asking, and it was trusted from then on.
More generally, a rim was good unless every path that moved its stream remembered to drop it.

## Fix

A band is kept between frames only as a `Kept`, which has a hash of the frontier up to which it is true. Whoever takes it names the frontier from which it will read on, and gets nothing if that is another.
Two places take a band along without reading: a group whose window holds the whole rim, and a steady frame in which none of its tables has changed. Any other path costs a search. `Member::forget_rims` is gone.

Under debug assertions, a rim that a group has taken along, or that a walk is about to use, is held against a new search. The other caches of a group last for one turn, and those of a mirror are keyed by position.

[A broken view](../broken-views.md) now costs only its own connection.

## Cost

A hash for each distinct start of a group, and for each frame of a stream that has a rim. A rim is also lost when a stream passes a lull. Neither has been measured.

## Test

`quiet::a_nearest_k_stays_true_through_quiet_spells_while_neighbours_come_and_go`, in the oracle. With the old rule planted, 7 of its first 120 seeds fail, of which the usual 40 have two. The finder's script holds.

Three earlier versions of that run never met the bug. In the oracle's dense crowd a rim is hardly wider than its span, and other narrow clients widen the window as well as wide ones do. It takes few rows, far apart, and one narrow client at a time.

The check of rims showed two more things. A selection without a centre kept the rim of an empty search, which nothing trusted, and now keeps none (the simulator's seed 9000 of `moves`).
And the gateway's test of catching up after an overload had been using stale rims: see [x-slow-catch-up](x-slow-catch-up.md).
