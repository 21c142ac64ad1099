# Reading the log from a backup

The nodes keep 60 s of their logs, and `zonedb log --after` took one position for all shards. So nobody could ask where an item went, or feed a warehouse without loss.
The backup already had every transaction for seven days. `zonedb log --from` reads it, and no stored format changed. [The manual](../docs/operating/history.md) has its promises.

## Finding losses

A backup can lack transactions through an expiry, a lost or damaged segment, a broken log, or a change of timeline. The backup's own list of gaps does not answer the question, because it is about restorable moments.
An agent that is away for 30 s leaves a gap in the moments and none in the log. A quick restart of all nodes does the opposite.

So the reader has one rule: each shard's batches must begin where the cursor is, and end where the segment's catalog says. What lay in between only supplies the cause.
A damaged segment that held no transaction is then no error, and an idle shard's loss is found at once, without waiting for its next batch. The cursor has each shard's last logical timestamp, which shows a position that was used again.

We guessed that a restart of every node would always be a gap, or never. It depends: the stored backups of earlier releases continue exactly across their restarts.
In that of this release, shard 0 commits 32 transactions before the new timeline's first snapshot, and nothing stored says that they are empty. The reader reports them.
The cure is for a new timeline's agent to copy the log from where the earlier one ended. That was not tried, because a log that differs there now marks the backup as diverged, which would be wrong for a copy of a world.

## What a row owns

An update has only the columns that changed, so it does not name its owner. Restoring the world at `--since` would say, and would take the memory of the whole world.
Instead the snapshots are loaded a few at a time, and only the owned rows' ids are kept, by shard. Arrivals and departures have whole rows, so each shard's own log keeps that set right, and no order between shards is needed.
The snapshots also give each shard's game version, which its log then raises. The log does not say where in a batch that happens, so the later game names the whole batch.

## Moves and order

A departure has the old and the new row, so it becomes the update, and the arrival and the release are dropped. Nothing has to be matched between shards.

Shards are copied at their own pace, so a sword's change in one zone may be stored before its earlier change in another. With `--row`, lines are held and sorted by logical timestamp until a restore point covers them.
In three trials with `--follow`, a line came 1.9 to 2.1 s after its call that way, and 0.7 to 0.9 s after it with `--tables`. A busy row always has lines that are held, so no cursor could be saved, and `--row` takes none.

## Speed

All figures are from debug builds, on 32 cores with a load average of 110 to 340, so processor time is the better guide. The backup had 2.0 million ticks of 8,800 rows, in segments of about a second.

| Version | Every line: time, processor time | Memory |
|---|---|---|
| One thread makes the JSON, and 16 segments are read ahead | 21 to 31 s, 19 to 26 s | 331 to 348 MB, and 411 MB with `--tables` |
| Several threads make it, and about 16 MiB are read ahead | 14 to 16 s, 23 to 24 s | 195 to 210 MB, and 175 to 224 MB with `--tables` |

The two changes were measured only together. The first version printed about as fast as that world committed, so it could never have caught up.
A transaction that is filtered out costs 0.7 µs, since its cause is not decoded unless a later one in its batch is printed. A printed one costs 12 µs, which goes through a tree of JSON values that the live log shares. Writing the text directly is the next step.
A backup five times as long took the same memory.

## The test of the cursor

Half of the ten killed runs write to a pipe that nobody reads, so they die with lines that they have not flushed. With the cursor saved before each segment's lines, that test reports a missed transaction.
