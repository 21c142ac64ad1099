# Sharing a node's thread between ticks, calls and logic that runs away

## The problems

One rule served for all slow logic: runs of 2 ms or more got a quarter of the thread. That was too little for ticks, and too much for endless loops.

- A search of 1,000 tiles takes about 2 ms. Once such runs had their quarter the whole tick waited, so 2,000 monsters ran at 1.3 Hz on a core that was half idle.
- An empty endless loop takes 30 ms to use up its steps, and nothing else runs meanwhile. With 300 such timers, other zones' calls met one at each step of a commit.

## Ticks

A turn gives ticks 0.5 ms, and the next turn follows at once. A fixed slice would leave ticks a tenth of a thread that calls keep busy, so the slice grows to the time that other scripts have had.
Zones take turns by the time that they have used, and not by slices, or a zone with long runs would get many times the share of one with short runs.

We did not exempt ticks from debts altogether. A tick of 40 ms runs would then hold the thread all the time, and each of a commit's turns would wait for one.
A run owes only what it takes beyond 5 ms, so there is no length at which a tick's rate falls suddenly.

## Logic that runs away

| Option | Verdict |
|---|---|
| Interrupt a run, and resume it in a later turn | This alone would remove the harm. But a run borrows its shard in the middle of a poll, and the node's zones share one engine. Not built |
| Try a suspect run on another thread, against a frozen shard | It needs a second engine and its own indexes, and its verdict rests on old rows. Not built |
| Give a function that has run away a smaller budget | A sound run of 5 ms would fail, and a timer has no second chance |
| Make the whole function wait | One guest could take a call or a handler from every player of the zone for seconds |
| Make its payers wait | Chosen. Such runs get 0.5% of the thread, so they delay fewer than one call in 100 |

The first 0.5 s of a function's endless runs in a zone are held only to the quarter, so a developer who repeats a bad call gets its rejection and not a wait.
Rows that each pay for one endless run would never wait as culprits. So at 1 s all the function's runs wait that no caller pays for.

A start hook's first try cannot wait like that, since its zone waits for it. Those get half of the thread ([logic-2412](bugs/logic-2412-first-tries-take-the-whole-thread.md)).

## Placement

Once writers were placed by processor time, slow timers or start hooks that began in all zones at once made the directory move writers. Each move wipes out a zone's debts, and gives its start hook another first try.
So the time that a function owes does not count for placement, unless it is a call: [long searches by calls](placement.md#by-processor-time) are what that placement is for. The price is that a zone whose timers or messages are all slow looks lighter than it is, by up to a quarter of a core.

## Measured

Three nodes had a core each, on a machine that was overloaded by other work. A zone on another node shows what that alone costs.

| | Before | After |
|---|--:|--:|
| 2,000 monsters with searches of 1,000 tiles, at 10 Hz | 1.3 Hz, core 47% busy | 9.8, 9.9 and 9.7 Hz, at 62 to 72% |
| 8,000 monsters that only move: processor time for a run | 9.4 µs | 10.0 µs |
| 300 endless timers, from 4 s on: p99 of another zone on that node | 76 ms | 17 and 8 ms |
| The same, of a zone on another node | 12 ms | 13 and 9 ms |

We have not traced the 1 to 4% of periods that the monsters still miss.

## Not covered

- Each endless run still delays the calls that come during it, by 30 to 250 ms. So does each of a function's first runs, for about 2 s.
- A caller's first endless run in a minute does not wait. Many new guests can therefore still take a quarter of the thread.
- Slow runs that stay within their budget keep their quarter.

## Review

- **A throttled tick stopped the rotation of its zone's ticks.** A busy tick behind it then took every slice, and a third made 128 of its 6,000 runs. The rotation now begins after the last tick that ran.
- **Sound rows pay for rows that run away.** With one endless row in an `everyRow`, a sound row had 658 turns in 75 s. With 50, it had none for the last 62 s, where the earlier rules gave it one at least every 15 s.
  Each endless run costs the pass 6 s or more, and a row's blame ends before the pass does. A publish ended the wait at once. A tick has since come to [remember those rows](bugs/logic-2412-first-tries-take-the-whole-thread.md#a-ticks-sound-rows).
- **The cluster test of endless scripts forbade all elections,** and failed in 4 runs of 6. The flood makes its zone the busiest, so the directory moves another zone's writer, as `b9551da5` also does under such a flood.
  Leaving endless calls out of the load did not help (10 failures in 18). The test now allows one election for each writer that the map has moved, and none for the flooded zone.
- Two zones with heavy ticks got a node each, and the counts of writers were the same after a kill and a restart.
