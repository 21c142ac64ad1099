# The definition of a frame

## The problem

A frame used to match all its changes as its queries were bound at its start. To keep that right, it ended at each *pivot*: a step of the centre, a change of a column, or the loss of a row from a full nearest K.
That failed in three ways, and each patch made one of the others worse.

| Failure | How we knew |
|---|---|
| A client needed a frame for each pivot, however late its gateway was | [queries-481](bugs/queries-481-pivots-need-too-many-frames.md) and [edges-21](bugs/edges-21-three-armies-on-the-march-put-gateways-so.md) |
| So crowds were excused from pivots for 1 s, and changes were skipped | [queries-261](bugs/queries-261-resume-skips-rows-that-made-the-cut.md) |
| A floor or a dependency could force a frame past a pivot. It then skipped changes, or became a reset | [queries-2471](bugs/queries-2471-forced-frame-skips-a-key-named-in-passing.md) and [promises-980](bugs/promises-980-reset-within-the-retention.md) |

The code had two frame-makers, and three ways to suspend a frame.

## The decision

A change is sent exactly if its row is in the result just before its transaction or just after it, and a frame ends at any one timestamp. [The definition](../testing/checker/frames.md) has the details.
What a client is sent no longer depends on where its frames end, so no end is wrong. These choices were left to make.

**Which rows does the client hold?** A stream stores no results, and a copy of one for each frame would cost as much as a snapshot. So the binding of the frame's start stays the rule, and a map has the exceptions.
It is empty until the binding changes. The scans at a frame's end are then those that we had before, plus a look at that map.

**When does a row leave?** At the frame's end, or just before it returns. A `Leave` at its next change would tell an expelled member that the row had changed. A select does not follow what its column no longer names, so it has nothing to leak.
The price is a `Leave` and an `Enter` for a row that is dropped and named again within one frame.

**One cut for the stream, or one for each select?** One cut is less code. But a select would then see the shards that other queries had brought in, and whether a crossing is an insert at the departure or at the arrival would depend on those.
No checker could tell from outside. So each select walks by itself, over the frame's first shards and those that it has reached.

**When does a joining shard count?** We first meant to read it at once, at the client's floor. That cut is not consistent: the floor may depend on a departure that the walk has not reached, so a row would be in two places.
It counts from the timestamp of its floor instead, or of what the frame's start needs of it. That alone would lose a player's own changes behind 30 ms of lag. So a row that is already followed is followed whatever that timestamp is.

**How is the last row kept exact?** A band has the ranks around it, and a count of those before. A search loads it when a change first disturbs the result, and again after each step of the centre.
Keeping it between frames would save those searches, and is left for the tuning of the engine.

**What if a shard is missing?** The walk notes it, and goes on only to find what else is missing. The draft then begins again. Ending the frame there would be simpler, but a client that follows a thousand travelling rows would need a frame for each hop.

**How long is a frame?** The old code counted each query's changes ahead, by the binding of the start, which now says little. A frame spans a number of the shard's changes instead, and each that is cut short corrects that number for the next.

**A held shard holds all.** If a heard transaction needs one that is not heard, every shard stops before its timestamp. Otherwise a guild's zone could run on past an expulsion that the gateway had heard and could not yet show.

## What went wrong

The gateway's tests ran first. The naive evaluator of `crates/views/tests/oracle` then found the rest, most of it within 300 seeds. The simulator found one of these, in 1 of 500 seeds.

| Mistake | Found by |
|---|---|
| The search for a limit's band used the long budget within the sweep. Bystanders of a crowd of miners waited 1.26 s, where 0.3 s is allowed | `a_crowd_with_costly_queries_leaves_bystanders_a_quick_sweep` |
| Sixteen queries of a crossing owner did their work in one poll, which took 84 ms | `long_work.rs` |
| A newly named row waited for the shard in which it was found, even after it had moved to one that counted | The evaluator |
| So did a row that the select was already following in another role | The evaluator and the simulator |
| A row that the new owner gained in the very transaction that named it left and entered again | The evaluator's run of the checker |
| A transaction at a floor was sent if it named a row itself | The evaluator |
| A finished draft counted its changes from a position that a new mirror lacked, and panicked | The evaluator |

## What it gains and costs

The tests of all four bugs pass. So does `a_gateway_that_can_afford_one_frame_a_turn_carries_a_crowd`, in which the gateway used to refuse 340 calls in 8 s. `stream/` went from 6,286 lines to about 5,800.

The cost has been compared only once, and roughly. Debug builds of the old and the new code ran `smoke.toml` side by side, on a machine with a load of 150 on 32 cores.
Their gateways took 0.36 and 0.38 cores for the same 755 commits a second, and made 4,440 and 3,860 frames a second. Latencies meant nothing under that load.

## What is left

- Nothing is tuned. A walk is state of its own that refers to no mirror, and `Walk::read_before` is the only place that reads changes. That is where a lane's shared window of changes belongs.
  A band that outlasts its frame would be a field of the binding, and keyframes would go behind `Mirror::search_at` and `Cursor::read`.
- One transaction is never sliced, so an owner who carries very many rows over a border still makes a long turn ([queries-5](bugs/queries-5-one-guest-stops-a-gateway-for-everybody-by.md)).
- A filtered feed has only a lower bound for the timestamp of a blank. A joining shard may therefore count a little earlier than its log would say. No change of its own lies in between.

## Review

The review read the engine, the three judges and every test that was changed or deleted. It also ran the fuzzer on new seeds, with large owners and paused nodes among them, and scenes on real processes.

| Found | How | Fix |
|---|---|---|
| A forged floor could show a row as it was after a column had dropped it (R7). The floor had to be a blank, whose timestamp is only a lower bound, so it took the other shards too short a way along. 23e19fe7 used the same bound | Reading, and then `a_forged_floor_at_a_blank_shows_no_row_as_it_was_after_its_list_dropped_it` | Such a position now counts with the highest timestamp that it can have |
| An area with a limit was searched after each step of its centre, though nothing in it changed. A resume over 600 steps, among 20,000 rows and with a limit of 50, took 6 s of a debug gateway's time. It took 0.02 s in a release build of 23e19fe7 | A scene on real processes | A step has no search if the centre steps again before anything changes in its area, which brought that to 0.02 s. In an area that changes between steps, each step still costs one. With the centre's own row in the query, that resume takes 4.2 s against 0.25 s, by the same two builds. That is left to [edges-911](bugs/edges-911-limit-costs-more-further-behind.md) |
| The fuzzer excused a needless `Leave` if any column of an aiming row had changed | Reading | It does so only if a column that can aim a query has changed |
| The checker excused a needless `Leave` and `Enter` of every row of a subscription whose column had dropped any name | Reading | It no longer excuses a key that was named throughout. It still excuses the rows of that subscription's other kinds of select |
| R7 did not say that a frame which has been begun is finished, whatever is heard meanwhile | Reading | The guarantees say so |

## What it costs before any tuning

`world.toml --gateways 9` ran by turns with 23e19fe7 on a quiet 32-core machine, twice. No run broke a promise, and all missed the bounds. In the first comparison every gateway used its whole core.

| Code | View p99 | The town's p99 | 23e19fe7's view p99 | Its town's p99 |
|---|---|---|---|---|
| The engine as first merged | 236, 289, 208 | 322, 320, 291 | 188, 135, 138 | 168, 139, 141 |
| 356c892f | 260, 164, 192 | 398, 173, 207 | 136, 137, 132 | 128, 134, 122 |

The town, whose views are a nearest K, has lost most. Our guess is the search at each step of a centre, but no profile was taken. The comparisons include the release's other changes.
