# An edge that is short of processor

## The problem

Among [400,000 players](where-the-time-goes.md), three edges of 40 got about half of their cores, and held two thirds of the slowest 1% of views. These are the worst one's counters at 65 s, beside a typical edge's.

| | Writes to clients a second | Of which without a frame | A packet's wait, ms | A frame's wait, ms | Frames waiting, of 10,000 clients |
|---|--:|--:|--:|--:|--:|
| A typical edge | 141,000 | 16,000 | 0 | 8 | 1,000 |
| The worst | 56,000 | 13,000 | 20 | 98 | 4,200 |

So a client had a frame every 230 ms, and that frame was already 120 ms old. The window of 1,024 frames should have kept the queue short, and did not, for two reasons.

- Each of 108 gateway threads had at least 64 frames of it, which is two for each client.
- A gateway that heard of any room gave all its postponed clients their turns at once, before it looked at the window again. We found this only when smaller windows changed nothing.

## The trial

One machine ran 6,000 players, 48 gateway threads with a tick of 72 ms, and four edges of one thread, without TLS. The edge with 1,461 clients had a core to itself, and was stopped and continued by signals about every 12 ms.
The p99 is that of all players' views, so it is about the slow edge's p96. The machine was shared with builds, and the same share of a core gave from 9,900 to 17,700 writes a second. So compare only rows with like writes, or runs that followed each other.

| Design | Cores | Writes a second | A frame's wait, ms | View p99, ms | Ack p99, ms |
|---|--:|--:|--:|--:|--:|
| Before, `1621423a` | 0.13 | 5,783 and 5,742 | 263, 259 | 611, 591 | 155, 154 |
| Never hold acknowledgements, and join frames at the edge | 0.13 | 5,590 | 302 | 563 | 160 |
| **Small windows** | 0.13 | 7,117 | 46 | 574 | 129 |
| Small windows, and answers wait with a postponed frame | 0.13 | 8,457 and 6,470 | 32, 47 | 325, 560 | 215, 258 |
| Before | 0.21 | 9,890 | 113 | 320 | 69 |
| Join frames at the edge | 0.21 | 9,570 | 144 | 288 | 87 |
| Small windows, with the gateway's burst | 0.21 | 11,562 | 92 | 331 | 70 |
| **Small windows** | 0.21 | 10,870 and 9,386 | 27, 29 | 292, 330 | 67, 77 |
| Before, on a quieter machine | 0.21 | 17,736, 17,697 and 15,116 | 38, 37, 56 | 177, 178, 226 | 54, 54, 58 |
| Small windows, and answers wait | 0.21 | 16,903, 18,292 and 18,456 | 23, 20, 21 | 186, 163, 169 | 120, 95, 99 |

**Our guess was that the queue made the tail, and it was wrong.** The queue is now a quarter to a sixth as long, but the p99 fell only a little, and by less than the noise in most pairs. It stays near the clients divided by the writes a second, plus 100 ms.
The old design had joined a client's frames in the queue, so its last frame was fresh although its first was stale. What a slow edge needs is fewer clients.

Small windows were kept because the slow host then receives a fifth fewer bytes, and answers no longer wait for held acknowledgements.
Joining frames at the edge needs no gateway's help, but decodes every frame. To try it, report no wait under 300 ms in `Clients::poll`.

**Answers that wait lost.** They should save up to a quarter of a slow edge's writes, and were on the main branch for nine minutes. But they delay answers behind any saturated edge, where the bound is 50 ms.
The whole change is `|| self.standing.is_postponed` in `Connection::answer`, and the commit "Let answers go past postponed frames again" takes it out.

## A saturated edge in a small cluster

These are runs of 14 s by turns on the shared machine, with `--no-pin --cold`.

| | View p99, ms | Ack p99, ms | A frame's wait, ms |
|---|--:|--:|--:|
| `capacity.toml --scale 0.17 --machines 7 --gateways 4 --edges 1`, before | 193, 343, 196, 176 | 26, 39, 39, 17 | 14, 16, 13, 13 |
| **Small windows** | 153, 225, 170 | 17, 17, 22 | 8, 8, 8 |
| Small windows, and answers wait | 223 | 167 | 9 |
| `world.toml --scale 0.25 --machines 5 --gateways 2`, which has no edges, before | 190, 148 | 42, 35 | 10, 6 |
| **Small windows** | 147 | 34 | 3 |
| Small windows, and answers wait | 143 | 78 | 4 |

## What was built

- An edge acknowledges a packet once its frames are written. Frames have their own window. While no frame waits less than 15 ms, those windows shrink by 15% in each 50 ms, and otherwise they grow by 5%.
- A gateway takes no more postponed turns at once than that window holds.
- A client whose frames have gone with an answer loses its place in the line.
- An edge reports how often it has been too slow for its frames, by the verdict that already closes it to newcomers. After about 3 s of that it redirects clients to edges that are not, whatever their numbers of clients.
  Each thread begins with 4 a second and doubles that, up to a sixteenth of its clients and at most 128. It takes the emptier half of the others in turn.

The share of time at work could not be the signal, since an edge spends spare time on shorter turns. Nor could a frame's wait, which the windows now hold steady.
In the trial with `--rebalance-to`, the slow edge moved 550 of its 1,461 clients in 15 s and then stopped, with no reset and no failed call.

## What stands in the way

- Clients move only with `--rebalance-to`. [Behind one balancer](bugs/edges-3000-slow-edge-keeps-its-clients.md), it must pick edges in turn or at random.
- Where the bench's bots run beside their edge, it gives no `--rebalance-to`. A move would leave a bot on the same slow host, and put its frames through the machines' tunnels. So no run of 400,000 players has had such moves.
- A profile of the slow edge, while it joined frames, had 72% in the kernel, and no function of ours over 2%. [The write itself cannot be made cheaper](gateway-cache.md).
