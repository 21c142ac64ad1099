# Subscriptions behind a full edge, and where the p99 goes

**Problem.** In [the capacity runs](capacity-runs.md) the p99 of a subscription was 4 to 7 s, against a bound of 1 s. `world.toml` and `capacity.toml` also missed the p99 of 100 ms from call to view.
The first is fixed. **The second is not.**

## Why subscriptions waited

A client whose turn comes while its edge's window is full goes on a waiting list. When the edge made room, the gateway served that list before any queue.
But a snapshot is made only in a queue. So a new subscriber reached the front of the list, was sent to the queue, found the window filled by those behind it, and went to the back of the list.
We found this by reading the code, and `isolation::snapshots_are_made_although_waiting_clients_take_all_the_room_that_their_edge_makes` plays it.

Each waiting client that is served now earns the queue one turn past the full window, up to eight. Heavy identities get none, and neither does an edge that is laden with long frames.
We rejected letting every queued turn pass, since a wave of logins would then meet no window.

| `capacity.toml --gateways 8 --edges 4 --scale 0.6` | Subscription p99 | View p99, ms | Gateways, µs a player-second |
|---|---|---|---|
| Before, in earlier runs of 20 s | 4 to 7 s | 231, 215, 200 | 129, 129, 125 |
| `07b0064c`, in one run of 24 s | 169 ms | 195 | 126 |

These runs were on quiet 32-core machines, but not by turns.

**A wrong guess.** Each acknowledgement also gave every waiting client a turn, although nearly all found the window full again. They now stay on their list. We expected that to save much of a gateway's time, and it saved none that shows.

## Where the p99 goes

Each column is one run of 24 s with a plain release build of `07b0064c`. The stages' quantiles are the ends of buckets. No run on this page broke a promise.

| Mean and p99, ms | `world.toml --gateways 9` | `capacity.toml`, as above |
|---|---|---|
| From a call to its answer, at the edge | 11, 25 | 10, 25 |
| From a frame's oldest change to the frame | 75, 131 | 110, 197 |
| The frame's wait for its write | 0.3, 2 | 15, 33 |
| From call to view, p99 | 116 | 195 |
| What is saturated | All nine gateways, at 49,000 writes a second each | All four edges, at 75,000 |

So the tail is the wait for a frame, on servers that cannot keep the tick of 72 ms. This is the profile of one of the nine gateways, in a second run whose p99 was 112 ms:

| Kernel | Streams | Mirrors, with sifting | Allocation | Prefetching | Short forms | Copying | All else |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 52% | 10% | 9% | 3% | 2.5% | 2% | 2% | 19% |

No function of ours has over 2.5%. In a cut-down `capacity.toml` on a busy host, the kernel had 74% of an edge and 14% of a gateway.

## Larger batches, which were not kept

We raised `PAUSE_A_WRITE` from 125 to 500 µs and `CORE_SHARE` from 0.6 to 1.5 ms, together, for one run each.

| Before and after | Frames a second, in thousands | View p99, ms | Ack p50, ms |
|---|---|---|---|
| `world.toml --gateways 9` | 378 and 390, then 386 | 116 and 112, then 113 | 12.5 and 12.0, then 15.6 |
| `capacity.toml`, as above | 252, then 269 | 195, then 188 | 10.9, then 14.3 |

An edge's writes to gateways fell from 3,800 a second to 1,700, and it made 9% more to clients. But every call takes 3 ms longer, and more in a cluster with more links, so the constants stay.

## What to try next

1. Lengthen an edge's pauses only while it is saturated, when a frame's wait is far longer than the pause.
2. Keep a gateway's memory in huge pages. Only 225 of its 446 MB were, and its hottest instructions are first touches of memory. [An earlier trial](ten-minutes.md) without purging showed no gain, but had the old engine.
3. Find out what distant zones cost. Eight of the nine gateways mirrored 98 to 123 of the 150 zones, presumably for the rows that onlookers follow.
