# Faults on separate machines

On one host a power loss is a test switch, a partition is a flag, and every process has the same clock. These runs
ask whether the promises also hold when the kernel, the disk and the network are really different.

## The set-up

Virtual machines (AMD EPYC): six of two cores with one node each, three of four cores with three gateways each, and
the bots on others. Their traffic goes through a tunnel, which is one thread on each machine. A *power loss* kills the
processes without closing their sockets, and drops every write that was not synced. Links between servers use TLS.

The load is [`outside.toml`](../workloads/outside.toml): 8,000 players and 16,000 calls a second on 64 zones, for 150 s.
It ran as in [the bench's manual](../testing/bench/README.md#on-separate-machines), with `--in-full 1000`.
The faults were not announced to the checker, so it judged safety throughout and progress at the end, but not
how long each wait was (`--patience`).

## The runs

Every run that was made is here. **None broke a promise, none reset a stream, and no server stopped or wedged.** Three of the four missed
the one bound on latency, of 150 ms.

| Run | Commit | Checked | Calls that failed | `view_ms` p99 in the last 10 s |
|---|---|---|---|---|
| A: power and partitions | 27f0afc | 2.9 M transactions, 274,000 moves, 9,483 resumes | 3.5% | 2,437, a miss |
| B: a lost machine, a full disk | 27f0afc | 3.0 M transactions, 273,000 moves, 15,629 resumes | none | 4,428, a miss |
| C: skewed clocks | fee7eff | 3.0 M transactions, 289,000 moves, 5,388 resumes | 1.0% | 57 |
| D: all but the clocks, again | e0f25e6 | 2.9 M transactions, 286,000 moves, 4,944 resumes | 4.1% | 217, a miss |

**A.** The nodes' disks were held to 1,500 operations a second, so that a sync took about 4 ms and a power loss had
something to drop. By the second: 10, a node loses power; 22, a node is cut off and then loses power, so that no peer gets a
reset; 38, two nodes are cut off; 52, what one node sends is lost; 64, what another receives is lost; 76, the servers are split
into halves, each with gateways; 94, a machine of gateways loses power; 110, all nodes lose power, and 0.6 s later all
gateways. Each fault lasted five to seven seconds.

**B.** At 20 s a node's machine was destroyed. Its 31 replicas began to move about 30 s later, and were all rebuilt by the next look,
6 s after that. At 90 s another's disk was filled for 16 s. It gave up its writers within 0.3 s of the first failed write, took
writes again without a restart, and had its share of writers 20 s later. At 118 s a third lost power. No call failed.

**C.** From 16 s to 116 s the clocks of four nodes were off by +90, -90, +5 and -2 s, and those of two machines of gateways by +20
and -20 s (`--clock-error-ms 91000`). Both changes were jumps. Meanwhile:

| Fault | The worst second's `ack_ms` p99 |
|---|---|
| The node that is 90 s ahead loses power | 561 |
| The node that is 90 s behind is cut off | 585 |
| What a node receives is lost | 598 |
| Three of the nine gateways lose power | 2,277 |
| Every server loses power at once, for 5 s | 10,027. All was as before about 7 s after they were started |

390 calls were refused as `BadArguments`. By reading, not by tracing: a client dates its calls by the clock of the gateway that it
met, and another gateway, 40 s behind, takes no call from the future. That is a refusal and no wrong answer, but its name misleads.

**D.** At 10 s a node's machine was destroyed; at 60 another's disk was full for 10 s; at 78 what a third sent was lost; at 89 a fourth was cut
off and lost power; and at 108 every server that was left lost power for 5 s. Nearly all failed calls came then, and commits were back at their rate about 8 s after the restart.
It ended with every shard whole on five machines. It was slower than C from its first second, before any fault: a median of 51 ms against 30.
One node's machine lost a third of its time to its host throughout, with commits three times as slow as the others', and the tunnels were 80 to 96% busy.
That would explain the miss, but the code differs too, and the run was not repeated.

## The independent audit

[The audit](independent-audit.md) has [a later run](independent-audit.md#the-last-runs-before-edges) on 13 machines. It first ran on the same kind of cluster at e0f25e6, with six nodes and three gateways: `testing/audit/run --nodes ... --gateways ... --duration 120`.
Eight faults came one after another: a node's power, a partition, a one-way partition in each direction, a gateway's power, a paused node, every server's
power, and a node that came back with an empty disk. **Every promise held**, over 103,240 transactions, 182,596 frames, 2.2 million changes and
2,553 resumes, and it caught all 22 of its planted faults.

Fixes to the simulator's later findings, after e0f25e6, have not been run on separate machines.

## A's and B's misses were the bots' machine

In A the median latency was 760 ms even between faults. The first guess, the slowed disks, was wrong: B had fast disks, and was
worse. The gateways' own histograms said 5 to 40 ms. What was full was the tunnel of the one machine that had all 8,000 bots: 99% of
its thread, at 170,000 to 250,000 frames a second. A gateway with CPU to spare sends a frame every 3 ms, and cannot see a queue that is
beyond its sockets. So there is now `zonedb gateway --shortest-tick`. C ran with 30 ms and three machines of bots, and its median was 30 ms.
A and B still count for safety, and were the harsher for it: 90,000 connections timed out and were resumed.

With three parts, C and D skipped 585,272 and 527,715 checks of bots that had left their part's zones. A and B had one part, and skipped none.
