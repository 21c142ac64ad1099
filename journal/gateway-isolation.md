# Sharing a gateway among its players

## The problem

One signed-in player could stop a gateway for everyone on it, by following made-up keys, by asking for large snapshots, or by watching a large
`ownedBy` result. The limits that existed counted zones and rows for each connection, so a reconnect cleared them and nothing bounded their sum.

All figures here come from a 32-core host that was shared with builds and other benchmarks, at a load average between 10 and 110.

## The design

`fairness.rs` has the rules. They rest on three parts.

- **Work is counted, not timed** (`work.rs`). A core has no clock, and a count repeats in tests and in the simulator. The prices are rough estimates, and have not been calibrated against a clock.
- **A frame can be written in slices** (`stream/draft.rs`, `stream/scan.rs`). A mirror can be read at any position in its history, so a frame's end is fixed first and its
  rows are read later, a strip of the area or a range of ids at a time. This covers snapshots and also the rows that enter after a teleport, which was a hole of the same size.
  The stream moves only when the draft is finished, so a draft whose mirror has been replaced is simply discarded.
- **An identity is entitled to 50 µs of each round.** The rest of its work waits in a queue, lightest identity first, for the time that live frames leave over.
  We first meant to cap each identity's share of a core. That cannot work in a sweep: when a thousand abusers make a round last a second, each has only 0.1% of the core.

This replaces the first-come queue of eight turns a poll, three rate limits for each connection (they now belong to the identity), and the first-come order of
refusals in both the ration and the limit on unanswered bytes. The ration itself and its thresholds of lateness remain ([overload.md](overload.md)).

Three algorithms were also made cheaper. `ownedBy` follows only the rows that change. A cut checks only the dependencies that have arisen since the stream's last
frontier. What a stream reads in each zone is worked out once, where it used to be once for each zone.

## Results

`cargo run --release -p zonedb-bench --example isolation -- PATH/TO/zonedb --seconds 8` gives the p99 of fifty honest players, in milliseconds.
*Never* means that over 1% of their moves had not been seen 5 s after the run. Each figure is one run, and the runs of the new code are listed in order.

| Abuse | `1f32755` | New, before edges | New, with edges | Gateway's peak MiB, old and new |
|---|--:|--:|--:|--:|
| None | 18 | 28 | 13 | 21, 25 |
| 32 players follow 4,096 made-up keys | never | 36 | 118, 114, 83 | 141, 87 |
| The same, within the limit on zones | 894 | 42 | 76 | 137, 92 |
| 8 players reconnect with 64 snapshots of 30,000 rows | never | 16 | 83, 18, 150 | 1,011, 174 |
| The same by forged tokens | never | 27 | 79 | 1,045, 148 |
| 64 connections come back as new guests | never | 47 | 29 | 440, 287 |
| 8 players teleport with 64 views | never | 19 | 21 | 782, 269 |
| 20 shoppers watch 50,000 listings | 680 | 43 | 13 | 113, 178 |

## What went wrong on the way

- **Searches.** With only the gateway's own work shared out, made-up keys still gave a p99 of 206 to 450 ms. The gateway sent 131,000 searches at once, and fetched a zone again
  for each further key in it. A connection now has 32 searches under way, and the keys of one zone are asked for together.
  For a while a subscription also failed if its absent keys had more than 256 homes. That refused queries which the protocol's limits allow, and could fail a live subscription at a reset
  once its rows had been deleted. Keys that do have rows were never capped, so it stopped nobody. With the cap removed, one run gave a p99 of 61 ms, and the longest turn counts as 4.2 ms of work.
- **Forged tokens.** A reset had all its snapshots in one frame, and a link to an edge copies a frame in one go: the p99 was 322 ms. Stopping such a frame at 4 MiB gave 27 and 79 ms, and was
  reverted: an honest client gets `BadToken` too, as when a query was redefined while it was away, and a reset must bring all its results at once (S6). An expired token asks for the same work anyway.
  One run after the revert, and after the link had stopped copying a long record twice, gave 101 ms and a peak of 462 MiB. **That misses the benchmark's bound of 100 ms.**
- **A whole crowd became heavy.** In `workloads/crowd.toml` everyone watches the same rows, and the rate of changes triples for 6 s. The first design never recovered from that.
  Our reading was that the client who encodes for its lane turned heavy, left the sweep, and so lost the sharing. Now nobody is heavy below four times the mean, and a crowd in
  one zone shares a log of encoded changes (`stream/shared.rs`), so a client that is behind costs a copy and no more. That was not enough: frames of over 32 KiB took the chunked path
  of the link to the edge, where nothing is shared and the window does not count them. Frames of up to 128 KiB now go whole.

| `crowd.toml`, p99 in ms, one run each | Before the surge | During it | After it | Host's load |
|---|--:|--:|--:|--:|
| `1f32755`, which has no edges | 68 | 172 | 70 | 10 |
| The first design | 85 | 6,738 | never | 9 |
| With the shared log and the rule on the mean | 150 | 3,639 | 1,735 | 19 |
| And with whole frames | 100 | 1,869 | 139 | 26 |

So the gateway now recovers, but **it misses that workload's bound during the surge, and is worse there than `1f32755` was on a quieter host**. The cause of the
remainder is not known. The workload also does not reproduce the collapse of `1f32755` at 16,000 clients, so that collapse is not shown to be cured.

## Many keys, and long frames in JSON

