# The checker

A promise counts when something that could fail has checked it. `testing/checker` is that something, for the bench, the
simulator and the cluster tests alike. It was written from `docs/guarantees.md` before its author had read the gateway.

## What is recorded: the wire, and nothing else

The first plan was a record type for each thing that a client does: calls with attempts, resumes, rewinds, resets. Each
of three drivers would have had to fill those in rightly. Instead a `Transcript` is a tap on the client's core, and the
checker infers the rest. A `Hello` carries its token, so the checker looks for the frame that gave it: the last one is a
resume, an earlier one a rewind, and none a forgery. After a rewind the client's results are simply the true ones at that
frontier, so no copies of caches are kept.

There are three levels of detail. The middle one keeps a frame's frontier and its number of changes, and no rows. It
exists for `view_ms`, which needs a sample for every change that 1,000 observers a group were *owed*, 300 million in
`raid.toml`. Since the checker works out what each frame had to hold, the frame's time is the time of all its changes, and
the count shows that none was missed. What never came is owed in the same way, so the definition is in one place.

## What is believed: as little as can be

- **Not the logged needs.** They are what gateways wait by, so a checker that read them would share their faults. Needs are
  worked out from departures, arrivals, releases and letters.
- **Not the logs.** Driftmere's rules are written a second time in Rust, and every transaction must have exactly the effect
  that they foresee. Every acknowledgement of every bot must be in a log, and every replica's picture must be what the log
  leads to.
- **Stamps are believed**, to order one row's hops and one client's calls across shards. That lets a part of a run be checked
  with the logs of only some shards. In return the audit checks that stamps rise along every log and every move.

Moves and letters go into a ledger as plus one when sent and minus one when taken, keyed by a digest of their content.
Ledgers of different machines are added, and what does not cancel is lost, doubled, altered or still under way.

## Brute force, with one coarse filter

Each result is evaluated afresh at each frontier. Nothing is incremental, since that is where the gateway's bugs would be.
To make that affordable, each table's past is cut into eras that list every version standing in them, sorted into strips.
Keeping a cursor for each client was the alternative (not built): it would be faster, but it is the gateway's own method.

Checking and measuring together, on a shared 32-core machine, as `zonedb-bench` reported it:

| Run | Transactions | Frames | Changes owed | Time |
|---|---|---|---|---|
| `world.toml` | 3,456,038 | 725,185 | 16 million | 10 s |
| `storm.toml` | 498,838 | 652,477 | 23 million | 7 s (55 s of CPU) |
| `raid.toml`, cut to 25 s | 125,636 | 446,138 | 128 million | 5 s |
| `festival.toml --scale 0.3` | 120,432 | 605,208 | 3.5 million | 4 s (40 s of CPU) |
| One seed of the simulator | | | | about 19 ms of CPU, a tenth of the seed |

Those runs were overloaded, so they had fewer and longer frames than a healthy one. In a crowd a third of the time goes to
finding each K-th nearest, and almost as much to scanning changes.

**Memory is the limit, not time.** `world.toml` peaked at 5 GB, so a run of ten minutes must be checked in parts. A wrong
guess: that vectors grown by doubling were much of it. Sizing them exactly took a record of `world.toml --scale 0.2` from
2,461 to 2,431 MB, since spare capacity is never touched, and it was taken out again. `ShardLog::push` joins small
batches, which should save about 300 bytes for each (reasoned, not measured). Threads matter more: with `RAYON_NUM_THREADS=4`
instead of 32 the same record took 1,587 MB. Packing versions, edits and plots, and finding deeds without copies of every call,
took that to 1,425 MB and the storm's from 696 to 641 MB, with the same reports and up to a tenth more CPU. With all of it, a run of
`one_zone.toml --scale 0.5` for 30 s on four threads peaked at 710 MB for 848,271 transactions: 840 bytes each, the bots' own
records included. A real cure would check a run in windows.

## Can it fail?

`tests/cluster/planted` records one short run on a real cluster, and then forges one fault at a time into a copy: at least one
for each of the 23 promises. Some also assert what must *not* be reported. Two merged changes leave every result true, and a
row that goes back between two shards leaves each shard's order right, so a checker of results or of order alone misses them.

Two holes were found by rereading it: a row could enter and leave within one frame unseen, which would leak it, and a
gateway could end any subscription with an error. The simulator found that it did not owe a followed key's next row.

## The cluster tests, and whether they can fail

"In mid-move" lasts a millisecond. Rather than race for it, or give servers more switches, the tests put a relay before each
node that loses one kind of message: envelopes to a shard, their acknowledgements, or one feed. All are sent again, so the move
stays at that step until the test lets go. One wrong guess: after a failover two zones can have the same writer, whose envelopes
never touch a socket. Tests that hold a move now keep the two zones on different nodes.

All these tests passed the first time that they ran, which proved nothing. So bugs were put into the real servers, one at a time:

| Bug | Found by |
|---|---|
| An arrival needs only its source, not its trail | only `a_player_that_comes_through_an_unwatched_zone…` |
| A release needs nothing | `a_moved_row_stays_in_view_while_the_destinations_feed_lags`, and the random test |
| A source leaves the frontier in mid-move | `a_view_that_leaves_the_source_zone…`, the corner, and the random test |
| A move forgets the row's recent calls | `a_call_sent_again_on_another_gateway…`, and the random test |
| A resume is off by one | 14 tests |
| A snapshot ignores the client's acknowledged writes | only `a_snapshot_on_a_gateway_that_lags…` |
| A slow snapshot does not hold history | only `a_snapshot_that_takes_longer_than_retention…` |
| A feed sends what is not committed | **none**, even with a writer cut off from its followers alone. The simulator finds it |

## What it does not check

- That a majority had synced before an acknowledgement (C2). It sees only the consequence: something shown and then lost.
- That a client past retention *is* cut. All of its changes are accepted too. A cut is accepted once any transaction that it
  lacked, matching or not, was older than the retention.
- Lateness (C8's two seconds, L2, L3), unless the record names the outages and a patience. The cluster tests give neither, since
  they must pass on a busy machine. They assert instead that others advance while one client or shard is stopped.
- That a frontier has no shards beyond those it needs.
