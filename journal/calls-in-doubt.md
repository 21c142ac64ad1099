# Calls in doubt, and the backup's moments

## The problem

A shard that stopped in the midst of a commit left a gap in the backup of the whole world, for as long as it had no writer ([backup-240](bugs/backup-240-one-shard-makes-a-gap.md)). A busy shard always stops so. Two histories look the same:

1. The writer and a follower have stored a call. The writer commits it, answers, and is destroyed before it tells any server.
2. The writer is destroyed just before its own sync. The next writer commits the call at the end of the outage.

B2 required a moment of the outage to have the call in the first, and to lack it in the second. But the call had *run* before the outage in both, and does take effect in both.
So B2 now dates such a call by when it ran, and one moment serves both histories.

## How the agent knows when it ran

| Option | What became of it |
|---|---|
| The transaction's `ctx.now`, against the agent's wall clock | It would make the agent's clock more than a label. One that is an hour ahead would put later calls into every moment |
| Followers report the ends of their logs in each survey | Exact, but it fails just when the only replicas with the call are down, which is most long outages |
| The new writer reports how long ago its predecessors' last transaction ran, by the logical clock | Chosen. That clock runs at the monotonic rate, and no wall clock is involved |

A moment that ended at least 250 ms after that, and before the takeover, gets all of the predecessors' transactions. Earlier moments of the outage are dropped as before.
They exist only if the old writer went on out of the agent's reach.

Our first version kept the moment's own limits for the other shards. That is right only if the date is. A transaction that ran later than its stamp says could depend on something beyond those limits, and the restore would take that for lost history.
Such a moment therefore has the limits of the survey after the takeover, and waits for the logs up to there. A wrong date can then make a moment late, but never inconsistent.

## What is left

The backup is behind while the shard has no writer, since nobody knows yet which of its last calls will survive. Only the last 600 moments are filled in. Both are reported.
