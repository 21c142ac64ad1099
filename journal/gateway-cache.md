# A gateway waits for memory

## The problem

At 2,500 players a core a gateway's round took 50 to 90 ms, and half of it was our own code, with no function above 5%. By line,
though, the profile was not flat. Nearly every hot line was the *first read* of something: a connection, its queries, a bucket, a row,
the allocator's free list. A round passes over some 20 MB of sockets and connections, so nothing is left in the cache by the next.

## What we did

Shares are of all nine gateways in `world.toml --gateways 9`, by `perf` on a busy 32-core machine, one run each.

| | Before | After |
|---|--:|--:|
| Following a stream's queries and anchors. The sweep now fetches three connections ahead, one pointer deeper for each | 5.8% | 4.1%, and 1.2% for fetching |
| Rows that enter and leave a view. All its buckets are asked for before the first is searched | 6.7% | 4.8% |
| Finding a socket for a frame | 1.0% | 0.3% |
| Taking transactions into mirrors. A lone update is read where it lies | 7.5% | 6.4% |
| **Our own code, over the kernel's** | **1.01** | **0.81** |

A frame's parts now lie on a shelf that is used again, and a picture's rows go straight into their mirror. A teleport no longer
mirrors the props of zones in which it sees only players.

On a quiet machine, `world.toml` cut to 20 s, in this order:

| | View p50 | View p99 | Frames a second, median gateway |
|---|---|---|---|
| Before, `3bef430` | 55, 49, 55 | 122, 98, 111 | 50,000, 56,000, 51,000 |
| After, `37d3451` | 44, 46, 50 | 84, 91, 106 | 60,000, 62,000, 57,000 |
| After, with fat LTO and one codegen unit | 44, 46, 50 | 85, 93, 109 | 61,000, 59,000, 59,000 |

**A wrong guess:** LTO. One noisy profile had suggested a fifth off our own code. It gave nothing, as it should for code that waits for memory,
and it made the build three times as long. It is not used.

Those runs also showed what sets the p99: not the mean gateway, but the one or two whose cores are slow just then. In the worst run seven
had rounds of 47 to 59 ms, and two of 81 and 83. See [regions](regions.md).

## The write itself cannot be made cheaper

That leaves the kernel with most of a gateway. A throw-away program wrote 200 bytes to each of 2,000 loopback sockets in each of these ways
by turns, 150 times, with readers on other cores. Medians of three runs on the busy machine, in microseconds a write:

| `send` | `io_uring`: 32 to a call, registered files | `send`, with Reno in place of BBR |
|---|---|---|
| 10.19, 10.24, 10.83 | 10.20, 10.12, 10.71 | 10.17, 10.13, 10.74 |

So the system call is a hundredth of it. Half is the *receiver's* TCP, which loopback runs on the sender's core, and the rest is the
socket's own cold memory.

## Comparing small changes on a noisy machine

Runs differ by far more than these changes could gain. So one run took turns among them, by the wall clock, every 400 ms, and each gateway logged every
round. With no change at all the five shares came within 1.6% of each other. `world.toml --gateways 9` for 30 s, on a busy machine:

| | Microseconds a frame, all told | Of which the write |
|---|--:|--:|
| As it is | 20.5 | 11.8 |
| The bots nap for 1 ms, not 0.2 | 19.9 | 11.6 |
| Frames for 2.4 ms between looks at the sockets, not 1.2 | 19.9 | 11.7 |
| A lane's writes in the order of their sockets | 20.3 | 11.7 |
| Writes once a turn, not after each lane | 21.0 | 12.1 |

The two that gain take 2 ms off a round, and add about as much to each call. None was kept.

## The last queue that doubled

`one_zone.toml` missed its bound on acknowledgements once, on a busy host, and the host was the easy thing to blame. But in all three runs the p99 jumped in the same
seconds, 7, 14 and 29, each time about twice as high: 48, 94 and 141 ms in one. So did the gateways' memory. A mirror's events already grew in chunks, but the index
over them was still a `VecDeque`, 13 bytes an event, and every gateway copied it into fresh memory at the same moment.

| Three runs each, on one busy host, but not by turns | Ack p99 | View p99 |
|---|---|---|
| A `VecDeque`, `077a67e` | 54, 35, 45 | 63, 44, 54 |
| **Chunks of 16 blocks,** `547f7fa` | 22, 21, 24 | 29, 27, 31 |

The three jumps are gone from the one run that we looked at by the second. `world.toml`'s zones are too quiet to gain. An older report had the same jumps, and passed, so nobody had looked.

## Reasoned, and not built

- **A deadline for each client**, counted from its first unsent change, in place of a turn. At 80 changes a second it would save a fifth of the frames
  for the same longest wait. But a stream learns of a change only by looking, and the extra looks would cost about what the writes saved.
  Nor does it help the mean wait: a deadline of 50 ms gives 30, and turns with as many frames give 31.
- **Applying a zone's batches just before its watchers' turn.** A zone is watched from three stretches of the sweep, so it would be visited
  nearly as often as now.
