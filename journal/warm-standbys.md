# Warm standbys

## The problem

When a gateway dies, its clients go to [standbys](who-moves-load.md#4-standbys) that have no mirrors of their zones. An edge takes 300 ms to give the gateway up, and its players then waited as long again or far longer, while each survivor fetched some thirty zones.

## The options

| Option | Outcome |
|---|---|
| Fetch on demand, as before | Measured below as *cold* |
| Fetch when an edge first suspects the gateway | Not built. It gains at most the 100 ms between an unanswered probe and the failover, and every stall of a slow host would make all standbys fetch. That is the kind of feedback that [collapsed the cluster](who-moves-load.md) |
| Always mirror every zone that it stands by for, with its border | Measured below as *warm*. It doubles the mirrors and the copies of each transaction, whatever the load |
| **The same, within a budget and only with time to spare** | Kept, as `--warm-mirrors`, and off by default |

## Cold and warm

There were 5,000 players on 10 by 10 zones of 9,300 props each, with three nodes, two edges and five gateways of one thread, at `--shortest-tick 72`. Two gateways lost power, 16 s apart.
Four seeds ran by turns on a machine that had two to four times as much work as cores, so all times are long. No promise was broken. Each time is of all players' views in the 2.5 s around a loss.

| | Cold | Warm |
|---|--:|--:|
| View p99.9 at the first loss, ms | 1,020, 890, 683, 880 | 493, 434, 531, 429 |
| At the second | 1,574, 1,021, 1,478, 697 | 570, 455, 600, 447 |
| View p99 at the first loss | 726, 550, 496, 690 | 394, 348, 389, 309 |
| View p99 before any | 212, 141, 123, 185 | 189, 209, 291, 277 |
| Mirrors a thread before any | 37 to 38 | 72 to 77 |
| Copies of each transaction | 1.9 | 3.6 to 3.8 |
| From nodes to gateways, kB/s a player | 0.24 to 0.25 | 0.40 to 0.44 |
| A gateway's µs a player-second | 153, 184, 162, 168 | 155, 176, 163, 180 |
| The largest gateway, MiB | 321 to 335 | 428 to 457 |

So warm mirrors halve the wait, to little more than the time that finding the loss takes. They cost no processor time that these runs could show, at 1.8 calls a player-second.

## The budget

With `--warm-mirrors 70`, a thread warms zones until it has 70 mirrors besides far ones, which keeps it within the target of 80. It warms no more than it needs for itself, so an idle world costs nothing.
The zones themselves come before their borders. A thread whose own region and border fill the budget stays cold, as with 2,000 zones on 36 threads.

Strain is what also closes [the queue of logins](queue-of-logins.md), or a shortage of memory for history. A single late round must not cool a thread, since every failover has some, so the thread goes by the share of the last 8 s.

## Why it is off

The p99 before any loss was worse in three of the four pairs. That may be the machine, whose load was higher in three of the warm runs, but it is the figure that matters most.
The budgeted version has no valid measurement. During its runs the machine had up to twenty times as much work as cores, and with it on or off most runs ended with clients that had not caught up.
The [reproduction of the collapse](who-moves-load.md#the-reproduction), with 70, gave no verdict either, because it was overloaded in its calm phase. It held five bounds, and its mirrors peaked at 1.87 times the calm number, against a bound of 1.6.

It can become the default once that reproduction holds with it, and runs by turns on a quiet machine show no cost in the calm p99 at full load.
