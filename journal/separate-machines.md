# A run on separate machines

The first runs on many machines ([scale.md](scale.md)) had four weaknesses.

- **Time 0 was a guess.** Three runs never began, because a part started before set-up had ended or after time 0 had passed.
- **Half of the changes were not timed.** Clocks were never compared, so a caller and an observer had to share a machine. Run 28 timed 18 million changes and left out 20 million.
- **A machine's bots all came from one region.** An edge beside such bots would talk to one or two gateways, in large batches. A real load balancer gives it players from everywhere.
- **A fault hit one process,** and the commands that made a run were not in the repository.

[The bench's manual](../testing/bench/README.md#on-separate-machines) says how to make a run now. This page says why it works as it does.
All figures here are from one 32-core machine that was shared with other work, at a load of 60 to 130, with loopback addresses as the hosts.

## One coordinator, which gives no orders

Before, every machine asked the cluster who held an event's role, at the same moment, and we hoped that all got the same answer. That needed no connection between the machines,
but it could give neither a barrier nor a clock, and nobody knew which edge had the most clients.

Now every machine sends a heartbeat to one coordinator ten times a second. The reply states facts: whether the world is set up, when time 0 is, and which servers held the role in each
firing of an event. A machine looks up the fault in its own copy of the workload, so nothing that it receives can make it run anything else.
The same heartbeats measure the clock, carry a failure to every machine, and show when a machine lost its power. That last use saves an operator from predicting when a real cut will land.
A machine counts as faulted only if it restarts or never returns. Mere silence would let `spared` omit the samples of a machine that was only slow.

## The clock

| Option | Why not |
|---|---|
| Trust the machines' wall clocks | They agree within tens of milliseconds, and the median that we measure is 50 ms |
| Measure the offset once | Two crystals may differ by 100 parts a million, which is 60 ms in a run of ten minutes |
| Record offsets, and convert afterwards | Times are packed inside every transcript, so each would have to be rewritten |
| **Correct the clock while it is read** | Chosen. Every recorded time is already the coordinator's |

Each heartbeat gives an offset that is wrong by at most half its round trip (Cristian's algorithm). That bound grows by 100 parts a million as the measurement ages, and a machine keeps whichever
measurement has the smaller bound. So slow replies under load are ignored, and no window needs tuning. The report states each machine's highest bound during the run.
With 60 hosts on the overloaded machine, the bound between any two machines of bots was 0.51 ms. It has not yet been measured on a real network.

The run's clock starts at one second when the coordinator starts. So even on one machine every process needs its offset, and a rehearsal cannot pass by sharing the kernel's clock.

## Playing everywhere, checking by region

A machine that plays bots from the whole world would need the whole world's logs to check them: 435 million calls, where 46 million have taken 26 GB.
So playing and checking are divided differently. A machine plays every n-th bot, and records the logs of one region. After the run it sends each bot's record to the machine whose region that bot started in.
The checks themselves are unchanged.

Two more steps bring the travellers into `view_ms`.

- **Callers.** For each change that one of its observers was owed, a machine asks the caller's machine when the call was scheduled. The first version asked about every call in its logs.
  By estimate that was 5 GB more on the machines of the towns, which record 51 million calls, and most of those calls are in border zones where none of their observers stand.
- **Observers.** An observer's record also goes to every machine whose zones it stood in, and each frame is timed by exactly one of them.

`workloads/travellers.toml`, whose observers teleport every 2.5 s, in four parts:

| | Samples of `view_ms` |
|---|--:|
| On one machine | 7,143 |
| In four parts, with callers looked up | 3,113 |
| And with observers sent to the zones that they visit | 7,125 |

Frames outside an observer's first region are timed, but they are still not checked against the logs. A machine could check its visitors too, but the checker's sums assume that it sees each client once.

## What the bots cost

The bots use rustls's unbuffered API, so that all of a process's connections share one read buffer. We profiled them on shortened copies of two workloads, in 18 processes:

| | Load | Bots' cores | Busiest process | Where the time went |
|---|---|--:|--:|---|
| `hot_zone.toml` at its peak | 368,000 calls a second | 5.2 | 31% | In a second run: 60% in the kernel, and no function of ours above 6% |
| `login_wave.toml`, with TLS | 30,000 players, and 104,000 frames a second | 3.9 | 27% | 48% in the kernel, 6% applying rows, and 1% in the TLS session's own code |

We expected TLS to need work, and found nothing worth a change. The starved servers made far fewer frames than they would on a quiet machine, so the second row is a lower bound.
Calls were made 25 ms and 213 ms late at p99, while no process of bots was a third busy: they were waiting for a core. These runs say nothing about latency.

Bots race their attempts to connect, as the shipped clients do ([client-failover.md](client-failover.md)). At first they kept one socket, because the workload format puts a backoff before
every attempt and the client's core has none before a raced one. But such a bot waited 2 s on a second dead address, and dropped a silent connection that a real client would have kept.
Now the bot itself holds each raced attempt for the backoff.
