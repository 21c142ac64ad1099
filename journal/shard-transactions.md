# A shard's transactions: drafts, notes and undoing

**The problem.** One state must be changed in four ways that may never disagree: by the writer, by a follower, backwards
when the writer is deposed, and not at all when the game's logic fails. The budget is about 2 µs a call for the writer and
1 µs for a follower, beside the script, since one writer is to make 60,000 calls a second on one core.

**The design** (reasoned). Logic writes to a draft, which is dropped on failure. That also gives one net change a row, and
lets a call be declined for a full queue *after* we know which queue it needs, so a dead zone holds up only the calls that
touch it. Everything that queries do not see is changed by *notes*. The writer logs a note and then takes it by the
follower's own function, which returns how to undo it. So there is one piece of code for each kind of change, not three.

Our first design had the tail undone by reading the log backwards. Notes would then need their old values on every disk
and wire, for something that happens once a failover. An undo list in the writer's memory costs the log nothing, and has a
second use: an image of the *committed* state is a copy of the writer's with the list applied. Nobody has to hold a
picture until its position commits, or throw it away if it doesn't.

Indexes by owner, position and column belong to the writer and are built when first asked. A follower has only a hash map
from id to packed cells.

**Measured** by `cargo run --release -p zonedb-shard --example shard_cost`, three runs each, on a shared 32-core virtual machine:
3,000,000 moves of random players, 50 to a batch, with native logic in place of the script.

| Players in the zone | Call records | Writer, µs a call | Follower, µs a call | Taking an image |
|---|---|---|---|---|
| 300 | in the map (one run) | 1.12 | 0.45 | 49 µs |
| 300 | behind an `Arc` | 0.79, 0.81, 1.59 | 0.30, 0.30, 0.59 | 11 to 13 µs |
| 30,000 | in the map | 1.30, 1.40, 1.43 | 1.13, 1.21, 1.33 | 21 to 29 ms |
| 30,000 | behind an `Arc` | 1.38, 1.58, 3.01 | 1.22, 1.35, 2.36 | 6.5 to 9.6 ms |

The slowest figures of both `Arc` rows are from one run. A move takes 112 to 119 bytes of log.

**A wrong guess.** I expected an image of 30,000 players to take under a millisecond, since it copies no rows. It took over
20 ms while each call record lay in the map itself, at about 120 bytes a slot. Sharing the records cut that to a third, for
no cost a call that stands out from the noise. What is left is still a pause of the writer, once a checkpoint or picture of
a festival. The next step would be maps cut into shared chunks that are copied when first written.

**A miss.** At 30,000 players a follower takes 1.2 to 1.35 µs, not under 1. The work is the same as at 300, so I put it
down to cache misses (not profiled).
