# Counting each function's runs

Nothing said which function was slow. A node logged one that it throttled, but `zonedb dev` printed only that message's sentence, without the name.
[The manual](../docs/operating/monitor.md#find-the-slow-function) says what `zonedb top` shows.

## Where to count

| Option | Verdict |
|---|---|
| In each shard's writer | Not built. A node would keep a table for each of hundreds of zones, and lose it at every handover |
| In the node's scheduler alone | Not enough. It sees every run and its time, but not how the run ends. A shard may refuse what a run has returned, or put off a run that failed for want of an index. And a call's error has only the caller's wording there |
| Runs in the scheduler, and faults from the shard | Chosen. `Logic::on_fault` is called only for a run that has come to nothing |

A publish replaces the scheduler, so the counts of removed functions go with it, and so do their series in the metrics.
A node keeps copies of its totals from 5 and 10 s ago, so one question gives rates. Two questions from the command would have made the console keep state, and would give no longest run.

A rejection is not a failure, or a busy game's "not enough gold" would hide its bugs. One case is counted loosely: the runtime rejects a message that has no handler or no `.returned()`.
To call that an error would make such a step wait, so it counts as a rejection.

The last error's text is in no label. It may quote any row, `/metrics` needs no token, and each new text would be a new series.

## Cost

These are instructions by callgrind, in optimized builds of a node with one replica, for about 10,000 of Driftmere's `move` from 20 clients. Each build ran once.

| For each call | `1621423a` | With the counts |
|---|---|---|
| `Scheduler::run`, without the script | 80 | 242, of which `count_run` takes 145 |
| `Transaction::run`, without the scheduler | 2,806 | 2,840 |
| `Node::run_request` as a whole | 24,752 | 24,936 |

That is about 190 instructions, or 0.8% of running a request. No clock is read for it, since runs were timed already.
`count_run` looks the name up in a hash table. An index in each `Entry` would spare that, but timers and messages store their handlers by name. It was not tried.
The node copies its figures four times a second, which took 850 instructions for two functions. The series are made only when Prometheus asks.

## Not built

Running dead letters again, and `zonedb call --each`. A dead letter has usually failed on both of its legs, so someone must decide which to run, and the checker counts its gold as gone.
A row remembers a call for only ten minutes, so `--each` needs a stored record of its own to take effect once across a crash. [The guide to purchases](../docs/guides/purchase.md) shows a receipt that does this within a game.
