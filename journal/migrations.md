# Migrations while players play

## The problem

A publish could only add. A trial of an RPG found every rename, retype and drop refused, and dead columns counting against the limit of 63. Its only way to backfill,
`onZoneStart`, missed 1 to 8 moving rows in 15 of 20 publishes, in silence. No zone can know that it has seen all its rows, since one may be in any queue. So the row must know.

## Where a row keeps its count

| Option | Verdict |
|---|---|
| In the row's metadata, beside its timers | Mirrors, border copies, shared tables' copies and logs carry only cells, so each would need a new field |
| A field of `Row` | Every game would pay for it in every log and message |
| A hidden column | A full table that drops one column could then add none. Nor could a reader tell the count from a dropped column's old integer |
| **A prefix of one cell's value** | Chosen. It has a tag of its own, which decoders reach only on their slow path. It takes an unused id while there is one, and otherwise shares a column's |

The first three were reasoned about and not built. A mark takes 3 bytes in a row of a table that has had a revision, and nothing elsewhere. Other games pay one test of an `Option` at each read and two at each write.

## What needs no rewrite

Ids stay through a rename. `Field::default` has always meant what an absent cell stands for, so it stays too, and a changed default is only what new rows are given. Indexes, filters and orders
already compared integers and floats by value, so a float column simply admits integers.

## Never reading an old row

| Option | Verdict |
|---|---|
| Stop the zone until it has migrated | A zone of a million rows would stop for seconds, and a neighbour's copy would still be old |
| End a run at an old row, migrate that, and run again | Quadratic for a run that gets rows one by one, and a run that picks rows at random might never end |
| **The runtime migrates each row as it hands it over** | Chosen. The function is pure, so it may run for any number of reads. It has its own steps, so a search that fitted the budget still fits |

An index has stored values, and the function may change any. A search by an index migrates the zone's remaining rows itself if they are at most 256, and otherwise waits. In the run below such a call
was refused after 1.5 s. That led to `keeps`, by which a migration promises to leave a column alone. It is not the default, because a broken promise makes rows unreadable, and a wait does not.

A row whose migration throws could have been left out of searches. A game would then count an inventory wrongly, in silence. So the run fails, and whatever can wait does.

## Queries

Gateways run no script, and translating mirrors and their histories would have touched every hot path. So queries read stored rows, and the rewrite is an update. A retyped column takes a new id, and ids that
were never used go first. We first thought that this made it safe to show rows before their rewrite. It was not: a filter read the new column's default, and [revealed secret rows](bugs/leads-1-queries-read-unmigrated-values.md).

| Option | Verdict |
|---|---|
| Leave out the rows that are behind | Results would lack rows in silence, against R1 and R4 |
| Wait until the migration has finished everywhere | Nobody knows when that is: a mirror may lag, and a stopped zone may hold a row in transit |
| Wait for whole zones | One failed row would stall every player of its zone |
| Give a new snapshot whenever a query meets such a row | It would reset queries that no publish has changed, and lose their events, against S2 and S6 |
| End no frame while a row in any query's scope is behind | Built first. Queries that no publish had changed [were reset](bugs/cuts-4-migration-resets-a-client-within-the-retention.md) and [frozen](bugs/cuts-5-one-failed-row-loses-a-bystanders-events.md), and since S2 owes them old values, a new filter was shown those too |
| Record in the schema which queries are newer than a migration | It needs a new stored record, and so `finalize` |
| **The same wait, only for subscriptions that are newer than the migration** | Chosen. The token says which migrations those are |

To such a subscription, a row that is behind matches nothing within the frame that follows the wait. An older subscription's query is unchanged, so an old value means to it what it always did.

Mirrors assume that no update takes a cell away, so a dropped cell becomes a null, of one byte.

## A migration is its own transaction

A run's write used to carry its row's migration, so the migrated value was in no log ([tally-3](bugs/tally-3-events-lost-behind-an-unmigrated-row.md)).

