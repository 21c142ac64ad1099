# Regions: cut once, then shift borders

## The problem

A gateway mirrors the zones that its clients stand in and those around them, so its region must be compact. The busiest
gateway sets the p99, so regions must be even. And each change hands clients over, which costs a connection and a resume for each.

## What was tried

The plain answer is to cut a Hilbert curve into equal loads whenever they drift. It is even and compact, but every cut depends on all
those before it: one death moves every border. The other answer keeps the regions and passes load across borders, along the shortest chain of neighbours
to a gateway with room.

`cargo test -p zonedb-directory regions -- --nocapture` runs the real planner on made-up reports: 2,000 zones, 70 gateways
and 50,000 or 100,000 clients, who go where the map says at once. Hand-overs are in gateways' worth of clients, so 70 is everybody.

| | Always cut afresh | **Shift borders** |
|---|---|---|
| Zones that change when a gateway with about 30 dies | 590 | **only its own** |
| Hand-overs as the clients first connect, unevenly | 60 | **22** |
| Hand-overs as 7,500 gather in one zone, in ten waves | 81 | **14** |
| Hand-overs for 30 deaths, each followed by a new gateway | 1,620 | **124** |
| Busiest gateway after those, over the mean | 1.03 | 1.06 |
| Zones that a gateway mirrors after those | 57 | 65 |

So borders are shifted, at the price of 14% more mirrors after much churn. A fresh cut is still worked out each time, and is
taken if it moves nearly as few clients, or if shifting fails. With 8 gateways, 150 zones and a town of 2,500, the busiest has 1.04 of the mean
after three seconds, each mirrors 37 zones, and then a minute of walking changes nothing.

Which zones cross a border mattered less than expected. Taking those nearest to the receiver, those furthest from the giver
as well, or half-way between gave 61 to 67 mirrors, in no steady order. It is half-way.

A zone is split only if it has more than a tenth of a gateway's share. Sessions are then dealt by weighted rendezvous hashing, so
any gateway can steer from the map alone, and a change of weights moves no more sessions than it must.

## What failed

- **Stuck at 1.39 of the mean.** Load was passed to the nearest gateway below the mean, and only as much as brought it to the
  mean. That was often less than half a zone, so nothing moved, for ever. The receiver may now end a little above.
- **A dead gateway's clients were counted twice.** They reconnect elsewhere at once, but its last report stands for 2.5 s.
  The planner saw a crowd that was not there and changed 138 zones in place of 32. Now nothing is evened out while any report is late.
- **A new gateway was left nearly idle**, since the busy ones always found room nearer by, and so the whole world was cut afresh: 60 hand-overs
  for one newcomer. A gateway with far too little now pulls, as one with too much pushes: 1.4.

## Ragged regions

In the whole world's run 16, six gateways applied over 100,000 transactions a second, and the worst mirrored all twenty towns and held 2.6 GB.
For the least share of a zone a gateway mirrors nine, and shifting had passed slivers of the towns along the *shortest* chains, which run across a city.

