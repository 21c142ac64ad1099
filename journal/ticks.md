# Ticks

## The problem

A game used to make its world move with a timer that set itself again. One exception ended such a loop for good, every run wrote to the log even when nothing
happened, and nothing started the loop in a new zone. A loop over a whole table also ran as one transaction, and every call of the node waited for it.

## The schedule follows from the clock

We considered three ways to keep a tick's schedule.

| Design | Why not, or why |
|---|---|
| A durable timer on a hidden row of each zone | Every run must log its next time, so an idle world of 2,000 zones at 20 Hz would commit 40,000 empty transactions a second |
| A deadline in the writer's memory only | A new writer cannot tell whether the last one has run this period, so a daily payment could be made twice |
| Periods counted from 1970, and a record of the last run that changed something | Chosen. An idle tick logs nothing, and a run that matters says in the same transaction which period and row it was for |

The record costs about 6 bytes a run. A new writer uses it to finish a pass over a table from the row at which the last writer stopped.

A clock that is set back needs a rule. If a tick always waited for the recorded period to pass, a clock that had been an hour ahead would freeze the world for an hour.
If it never waited, two writers whose clocks differ by a second would both run a daily tick at midnight. So a tick waits only if the recorded period is at most one interval ahead.
That needs no constant, and it gives a slow tick a large tolerance, where running twice is costly, and a fast tick a small one, where stopping is.
That rule alone repeated periods, so a zone now also remembers the spans of time in which each tick has taken effect, and skips those ([hooks-4](bugs/hooks-4-clock-jump-repeats-a-period.md)).

Repeating timers keep their next time in the row's papers, because they travel. An idle run moves that time on only in the writer's agenda, and the next run that changes something logs it.

An idle world of 1,024 zones on three nodes used 0.058 cores in all, and 0.115 with an empty tick at 10 Hz in every zone.

## One transaction for each row

`everyZone` with a loop is the obvious way to move NPCs. It is cheaper for each NPC, because a transaction has a fixed cost and 30 bytes of log beside its change.
But calls wait for the whole loop, one exception undoes every NPC's step, and 10,000 NPCs go beyond the limit of a million steps.

`everyRow` makes a transaction for each row, and the node serves calls after every 128. We also considered slices of many rows in one transaction, which would fall back to single rows after an exception.
We did not build that, since the numbers below bound what it could save, at a sixth of the writer's time, and a game would have had to know which rows share a transaction.
A run that updates one row is also the shape of transaction that followers and gateways have a fast path for.

## Ten thousand NPCs

[The benchmark](../testing/bench/examples/npcs/main.rs) has one zone with three replicas, and 100 players who watch the NPCs and make 1,000 calls a second. It wants 9.8 steps a second from every sampled NPC,
and a p99 of the calls under 50 ms. **Every run below was on a shared host with 32 cores and a load average of 25 to 45**, and none is left out, but for one under the profiler (9.91 steps, 49 ms).

| NPCs | Style | Build | Seconds | Steps a second | p99 of calls, ms | Writer's cores |
|--:|---|---|--:|---|---|---|
| 10,000 | `everyRow` | first | 10 | 9.99, 10.02, 9.99, 10.01 | 22, 25, 22, 28 | 0.76, 0.72, 0.74, 0.72 |
| 10,000 | `everyRow` | tuned | 10 | **9.69**, 9.98, 9.98 | 45, 26, 40 | 0.64, 0.71, 0.68 |
| 10,000 | `everyRow` | tuned | 30 | 9.99, 10.00 | 30, 20 | 0.66, 0.65 |
| 10,000 | `everyRow` | tuned | 90 | 10.00, 9.99, 10.00 | **73**, 36, 39 | 0.63, 0.64, 0.57 |
| 13,000 | `everyRow` | tuned | 30 | **9.58** | 44 | 0.73 |
| 6,000 | `everyRow` | tuned | 15 | 9.99 | 19 | 0.53 |
| 6,000 | `everyZone` | first, tuned | 10, 15 | 9.94, 10.01 | **53**, **97** | 0.50, 0.44 |
| 10,000 | `everyZone` | first | 10 | **0**: too many steps | 40 | 0.46 |
| 10,000 | repeating timers | first, tuned | 10, 30 | **9.68**, **9.51** | 35, 36 | 0.91, 0.79 |
| 10,000 | timers that set themselves | first | 10 | **9.23** | 33 | 1.06 |
| 10,000 | timers that set themselves | `1f32755` | 10, 30, 30 | **9.11**, 9.97, **9.78** | 37, 27, 26 | 0.86, 0.86, 0.83 |
| 6,000 | timers that set themselves | `1f32755` | 15 | 10.01 | 23 | 0.62 |

Ten of the twelve runs of `everyRow` with 10,000 NPCs met both bounds. After the p99 of 73 ms we looked for a stall once the log begins to be trimmed. The next two runs printed the p99 of each tenth, and had none over 47 ms,
so we take that run for noise from the host, without proof. The last of them kept its data in memory, and was no faster.

We had expected the old way to stop near 6,000 NPCs. With a timer on each NPC it comes close to 10,000, and the limit of 6,000 matches one loop over all of them.
So most of the latency is won by slicing, and `everyRow` saves a quarter of the processor time beside that.

