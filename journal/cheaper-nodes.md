# What is left to save in a node

## The problem

At full size, the way from a gateway to the watcher's mirror [takes 62 ms](where-the-time-goes.md), against a limit of 17. Earlier work had left a flat profile ([cheaper calls](cheaper-calls.md), [a hot zone's writer](hot-writer.md)).
We profiled three nodes again, with call stacks, under a sixth of `capacity.toml`, a quarter of `outback.toml` and an overloaded hot zone. This time we also looked beyond the first minute, and at each second's tail.

All runs had eight cores of a busy shared machine, with data in memory and the checker on. Each pair ran by turns, three times. **Neither change has shown a gain in the time from call to view.**

## The log's thread slept on the loop's lock

The log's thread shares the loop's processor, and interrupts it when woken. The standard channel wakes a receiver while the sender holds a lock, and the receiver needs that lock to sleep again. So each write took four context switches in place of two.
That was about 6% of a node's samples. `crates/storage/src/queue.rs` wakes the thread with no lock held.

| A quarter of `outback.toml` | Before | After |
|---|--:|--:|
| Context switches a second, in thousands | 28.8, 32.9, 31.7 | 21.0, 22.2, 21.6 |
| Nodes' µs a player-second | 601, 545, 626 | 581, 569, 589 |
| Ack p50, ms | 3.67, 3.21, 3.42 | 3.74, 3.32, 3.50 |

Only the switches are beyond the noise. A node with time to spare spends what it saves on shorter rounds.

## Each trim copied a group's index twice

In whole runs of `world.toml` and `capacity.toml`, one or two seconds had an acknowledgement's p99 of about 200 ms, where others had 45. Both were 62 s after the founding, when logs are first trimmed.
A profile of that moment had the log's thread growing raft-engine's indexes of entries. raft-engine shrinks a group's index to fit at every trim, and the next append doubles it. A benchmark of a minute sees only the start of that, and a real node pays for ever.

The index now shrinks only once it is three quarters empty. We had first guessed that all groups double their indexes and logs at once, since they grow at one pace. They did, so their sizes now differ by group. We did not measure the two changes apart, but the second cannot lower a mean.

| 36,000 calls a second in 240 zones, for 80 s | Before | After |
|---|--:|--:|
| Cores of the three logs' threads, before the first trim | 0.199, 0.204, 0.206 | 0.205, 0.206, 0.201 |
| And after it | 0.266, 0.253, 0.264 | 0.209, 0.200, 0.202 |
| The worst second's ack p99, from 52 to 60 s, ms | 55, 13, 52 | 25, 75, 28 |

So the thread costs 21% less in a world that has run for a minute. **The spike has not been shown to be gone.** On this machine a first touch of a huge page often made the kernel compact memory, which caused such seconds at any time.

## Not changed

| What the profile of an overloaded writer showed | Share | Why not |
|---|--:|---|
| The script, with the host's functions | 28% | |
| `memmove` | 10.5% | Nearly half is first touches of the growing log's memory. The rest is spread over a dozen callers, and the largest has 2.3%. A `Message` has 208 bytes and its `Request` 192, so boxing the rare variants would save nothing |
| Comparing a row with its old value, once in the draft and once for the log | 3.9% | The draft would have to carry the result. It would save 2% |
| The benchmark's own traces, which look up every reply | 2.2% | No real node has them |
| The undo records' buffer, which shrinks at each commit | 2.4% | That was mostly first touches too. Keeping its room would keep a bulk load's in every idle shard |

Under ordinary load a node spends 18% on writes to sockets, 14% in the log's thread, 13% advancing replicas and 9% in the script. Only fewer entries and packets can give much, and in a sparse world two thirds of the entries are [closings](needless-closings.md).

## Tests

`logs_that_grow_at_one_pace_are_not_copied_at_one_time`, in the crate `consensus`, and the two tests of `queue.rs`. We did not run the first without its change. The change to raft-engine has no test of its own.
