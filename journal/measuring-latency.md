# How latency is measured

## The problem

The number that zonedb is judged by is the p99 from a call to another player seeing it. There are three easy ways to make
that number look better than it is, and a benchmark falls into each by default.

1. **Waiting for answers.** A bot that sends its next call when the last is answered sends nothing during a stall, so a
   stall of a second is one slow sample instead of sixty thousand.
2. **Starting the clock at the send.** If the bots are behind, the time that a call waited in them is lost.
3. **Timing what arrived.** A change that never comes leaves no sample. The worse the system does, the better it looks.

## What we built

A schedule is a function of the seed and the time alone. Every firing makes a call, however late the bot is, and is timed
from the firing. The clock stops after the frame has been applied to the bot's cache. All processes of a machine read the
same kernel clock, so there is no clock error to state, and parts on different machines time only their own pairs.

The third trap decided the design. We considered three ways to get samples; only the last was built.

| Way | Why not, or why |
|---|---|
| Put the send time in the row, and subtract on arrival | The game would carry columns for the benchmark, `hp` has no room for one, and it times only what arrived |
| Record each delivered change's position, and look its call up in the logs afterwards | No help from the game, but a reset or a stream that stops needs a second mechanism. In `raid.toml` it is 300 million records |
| **Record only each frame's frontier and time, and let the checker say what that frame owed** | About 40 bytes a frame. Delivered, covered by a snapshot and never delivered are one case |

So a sample exists because the *logs* say that a bot was owed a change, not because the bot received one. The checker also
holds the number of changes in each frame against the number owed, so a frame that moves its frontier and brings too little
is a broken promise rather than a fast sample. A test cuts twenty bots' records short, and sees p99 become infinite.

It showed at once. In the first full `storm.toml` the gateways never recovered from the second wave of reconnects, and 3,920 bots
were still behind at the end. The observers' 60,936 undelivered changes made p99.9 infinite, and the run failed on L1. Timing
arrivals would have said nothing of them.

`resume_ms` may not be sampled, and keeping 50,000 bots' frontiers would cost too much. The bots' processes share the highest
acknowledged position of each shard in mapped memory. A bot notes them when it is welcomed, and has caught up when its frontier
passes them. It held everything since the last frame that brought anything, and that is the time recorded.

## Keeping the bots out of the figure

The bots' delays count against the system, so they must be small, and the report prints them. These are full-scale runs on one
32-core virtual machine, with `raid.toml` shortened to 25 s. The machine was also compiling (load average 60 to 100, with the run
at a higher priority), so read the medians and the shares, not the tails.

| `raid.toml`: 149 million changes a second on 19 processes | Bots' cores | Frames a second | Applying changes, share of a bot's time | Calls late, p50 |
|---|---|---|---|---|
| First version | 17.0 | 408,000 | 72% | 2.5 ms |
| Decoding inlined; calls made between reads, not after 128 of them | 14.9 | 488,000 | 58% | 0.04 ms |
| A result's rows fetched side by side before a long section | 14.5 | 533,000 | 44% | 0.04 ms |

Our guess was that decoding was the cost, and it was only the first half. After inlining, 40% of the apply loop's samples were
on one instruction, the load of a hash bucket: 30,000 caches of 50 rows do not stay in the processor's, and each look-up waited
for memory in turn. One pass over the table first lets those loads overlap. The cores saved went into more frames, since
gateways send as often as they can.

| At full scale | Bots' cores | Calls late, p50 and p99 | Checking and measuring |
|---|---|---|---|
| `world.toml` | 6.5 of 19 | 0.09 ms, 3.2 ms | 10 s and 5 GB, for 3.5 million transactions |
| `storm.toml` | 5.7 of 15 on average, but the busiest at 85% while gateways kept up | 0.09 ms, 119 ms | 7 s |

**The storm is where the bots still show.** Closing and opening 3,300 sockets takes one process about 0.4 s, nearly all in the
kernel, which on loopback does the gateway's half of each handshake on the caller's core. With the old connections left open it
took about a second, with the kernel's slab allocator at the top of the profile. That time is inside `resume_ms`.
At first a process dialled for all its bots before it read any answer. Taking turns between the two brought the p99 of late calls
from 546 ms to 213 ms, in one run each of a storm shortened to 12 s, between which the servers had changed too.

## Reasoned, not measured

- An idle loop naps for 200 µs instead of blocking on its sockets. On loopback the sender pays for waking the receiver, and a
  real gateway never pays for waking a player. The price is about 0.1 ms in every latency.
- Loopback still charges a gateway for the receiving side of TCP. We leave that in.
- A limited link's window is narrow from the connection's start. Narrowing it later takes back room that was already offered,
  and the kernel's retransmission timer would then decide the figure instead of the link.