**Many keys.** With the cap gone, 4,096 absent keys in about 1,750 zones took 4.2 ms of counted work in one turn. We had blamed the snapshot, and meant to slice it by key. The snapshot is only 0.5 ms, and was already
sliced between queries. The rest was the survey, which goes over all the anchors five times, and which each live frame repeats in part.

| Option | Outcome |
|---|---|
| Adopt the keys a few hundred to a frame | Not built. It shows the client frontiers for a subscription that has no snapshot, and leaves live frames at about 1.6 ms |
| Keep each anchor's results from frame to frame | Not built. It helps only while no followed row moves |
| **Fix the frame's end first, and keep what the survey has found between turns** (`stream/partial.rs`) | Kept. No poll of the test now takes over 1 ms. The simulator's tiny slices stop a survey at every step |

A turn also asks for at most 32 new mirrors, and a connection's upkeep of thousands of mirrors no longer shares a poll with a turn from the queue.

**JSON.** An edge transcoded a whole frame at once, so one large snapshot held up all the clients of its thread. It now keeps a frame of over 8 KiB packed, and transcodes 8 KiB of it at a time,
as the socket takes the text. Each slice is a WebSocket fragment. Collecting the text and sending it whole would need no fragments, but would hold several times the snapshot's size in memory, and copy that in one go.

## Work that was still done in one go

A picture's past is now undone and applied a batch at a time, between polls (edges-1). A frame stops between queries, while it looks for its end, surveys owners and writes
sections, and inside the count of a nearest K (edges-3, queries-5). Those stops cost a repeat of part of the survey, so they come only after a whole slice, and not after a sweep's smaller entitlement.

## The tick

The tick was a fixed price for each frame, up to 50 ms. It is now the work of a round divided by 0.8, or the same for the busiest edge, up to 80 ms (`tick.rs`). Work that is
done in spare time is left out, or an abuser would lengthen everybody's tick. It has unit tests and runs in the simulator, but has not been measured on a quiet host.
`world.toml --scale 0.1`, cut to 20 s and run by turns on the busy host, had a p99 of 29.5 and 11.0 ms against a target of 20. `1f32755`, which has no edges, had 10.8 and 9.2 ms.

## The shortcut

A player whose own rows did not change needs no survey (`stream/steady.rs`). In one pair of profiles of `world.toml` at a tenth of its size, taken side by side, it took the
stream code from 2,676 samples to 2,385, of 25,000. That is about 1% of a gateway that has its own sockets, against 8% for a prototype without sockets that also shared the queries between
players. Both gateways were short of CPU, and long rounds make the shortcut apply less often.

## Not covered

- Some work is still done in one go: one batch of a feed, one query's changes in a frame, one query's pass over an owner's moving rows, the search for pivots, one row of a mirror's index, the keys that columns name, and the driver's copy of one binary snapshot of up to 64 MiB.
  Heavy identities pause after such a turn, but the others have waited for it.
- Moving or deleting a row costs a mirror time in proportion to the rows that stand on nearly the same spot.
- Followed keys can still make a gateway mirror every zone, though at a bounded pace and with only those rows.
- Several hundred signed-in abusers raise the mean, and may then each take 0.5% of a core. Many guests are held back only in favour of signed-in players.
- Accounts of time are kept by each thread, so an identity has a share of each thread that it connects to. Its rate limits are in one table for the process (`rates.rs`), whose lock only subscriptions take.
  Dividing each rate by the number of threads would need no lock, but would shrink the burst of an honest player, who uses one thread.
- The simulator reaches drafts, heavy identities and the bound on drafts' memory. It does not reach the shared log or the cut in guests' entitlement.
- `login_wave.toml` and `raid.toml` were run only on a host that gave each gateway a fifth to a third of a core. Both broke L1 and S5 there, with the bots themselves seconds late.
  A fifth of `login_wave.toml`, on two thirds of a core for each gateway, kept its promises and missed its bounds. They need a quiet host.

## The shares, the tick and the refusals at `4175695d`

Each player is entitled to about 50 µs of work in every tick, which is several ordinary frames.
Anything more, such as a large snapshot, waits in a queue and is done in short slices, with light players first. The queue gets the time that live frames leave over, and a quarter to a half if they leave none.
Heavy players, who have lately taken more than that entitlement and several times the mean, then get an eighth between them. Guests together get at most half of
a thread while signed-in players want it too. Reconnecting does not clear a
player's account. Each thread shares out its own time, while a player's limits on connections and subscriptions hold for the whole gateway.

| Client | Tick |
|---|---|
| Most | `--longest-tick`, which is 72 ms |
| One that makes 8 or more calls a second, until it makes fewer than 5 | 33 ms at most, which leaves room for its link |
| Any, on a thread with few clients or quiet ones | At most 0.25 ms for each client that gets changes in a tick, or 0.025 ms for each client if that is more |

An answer to a client with the 33 ms tick shares the packet of its next frame, and any other goes at once.

Once a client's frame is 200 ms late, the client may make one call for each frame that it gets, and may be four calls ahead. So those who call most often are refused first, and two calls a second are taken until frames are half a second apart.
A frame that is over a second late earns fewer calls, in proportion. These refusals come with the client's next frame, or after about 0.4 s.
A late gateway also reports that its clients are costly, so part of its region goes to gateways that have more time.
A thread refuses none for lateness while it gets fewer than 1,000 calls a second, in bursts of up to 5,000.
A client that waits for its own link, a stopped zone or nothing but a snapshot does not count as late. When the load falls, refusals end within a few frames.
