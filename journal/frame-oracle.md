# Judging frames by one definition

## The problem

The checker and the audit judged a frame as its queries were aimed at its start, and then checked apart that the frame had ended at each pivot. That mirrored the gateway's design, and so shared its faults.
They accepted [queries-261](bugs/queries-261-resume-skips-rows-that-made-the-cut.md) by construction, excused forced frames, and had been widened twice to allow the resets of [promises-980](bugs/promises-980-reset-within-the-retention.md).
[The new definition](frame-definition.md) says which changes are sent without saying where a frame ends, so a judge no longer needs to know how frames are made.

## What can be judged from outside

This section describes the first judges. Their tolerances were [removed later](#making-the-judges-strict).

A judge has the logs, and of each frame its start, its end and the client's floors. The first draft of the definition left three things open, and each would have made a frame's ops depend on something else.

| Open point | Options | Chosen |
|---|---|---|
| Which shards a query reads within a frame | One cut for all of a stream's queries, or one for each select | One for each select. With a common cut, a query that was given up in mid-frame decides whether a crossing is an insert at its departure or at its arrival |
| A shard that joins below a floor or a need | Read it at once at the later position, or leave it out until that timestamp | Leave it out. Otherwise a row is in two shards, and a forged floor pairs old access with new rows |
| A followed row that goes to such a shard | Wait like an area, or follow it | Follow it. With 30 ms of lag in one feed, a player would otherwise miss its own first changes after a crossing, which 23e19fe7 sent |

One tolerance is left. A gateway's feed has blanks for the transactions that it filters out, so it knows only a lower bound for the timestamp of a floor.
The judges therefore walk such a select twice: with every shard counting at once, and with each counting as late as it may. A change is required if both walks give it, and is optional if only one does and it is above the floor, or in a shard into which the select has followed a row.
The second walk is made only if the first had to wait. In 297 of the oracle's seeds, which lag feeds and forge floors on purpose, 153 of 85,453 changes were optional.
We also considered searching over each shard's possible times, and three-valued results. The two walks needed the least code, since they are one function with a flag.

That a frame ends at one timestamp cannot be seen from outside, because a feed may lag. The oracle checks it, since it knows what it has fed. The checker reports only a frame that runs on past a column's change by more than the run's patience.

## Three judges

| Judge | Method | Runs on |
|---|---|---|
| `testing/checker`, `truth/walk.rs` | Visits only the transactions that could concern a select, and finds a cutoff again when a row crosses it | The simulator, the bench and the cluster tests |
| `crates/views/tests/oracle` | Computes the whole result before and after every transaction | A real gateway over real shards, with random queries, lags, budgets, floors and resumes |
| `testing/audit/definition.py` | Like the checker, in Python | The audit, the record check and the fuzzer, which had three copies of the old rule |

None shares code with the engine. One author wrote all three from one text, so they are not independent of each other: a misreading could be in all of them.

The oracle's histories come from real shards. Logs written by hand would have had to imitate trails, gifts and obituaries, on which the engine relies.
It drives a whole gateway and not `Stream` alone, so that searches, feed filters and waits are the real ones.

## What they found

Before the engine existed, frames made from the evaluator's changes were given to the checker. The two agreed on every change in 150 seeds. Both rejected the old gateway in each of 8 seeds.

In the new engine's first 400 seeds they found five faults:

- A row that a column had named in a shard that did not count yet stayed unnamed after it had left that shard.
- A row that was both a key and the holder of the aiming column was named late.
- A departure that gave a row to an owner was skipped while the owner's shard did not count.
- A transaction exactly at a floor was sent.
- A transaction that changed the column and gave a row to the new owner made that row leave and enter again.

## Making the judges strict

Independent testers (models) then showed on real processes that streams skipped changes in silence, as in [streams-1](bugs/streams-1-resume-skips-a-zone.md). All three judges passed such frames, because they took the gateway's floors and its feeds' lag as excuses.
Each judge now makes one walk, in which a shard counts from the instant at which it is reached. It also requires that a frame ends at one timestamp in the final logs. The checker adds that a key which is shown as absent is absent at that timestamp, and that a long wait is told as a stall.

The engine of ff2859ff fails the strict judges in 100 of 100 seeds of the oracle, and in 100 of 100 of the simulator. All of those break R2, and 7 of the simulator's also have wrong or missing changes.

Six seeds had failed under the old judges. We traced them on ff2859ff, and kept them as scenes in `crates/views/tests/oracle/scenes.rs`.

| Seed | What happened | At fault |
|---|---|---|
| Oracle, 701032 and 700717 | An owner had an event in the transaction in which it departed, below the client's floor of that zone | The checker, which excused only a followed owner's rows from a floor, and not its events |
| Oracle, 700296 | The same, in the transaction that deleted the owner | The checker |
| Oracle, 701838 | The same for a newly named owner. The frame also lacked changes from below the floor | Both |
| Oracle, 700047 | A column named an absent owner. The engine then read a zone which the select had not reached, so gifts showed from their departures. It did so for the zone that had deleted an owner | Both: the definition left that open, and the judges tried only some of the ways |
| Simulator, 440102321 | [streams-2](bugs/streams-2-gift-comes-without-its-insert.md) | The engine |

A cut by time hides three planted bugs from frames. Two make a log state too few needs, so the checker now compares the stated needs with those that it works out. In the third an edge forgets a client's floors, which a test of the edge now checks directly.

## Wrong guesses

- We held that one timestamp cannot be seen from outside. The final logs show it, once lag is no excuse.
- We took the first three for faults of the judges, and loosened all three judges to fit. Meanwhile the engine had been changed to the stricter rules, so the loosening was reverted.
- The oracle first gave a client 4 s to catch up, and then 2 s without a frame. With a budget of 200 ns a turn, one frame can take longer than that. It now waits until the client is at every head, for up to 50 simulated seconds.
- The oracle took a gateway to have heard its feeds before it began any frame that came after a pause. A frame on a tiny budget can outlast the pause, so it now goes by what had been heard at the frame before.
- The oracle's first game crossed borders more often than it updated rows, and a run had about 100 ops. Fewer crossings and more updates tripled that.
