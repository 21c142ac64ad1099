# Tracing views

## The problem

The run of 400,000 players in [whole-world-limits.md](whole-world-limits.md) had a median view of 261 ms and a p99 of 17 s, and its report could not say why.

- Its stages were the servers' histograms. They overlap, some are round trips, and none follows one call to one view, so they did not add up to `view_ms`.
- A histogram's p99 is not the time that the slowest *views* spent there.
- They covered the faults too, and summed a gateway's six threads, of which one was late.

## The options

| Option | Cost | Why not |
|---|---|---|
| More histograms | Nothing | They give means, but cannot say which phase held a slow view |
| A trace id in calls, entries, feeds and frames | Changes stored and public formats | Every layer would carry it, and a frame has many transactions |
| Only what the bench knows: sending, the log's time, the answer and the view | Nothing | All that follows the commit stays one lump, and that was the part that took 17 s |
| Sample by position, and join afterwards | One remainder for each answer, one look-up for each frame, and an entry in a node's map for each request | Chosen |

A position is known to the writer, to the caller's gateway and to every mirror, so all can choose the same transactions without being told. Gateways are given the observers' keys.
A mirror's history already has the time at which each batch came, so the wait for closings is worked out when the frame leaves, with no hook in the making of frames.

**A gateway marks every sampled position that an observer's frame passes, whether or not the frame shows it.** Short updates give their positions only relative to earlier frames, so it cannot cheaply tell.
By estimate only one mark in seventy is used among 400,000 players, which is why N grows with the observers and the duration: it is 324 for 150 s of the whole world.

**Edges make no marks.** An edge learns a call's position only with its answer, and does not know its clients' keys. The stages divide those two phases, by their means.

**A slow host need not show stolen time,** as when it shares a core's other hardware thread. A gateway's time for each unit of counted work cannot show it either, because towns cost 2.5 to 5 times their counted work.
So each machine times one fixed sort a second. The thresholds of the causes are guesses, and the report prints the figures beside each verdict.

## Checking it

`workloads/slice.toml` on one machine of 32 cores, with 19,000 players and N at 191, made about 220 MB of marks. All 38,701 sampled views were traced.

| Milliseconds | Typical | Slowest 1% |
|---|--:|--:|
| All 7.4 million views, by the bots | 94.8 (p50) | 265 (p99), 321 (p99.9) |
| The traces | 94.1 | 290 |
| Of that, the wait for the watcher's turn | 59.9 | 237 |
| Gateway to the watching bot | 20.2 | 38 |
| The seven other phases | 14.0 | 14.5 |

The histogram of "oldest change to frame" had a mean of 120 ms in that run, which is more than the whole mean view of 105 ms. It times a frame's oldest change, and not its average one.

Marks took about a tenth of a gateway's profile where every bot made 20 calls a second, so N now grows with that rate. Otherwise their cost has not been measured by itself.

## The bots' own delays

Observers' sockets have `SO_TIMESTAMPNS`, so each of their frames has its wait from the kernel to its being applied. Each call has its lateness. The report gives every view without those two, beside the measured one.
TCP keeps only the stamp of a read's last bytes. An earlier frame is dated no later than the poll that announced it, so the correction errs low, and the report counts such frames.

With bots that were denied their cores for a third of the time, it took the p50 from 135 to 121 ms, and the p99 from 264 to 251. On a quiet machine it took off at most 2 ms. Its tests were not run without it, since they read its figures.

## Wrong guesses

The calm window first took every call that was scheduled in it. In the next run of 400,000 players, 70% of its slowest views had been held up during the first fault, just after the window. It now takes only views that ended before that fault.

The first log of starved streams took a parked stream's last frame or heartbeat for its last progress. But a stalled stream stays parked and keeps its heartbeats, so the log would have missed just the streams that it was for. Its test showed that.