The profile is flat, with no function over 6%. Two changes made the tuned build, and together saved 7% in runs by turns:

- A pass prefetches 32 rows at a time. Cache misses on the table of rows had been 5%.
- QuickJS frees a hidden class with its last object, and a run leaves no objects. So each run built the classes of its row again, one property at a time. The runtime now keeps specimens alive, which helps calls too.

## The period of an upgrade

Release 0.2 kept only a tick's last run in each zone, and a row took no record over a border. So its data cannot say which rows have had their run in the present period, and T1 allows only one.

| Option | What happened |
|---|---|
| Count an old tick as having run for every table, and let rows carry that | Built and undone. A walking player ended other tables' passes ([logic-1481](bugs/logic-1481-walker-ends-a-pass.md)), and deleted rows kept records ([logic-1582](bugs/logic-1582-periods-of-deleted-rows-fill-memory.md)) |
| Each zone lists its old ticks, sends the list ahead of rows, and leaves out the rows that have crossed a border | Commit 23e19fe7 has it, in about 140 lines. A zone cannot list a tick that it never ran and that the game lacks just then, so [logic-2500](bugs/logic-2500-row-is-ticked-twice-at-the-upgrade.md) remained |
| Each zone notes when it first runs under this release | Not built. An idle zone may first wake days later, and would skip a period then |
| **One time for the world, in the map** | `ticks_from`. No `everyRow` runs in a period that began before it, however rows have moved and whatever was published |

A new world's `ticks_from` is zero. The directory gives its own time to a map that has none, once other clocks confirm that time. All servers stop for the upgrade, so every earlier run came before it. Until its node's map has the field, an `everyRow`
looks again every 500 ms and does not use up its period. An `everyZone` is not held back, because a zone's own last run was always recorded.

The price is that rows miss one period if they had not had its run. A world that 23e19fe7 founded pays it too, although its records are whole: its map does not say which release founded it.

A backup's segments store the field and a restore copies it. Otherwise every restore would look like an upgrade, and cost the rest of a daily tick's period. An earlier release's backup has none, so the restored directory adds its own time.

`postcard` has no optional fields, and a directory's snapshot has commands right behind the map, so the field could not go at the end. A map's version comes first and is never 0, so a leading 0 now announces the field (`model/src/map/encoding.rs`).
The zones' lists still decode, and are ignored.

## No period is lost

`elapsed` used to count from the writer's previous pass. A row that was in transit as a pass began, or that arrived between two zones' passes, lost that period for good. So did every row in a failover. Twenty players who crossed a border twice a second lost payments with no fault anywhere.

| Option | Verdict |
|---|---|
| Run a row when it arrives, if it has missed the pass | It does nothing for a long transit or an outage, and a pass would no longer be in order, which the record of its last run relies on |
| Store each row's last turn | An idle run would have to log it, or a million idle rows would all be out of date |
| Count from the last run that changed something | A player who had stood still for an hour would make an hour's step |
| Only a row that has moved counts from its own turn | A daily reward would survive an outage only for those who had just crossed a border |
| **Spans of rows for the zone, and an entry for each row that differs** | Chosen. The spans are noted once for each batch, so an idle world still logs nothing |

A note for each transaction would have doubled what a pass logs beside its changes. Notes belong to batches anyway, so the writer adds this one as it closes a batch, and only the spans that have changed.

Two cases were not obvious. A row that is made just after an outage must not be paid for that outage, so it gets an entry too. And a zone whose clock is behind must skip the periods that another zone's `elapsed` has covered, though no run took place in them. It does so for up to 10 s, which is the bound on clocks.

A third case was found by seed 90 of `--focus ticks`. A row arrived after the pass of a period, the clock went back by 265 ms, and the row was run for an earlier period. Its own entry was then dropped in favour of the spans, which were two periods ahead, so it lost those. The entry now goes only once the spans agree with it.

A run that throws uses up its turn. Otherwise a step that had left the world would grow with each period, and never succeed.

This gives up a documented rule, that the world does not jump after a failover. A game can bound a long `elapsed`, but could never recover a short one. One history cannot be told from an outage: a zone whose runs change nothing, that commits nothing else, and that then fails over. Its next run stands for that time again, of which nothing had taken effect.

## Checking

T1 and T2 are in the checker. A log cannot show a run that is missing, since idle runs are not logged. So each function of the simulator's game (`--focus ticks`) changes something a fixed number of times,
and a seed fails unless all of them get there. The simulator finds three planted bugs: a tick that an exception ends, a period that is run again after a failover, and a zone that starts twice.
Seeds draw this game only under that focus, so that the stored seeds keep their meaning.

## Not covered

- A row that is in transit as a pass begins has no run in that period, and its next run stands for it. One that comes from a zone whose clock is ahead waits out the periods that it has had there.
- A tick that a failover has skipped is not counted as late, because the new writer cannot tell it from one that was idle.
- At about 75 bytes a step, 10,000 NPCs add 7.5 MB a second to the log. Once a zone's retained log is over 1 GiB, its ticks are slowed to fit the room that is left.
- A search in a run looks at every row that the run has written, so an `everyZone` that searches and writes for each of thousands of rows takes quadratic time.
- The checker wants a repeating timer to have been set within its record.