We first tried rules for which zones cross a border, and they changed little ([scale.md](scale.md#the-whole-world)). What was wrong was the chain. Now a hop costs one,
and more for the clients that its receiver would newly mirror, and the zones that cross are weighed in the same way. In a city, load then moves along the gateways that
share zones already. In the planner's test, with 264 gateways and a city of 25,000:

| Weight of new mirrors, in a hop and in a zone | Clients in the zones that a gateway mirrors, mean | The most | Hand-overs |
|---|---|---|---|
| None | 4,880 | 25,900 | 32 |
| 1 and 1 | 3,740 | 16,200 | 32 |
| **2 and 2** | **3,750** | **16,500** | 40 |
| 3 and 3 | 3,620 | 16,600 | 41 |
| 10 and 3 | 3,610 | 20,200 | 29 |
| 3 and 3, and a reward for what the giver need no longer mirror | 3,660 | 20,800 | 35 |

A fresh cut gives about 3,700, and 16,000 is two zones side by side with those around them. Any weight does most of the good: the differences between them are as
likely the test's luck. After 30 deaths a gateway now mirrors 61 zones instead of 66, for 133 hand-overs instead of 118.

## Gateways are not alike

At first every client counted the same. But in `world.toml` the p99 was set by one or two gateways whose rounds took 80 ms when the rest took 50,
and they were other ones in each run: a virtual core is slow while its neighbour on the host is busy. So each gateway now reports what a client
costs it by the clock, and its zones weigh accordingly.

On a quiet 32-core machine, `world.toml --gateways 9` cut to 28 s, by turns. The second also had a tick shorter by a fifth.

| | View p50 | View p99 | Hand-overs |
|---|---|---|---|
| By count, `44a5129` | 46, 41, 43 | 106, 85, 89 | 3,700, 5,800, 4,100 |
| **By cost** | 41, 43, 39 | 88, 90, 82 | 6,900, 5,100, 5,800 |

The typical run is no better, and three runs cannot show more than that the bad one did not come again. It takes some seconds to act, so it
does nothing for a stall.

That counted a cost by its square root, and let a gateway be a tenth too busy. The town's clients are nearly all on one gateway, and then
missed their p99 three times running, with 105, 106 and 114. Since `9b430d5`, gateways that are never idle count costs in full and are held within 6%.
On a busy machine, one run each, their mean waits for a frame went from between 38 and 60 ms to between 40 and 50. On a quiet one the town had 101, 80 and 89,
but not by turns with the old code, so **the gain is not shown**.

## Why the first ten seconds were the worst

A trace of every round showed p99 at 90 to 110 for a run's first ten seconds, and at 80 after them. Gateways began with between 2,450 and 4,200 clients.
In one run on a busy machine the slowest gateway, with rounds of 160 ms, was then *given* 800 more.

**A wrong guess:** that costs were pinned on zones, so that a slow gateway in the middle of a chain swapped its "dear" zones for more "cheap" ones.
That is so, and a slow machine now has a handicap that stays with it. But in the planner's test it only took the longest round after one plan from
1.06 of the mean to 1.03. The real causes were in the gateway:

- **It remembered what idle clients cost.** To ride out stalls, its average could rise by only 6% a look. So the gateway that had been busiest
  before the calls began was the only one with an average, and seemed the cheapest for eight seconds. Two unusual looks now start it afresh.
- **Signing in counted as the cost of a client.** Looks with many newcomers are now left out.
- **Hand-overs came 64 at a time,** and a zone's clients have their turns together, so a move of 1,000 took seconds. It is 256 now, and a client waits 0.2 s
  instead of 2 when it is the border that has moved.

Zones are also split more finely among full gateways. In the next run they began with between 3,200 and 3,460 clients.

With these and [windows](far-zones.md#a-window-on-a-far-zone), by turns on one quiet machine, `world.toml --gateways 9` whole. All six exited 0.

| | View p99 | The town's | Worst sampled second from 6 to 14 s |
|---|---|---|---|
| Before, `4832a2a` | 98, 87, 78 | 92, 94, 84 | 115, 108, 93 |
| After, `fdbdfc5` | 84, 82, 83 | 78, 79, 86 | 103, 92, 84 |

The medians differ by less than the old code's own runs do, so **a gain in the typical run is not shown**. It is steadier, and its first run was on a fresh machine.

**Following a core's speed does not pay.** I first made the average quicker, and the gateways' crowds swung by a fifth. So I replayed two traces of each
gateway's cost, half a second at a time, against rules for sharing out the clients. The figures are the p99 wait for a turn, in milliseconds.

| Clients move after | By count alone | Average over 1 s | 3 s | 12 s | Knowing the future |
|---|--:|--:|--:|--:|--:|
| 1 s | 92, 72 | 93, 71 | 94, 70 | 95, 71 | 81, 61 |
| 3 s, as they do | 92, 72 | 102, 72 | 99, 72 | 97, 72 | |

A slow spell is over before anyone can be moved. What is worth following is what lasts, a town or a slow machine, so the average is over ten seconds.
