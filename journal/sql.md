# SQL on one cut

An operator could look at a table only by `zonedb export` and DuckDB, and an export copies the whole world: a table of 100 rows took 274 MB in a world of a million.
`zonedb sql` copies only the tables that a statement names into SQLite, in its own process. [The manual](../docs/operating/sql.md) has its promises.

All figures are from debug builds on `zonedb dev` with 3 nodes and 16 zones, on 32 cores with a load average of 200 to 600. They show shapes, and should be taken again on a quiet machine.

## The engine

An earlier trial built both candidates. SQLite added 2.5 MB and 10 crates, and DataFusion 124 MB, 134 crates and 73 minutes of building, for queries that were ten times as fast. SQLite won.

## Which tables a statement names

The design was to ask SQLite's authorizer. As far as we know it reports no column that only a `USING` join reads, and a table that is missed would be empty, which is a wrong answer without an error. We did not try it.
Instead each table is dropped in turn, and counts as named if the statement then does not compile. That relies on nothing but the compiler.

## The cut

`export` needs whole shards, for their timers and messages, and takes a backup into memory. So the two commands share the reading of backups, the choice of tables, migrations and the JSON of values, but not the live cut.
`operator/src/cut.rs` takes filtered feed snapshots, asks every writer for an empty transaction, closes all shards at the latest stamp of those, and replays each up to it.

- The writers are asked after the last snapshot has come. So a row that its source has already released has arrived within the cut, whatever the stamp of the release.
- A row in transit counts if its destination has not taken its envelope.
- The shared shard applies a large change in steps. A cut that falls between two is taken again. Only a unit test covers that.
- If a later game has written anything, the whole reading starts again, since the statement may then mean other tables.

The test of rows that cross while writers are killed failed within 3 s for each of three planted bugs: no rows in transit, no check of receipts, and no common stamp.
The test of a stopped zone once got an answer, just after it had sent SIGSTOP, and did not in 24 more runs. An answer needs a commit by each zone, so the node had presumably not stopped yet, or the zone had moved. The test now waits until the zone has no writer.

## Players noticed

We guessed that filtered feeds were cheap for nodes, since gateways use them. But a replica picked the rows in one go, on its node's thread.
Sixteen callers made 350 calls a second over HTTP, while statements ran without a break. These are the p99s in ms of three or four windows of 5 to 9 s, taken in turns.

| Rows in the world | Design | No statement | Grouping a million rows | Counting 100 rows |
|---|---|---|---|---|
| 1 million | Four snapshots of a node at once | 18, 19, 13, 14 | 77, 94, 117, 58 | |
| 10 million | The same | 24, 16, 18 | 174, 114, 150 | |
| 10 million | One at a time | 24, 16, 18 | 96, 104, 124 | 157, 112, 224 |
| 10 million | A scan in parts, at 2 bytes of work a row | 23, 19, 19 | 46, 64, 14 | 144, 113, 105 |
| 10 million | A scan in parts, at 12 bytes a row | 15, 8, 9 | 13, 19, 33 | 8, 21, 31 |

One at a time was a change of one line, to `FEED_SNAPSHOTS_AT_ONCE`, and one shard's pause remained. The scan walks the shard's frozen rows under the budget that feeds already have.
Its first price was too low. A poll's slice grows with the time since the last poll, so underpriced work seems to feed on itself. The right price took the small statement from 0.3 s to 0.6 s.

The target is to move the p99 by under a tenth, and **these runs do not show that**. Only auditors' filtered feeds are scanned. Gateways' still pause the node, and could use the scan once it can give a past and condemned rows.

## Left

- `--from` rebuilds all tables of the backup, since a checkpoint can only be decoded whole.
- The feed carries the provenance of all transactions while it is open, because asking for that is what puts a reader behind the gateways.
- A million rows take 3 to 4 s of the command's processor, and it was not profiled. Printing them takes 2 s more as CSV or JSON, and 5 s and 1.5 GB as a table.
- A `where` on the key is not passed on to the shards.