| Option | Verdict |
|---|---|
| Have the run wait for the sweep | Every call of a zone with a million rows would wait for 20 s |
| Migrate a row when a run reads it | The draft cannot log, and a search would rewrite all that it visits |
| Log the migration and keep the plan | The plan has the position in its messages' ids, and cells that were patched against the old row |
| Log which columns the run has written | It changes the log, and gives no value to a row that is deleted |
| **Give the plan up, log the migration, and run again** | Chosen. The writer puts its random numbers back, so a run that picks rows at random picks the same ones, and is made just twice |

The repeat is inside `Transaction::run`, so no kind of run knows of it. The caller may already have noted that it takes a message. So the migration must not close its batch, or a failover between the two batches would lose that message.

A deletion reads no row, so no budget bounds what it would have migrated. One attempt therefore migrates for at most 100 ms or 8 MiB, and the run waits for the rest. Rows that merely travel with their owner are left to the sweep, since their values do not change.

We first took the writer's part for the whole fix. But a node may get the game after a gateway, and goes on changing old rows meanwhile. The gateway must therefore notice a change that is not a migration, and say so.

| Where a result is replaced | Verdict |
|---|---|
| If any zone of the frontier has such a change | A view of one corner of a lagging zone would be replaced at every frame |
| In the walk, as each change is judged | Filters hide those changes before the walk, and crowds share their sections. It would also cost the hottest loop a test |
| If a row comes into the scope that way | Built first. Two tests showed that it reset a client for a row that had only walked in, and that its migration would have shown |
| **If the mirror's index of old rows has such a change anywhere that the scope has been in the frame** | Chosen. A frame pays one test of an empty list |

A run that deletes a failed row and inserts its key again logs an update that raises the mark, just as a migration does. A query would be aimed by it too early, so that run is refused.

## Numbers

A million rows had a name split in two and a number doubled, on 3 nodes and a gateway that shared 9 cores with 8 Python clients, with the data in `/dev/shm`. Other cores were busy with builds.

| Zones | Time | p99 of calls before | During | Slowest |
|---|---|---|---|---|
| 64 | 6.1 s | 15 ms | 53 ms | 114 ms |
| 1 | 19.9 s | 17 ms | 29 ms | 134 ms |

On the shared disk they took 3.6 s at a p99 of 72 ms, and 19.0 s at 40 ms. Each figure is one run. A writer lists its old rows in one pass, which is probably the slowest call of the single zone.

## What went wrong

The runtime at first left marking to the shard. A row that it had migrated for an index came back from the search unmarked, and was migrated again for the same read. A unit test found that, and the
simulator's game, which had only counted those rows, now inspects them too.

## Review

A second model tried the feature on real processes. Seven publishes in a row each reused a column id, while 150 rows and an owner of 6,000 crossed borders, two nodes were killed and one was paused.
The logic, seven kinds of query, a resuming JSON client, the TypeScript client, exports and restores to moments in between showed no wrong value, also on a folder from 23e19fe7.
Throwing and endless migrations under kills, waiting timers and messages, a `share` that races a publish, dropping a moving owner's table, and `zonedb dev` with the TypeScript and C# clients behaved as documented.

| Found | Cause | Now |
|---|---|---|
| A game that was rolled back and published again dropped a column without running its migration | The world knew the name | The publish is refused, though [at first not always](bugs/upgrades-4-spent-migration-skipped.md). Running it again would be a guess, since going back to a game that still exports an old migration looks alike |
| `zonedb load` refused every row of a revised table, unless a column carried the mark | The command checked rows without allowing for the mark, and `zonedb test` does not use that code | It uses the shards' check |
| `zonedb log --follow` gave 460 of 8,814 values under a dropped column's name | It fetched the new game only when an id had no name | It goes by the game's version that each feed carries, and so does the console |
| A misspelt or new name, as in `{ first: old.nmae }`, set nothing, in silence. With `--drop` that would lose every value | `undefined` means no change, and `old` has no type to check | The migration fails |
| A row of exactly 64 KiB became unreadable after a mere drop | Its mark counted against the limit | It does not |
| By reading: `unmigrated.ndjson` could show a dropped value under a reused id | Drops before the failing migration were not applied | They are |

Two limits remain. A load that a revision interrupts cannot be resumed, because its digest covers the marks, and its two halves could mean different things.
A migration can take an owner past what it may own: one of 60 MB lost nothing, but its calls were refused while it crossed.
