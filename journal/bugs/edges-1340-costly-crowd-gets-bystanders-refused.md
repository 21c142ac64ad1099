# edges-1340: A crowd with costly queries gets a gateway's bystanders delayed and refused

**Status:** fixed

## How it showed

The first fix of [edges-1122](edges-1122-queue-starves-on-a-late-gateway.md) caused this, and it was never released. An independent tester found it on real processes.

One gateway thread had 5,000 players in one zone, who made no calls. Each had a query with `orderBy` and a limit, which passed over 1,200 rows to refill. One of its rows changed three times a second.
Four bystanders in another zone had 161 of their 600 calls refused as `Overloaded`, and a median of 692 ms from call to view. That breaks L5. Before that fix, and on release 0.2, none was refused and the median was under 50 ms.

With that fix, one run of `world.toml` on a machine that ran nothing else also had 56 calls refused, where earlier runs had none.

## Cause

Every client's turn grew with the length of the round, and the round grew with the turns. Nobody in a uniform crowd is heavy, so a crowd whose frames cost 50 to 250 µs stayed in the sweep.
The round then passed 900 ms, and the gateway refused everybody's calls. That shed no work, since the crowd made none.

A late sweep also served every client that waited in the queue, for up to 840 ms a round. That alone kept the sweep late.

## Fix

Only a client with a *backlog* now gets a longer turn, or a turn in the sweep while it waits in the queue. It has one if its last frame was cut short, or if it has missed a turn because its socket was full.
A client whose frames are merely costly is left to the queue, as in release 0.2. One frame catches it up, however late that comes.

Such turns are given only while the round is on course to end within 600 ms. That leaves 300 ms before calls are refused.

With that limit, the crowds of edges-1122 fell behind again, so a late round now also makes fewer frames. After a frame that ends at its player's step, a turn used to make another for the few changes since.
In a round of over 300 ms, it now leaves those to the next round's first frame, if they are all younger than one round.

These alternatives were tried on the gateway's core, with the crowds of the tests.

| Attempt | Result |
|---|---|
| Only limiting the longer turns, to rounds of 450, 600 or 720 ms | Some walkers fell 4 to 7 s behind. With 720 ms, calls were still refused |
| Longer turns only for clients with a backlog, with no limit | A crowd of walkers had 396 calls refused that were not before |
| Longer turns for every client, in rounds of up to 480 or 660 ms | Bystanders waited about 800 ms, against 200 ms |
| The fix, with rounds of 840 ms | Clients that caught up after 4 s away had over 400 calls refused |

## Test

These are in `crates/gateway/tests/gateway/crowds.rs`, and each fails without the fix.

- `a_crowd_with_costly_queries_leaves_bystanders_a_quick_sweep`. Without the fix a bystander waits 908 ms, and with it about 200 ms.
- `longer_turns_get_no_call_refused` has a slower machine, and also a costly crowd that walks.
- The two tests of edges-1122 now also require that no call is refused. They had 1,196 and 737 refusals.

The tester's load ran on several builds at once, on a machine with about five times as many busy threads as cores. The table has the median from call to view, and the bystanders' calls that were lost, of 600.

| Players, rows, changes a second | Two builds from before edges-1122 | Its first fix | This fix |
|---|---|---|---|
| 5,000, 1,200, 3 | 42 to 138 ms; 51 in one of 6 runs | 496 and 798 ms; 77 and 203 | 40 to 93 ms; none in 3 runs |
| 8,000, 1,000, 3 | 65 to 145 ms; 32 in one of 6 runs | 582 and 1,845 ms; 124 and 261 | 62 to 120 ms; 11 in one of 3 runs |
| 2,500, 3,000, 20 | 40 to 96 ms; none in 8 runs | 653 ms; 146 | 42 to 68 ms; 71 in one of 6 runs |

So on that machine calls were sometimes refused, with this fix and before edges-1122 alike. An instrumented run of the last load cut no frame short, so it takes the same path as before edges-1122.
`world.toml` and `login_wave.toml` were not run again as part of this fix.

## Cost

While rounds take over 300 ms, a change that follows its viewer's step can be shown one round later than it was.
While many clients have a backlog, the rounds of a late gateway may be stretched to 600 ms, for bystanders too.
The course of a round is judged by the places done so far. If its last places are much the costliest, longer turns at its start can still add to a round that gets calls refused.

In a lasting overload, a gateway whose round of ordinary turns takes under 900 ms refuses no calls, and some of its clients fall behind. That is part of [edges-21](edges-21-three-armies-on-the-march-put-gateways-so.md).

## Review

An independent tester reran the first case, which lost none of 600 calls. In about 5,000 frames of gateways that were stopped for 300 to 420 ms again and again, it found no wrong or missing change. It did not confirm that a small frame was skipped.
