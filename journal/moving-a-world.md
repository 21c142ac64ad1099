# Moving a world

An export and a load are the only way to give a world another grid, and they carried only rows. In a world with 50 auctions, every command succeeded, and all 50 stayed open for good.
Only the manual said that an export had no timers.

We went through every field of a shard's system state. Each is now carried, refuses the export, or means nothing outside its world.

| State | Verdict |
|---|---|
| Timers, in a shard or in an envelope | Carried on their row's line, and for shared rows in `shared-tables.json` |
| The cursor of idle runs | Folded into each repeating timer's time, as a new writer does. Otherwise a timer would fire twice for one time |
| Ticks' last runs | Carried: the latest period of each tick on a file's first line, and each row's last turns on its own |
| Leases | Carried as `online`. Without a row, they refuse the export if the game has an `onDisconnect` |
| Records of calls | Replaced by one time: the new world answers *unknown* to calls that were born before its last load. A shop's retried HTTP call had run in both worlds |
| Counters and histories of keys | Carried in `keys.ndjson`. Only keys that rows still named had been reserved |
| The registry of accounts | Carried, as before |
| Dead letters | Written to a file. All that a world can do with one is print it |
| Messages in outboxes, deferred, parked, set aside or early | Refuse the export |
| Start hooks that have not succeeded | Refuse the export, since `--for-load` would use them up |
| Rows in transit, withheld owners, staged uploads | Resolved by the cut, as before |
| Trails, pointers, numbers of envelopes, acknowledgements of ordered messages, events, pending kicks, jobs | They concern only the old grid or its connections |

## Where the timers go

| Option | Verdict |
|---|---|
| A file of timers, loaded after the rows | It needs a job of its own, must chase rows that have left their homes, and is forgotten by every script that loads the `.jsonl` files |
| **On the row's line, committed with the row** | Chosen. The record that makes a row once makes its timers once, and they travel to the row's zone as any row's do |

Arguments go by name, since each world numbers a handler's parameters by its own history. Keys in them are reserved like those in columns.
The parts of a job keep their encoding, and the timers travel beside them, so a job that an earlier release began can be finished.
A shared row's timers are a held job that is named by their hash, so sharing the file again does not set them again.

## Holding them until the last load

A timer that fires while other tables are missing loses its work, and may generate a key that a later file has.
We first thought of making every handler of the `--for-load` game throw, since a single timer then waits for a publish. But a repeating one would have used up its time, and 200,000 timers would each have failed in the log.
So the writer knows that a game is paused, and fires no timer and runs no tick.

That replaced a trick in JavaScript, by which each slow tick used up every period that it saw under `--for-load`. A world that was exported at 23:58 and published at 00:05 lost the new day's payout by it.
Now the load records the period in which the tick last ran in the old world. That is what a failover goes by too.
At first that was all, and `elapsed` then left out the time that the move took. So each row brings its last turn, which also makes up for a pass that the pause has cut in half.

## Messages are refused, not carried

Carrying them needs a lossless form for a reply's untyped value and its stack of open requests, chains of ordered messages under new ids, and a line for a message whose two rows are both gone.
All that would serve work which ends by itself in milliseconds. But a game whose ticks send messages may never have a quiet moment, so a refusal alone would have made it immovable.
The same pause, as `publish --pause`, lets such a world come to rest. A handler that sends to itself for ever must still be changed first.

The export tries later moments for 3 s before it refuses. `--tables` is how scripts read a live world, so it is not refused. Its lines say that they are incomplete, and a world that is being moved refuses them.

## Not covered

- A new zone that joins several old ones counts an `everyZone` from [the one that held its centre](bugs/lock-2-move-loses-a-ticks-lag.md).
- The old world is not stopped by its export. What it does afterwards is lost, which is why the manual stops its gateways and pauses it first.
- `zonedb status` does not say that a game is paused.

## What it costs

These are times of the command on three nodes, from 4 by 4 zones to 6 by 6, with rows of about 100 bytes of JSON and a timer on every fifth. The build was the tests', and the 32 cores had a load of over 100, so only the ratios mean much.

| Rows | Timers | Export, three runs | With `--rows-only` | Load |
|---|---|---|---|---|
| 1,000 | 200 | 6.8, 0.32 and 0.28 s. The first was not traced | 0.23 to 0.26 s | 0.21 s |
| 100,000 | 20,000 | 1.0 to 1.2 s | 0.9 s | 1.9 s |
| 1,000,000 | 0 | 8.5 to 9.6 s, 650 MB | | 17.9 s, 105 MB |
| 1,000,000 | 200,000 | 8.7 to 9.2 s, 820 MB | 6.7 s | 14.4 s, 220 MB |

We killed a load of the largest after 122,000 rows, and ran it again. After the publish, each of the 200,000 timers had fired exactly once.

For a million rows without timers, in two alternating runs against the build before, the load took 26.6 and 25.8 s against 23.3 and 22.7, and the export of the loaded world 660 MB against 450.
By reading, that is the price of the time before which calls are *unknown*. A row of a table that has calls takes it along, as an empty record, when it leaves its home for its zone. Any row that moves in an old world does the same.
Leaving that record out would need each shard to know that all others have the same time, which is one more special case in every departure. We kept the cost.

Of 52 variants of a file with timers, as editors and other programs save it, none was misread. One fair one was refused, with an interval of `5000000.0`, and is now read.
