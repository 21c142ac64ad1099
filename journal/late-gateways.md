# What a late gateway does

## The problem

[The scheduler](gateway-scheduler.md) passed its tests on virtual time, but on real processes `three_armies.toml` and `capacity.toml` [still collapsed](capacity-runs.md).
So each gateway was made to print a line twice a second, with its calls, refusals, frames, writes, queue, round, the ages of its frames, and the time of each part of its loop.

The cut-down runs below have a third of a workload's players and cores. They are single runs, on cores that lost 15 to 35% of their time to other work, so their shapes count and their rates do not.

## What the traces showed

| Finding | Evidence |
|---|---|
| **Admission swung between all and nothing.** It went by the last round, whose length shows the calls of the round before | With 16,000 players of `capacity.toml`, refusals went from 3% to 97% and back every 3 s, and rounds from 0.3 to 1.3 s |
| **A late gateway gathers a marching crowd.** Prompt neighbours hand clients to it at once, and it passed them on only in their turns | In the whole `three_armies.toml`, one gateway of ten had 9,771 clients, against a share of 4,200. Its rounds took 15 s, while four others' were mostly under 0.3 s |
| **A marcher's frame cost more than in proportion to its length** | 55 µs for 0.45 s, 110 for 0.8 s, 250 for 1.3 s and 550 for 2.3 s. Refusing steps hardly helps, since the next step is then longer |
| **A connection has a floor that no refusal lowers** | With 92% of calls refused, 9,771 clients still took 29,000 writes a second, mostly heartbeats. Their sockets took 53% of the core |
| The bots were not the limit | In the whole run they made calls 1.9 ms late at p99, on 39% of their cores |

## The rule for calls

A client whose frame is late may make one call for each frame that it gets. The calls of a round are then bounded whatever the last round took, so nothing feeds back.
Clients are at all stages of their wait at once, so the same part of them may call at any moment. A client may be four calls ahead, which carries ordinary players through a failover.
That replaced the gap between late calls, the average of lateness, and the detection of waves of newcomers.

| Cut-down workload | Before | After |
|---|---|---|
| `capacity.toml` | 11,624 commits a second, swinging between 1,000 and 29,000. View p99 1,577 ms | 14,715, and steady after 3 s. 1,355 ms |
| `action.toml` | Not run | 32,872 of 69,232 calls, in steady rounds of 0.5 to 0.6 s |

Credit for each frame [had been tried and dropped](gateway-scheduler.md#what-was-measured). It failed then because late clients were left to the queue, which longer turns have since ended.

One call a frame bounds a count and not a time. On the march, with the 1,000 calls a second that were always let in, rounds grew to 7 s.
So a frame that is over a second late earns less than one call, and the 1,000 only excuse a gateway that gets no more than those.

## The march

These are single runs of the whole `three_armies.toml` on 32 cores. The first row's host was busy, and the later rows have a cheaper engine too, so they do not show each change's own gain.

| Rules | Calls refused | Ack p99, ms | Most clients on a gateway | Longest round, s | Reconnects | Promises | Refused with 5 gateways |
|---|--:|--:|--:|--:|--:|---|--:|
| One call for each frame | 34% | 12,411 | 9,771 | 14.7 | 60,504 | Broken | 79% |
| Answers and hand-overs do not wait for a late turn. Costs count while calls are refused, up to twice the usual | 29% | 1,607 | 6,653 | 7.0 | 101,315 | Broken | 77% |
| Costs count as before. Clients that starve in the queue have turns in the sweep (kept) | 38% | 608 | 6,174 | 23.7 | 79,369 | Broken for marshals | Not run |
| The same, but a frame is very late after 0.3 s | 38% | 752 | 5,813 | 24.8 | 71,397 | Broken for marshals | Not run |

In the second, thousands of clients were handed over while they were behind, and stayed in their next gateway's queue for up to 46 s. Prompt clients kept most of that thread and went on calling.
So did those who had just changed their queries, since a client that waited for a snapshot never counted as late. Now it does if its other queries are behind, and a client that has been queued for a second has turns in the sweep too.
On virtual time, 400 of 500 clients who had been away for 4 s then catch up in 5 s instead of 10.

## The tail of `world.toml`

With 2,330 clients on a gateway that was 92% busy, frames in its quiet half-seconds were 68 ms old at the median and 73 to 74 at p99. About 1 frame in 3,000 was held for a dependency, and fewer went to the queue.
So the sweep is even, and neither its sorting nor dependencies make the tail. **The tail is a full core.** After a turn of 20 to 35 ms, a gateway with no time to spare cannot make up for it, and every client of that round waits 100 to 200 ms.
Socket writes took 45% of the core, and the core's own work 41%. The tick stays at 72 ms, since a shorter one needs more of both, and a longer one misses the median of 50.

Answers that waited for a frame saved about 800 of 35,000 writes a second there, and made the p99 of acknowledgements 43 ms. Now only the answers of players who call often wait, for whom that saves most packets.
Those also had a deadline, after which they went alone. So a gateway of an action game that was a little late sent more packets than a prompt one. The deadlines are gone.

## What is left

- In the last two runs, every change that was never shown was owed to one of the 100 marshals. Their filtered views are 960 m wide, so they probably count as heavy, and refusing their calls cannot make their frames cheap.
- Rounds are not bounded by time. Two gateways of ten still had rounds of over 20 s, during which most of their clients were served from the queue. Their frames took five to seven times the work that was counted, and a late turn may count 3 ms.
- Regions go by counts of clients. One gateway refused no call while others refused 74%.
- No whole run of `world.toml`, `action.toml` or `capacity.toml` was made with these rules.

## What failed

A gateway ignores what its clients cost while it refuses calls, so a late gateway's region does not shrink. Counting those samples, up to twice the usual cost, seems to have spread the collapse instead.
Eight gateways of ten took turns at rounds of over 2 s, and reconnects rose by two thirds. A cost takes about 7 s to move clients, and by then the crowd has marched on. It was reverted.

Giving the queue three quarters of the thread when most clients wait in it was meant for storms of resumes. The bystanders of a costly crowd then waited 583 ms, against a bound of 300.
Both are in the commit "Hand clients over between the turns of a late gateway".

## Why the load is uneven

A gateway that refuses calls keeps the cost that it measured in quieter times, while its healthy neighbours report what their clients cost now. So it seems fast, and keeps more than its share.
With one army on two gateways, one had about 5,400 clients and refused about three quarters of their calls throughout the march. The other had 3,400, and refused far fewer.

Two rules against that were tried. These are single runs. Those of the whole `three_armies.toml` had 32 cores, and their host withheld the processor time that is given.

| Rule | One army: calls that failed | Whole: calls that failed | Refused by each gateway | Reconnects | Marshals' view p99, s | Promises | Withheld, s |
|---|--:|--:|---|--:|--:|---|--:|
| The earlier cost stands (kept) | 50% | 32% | 0 to 72% | 82,452 | 12 | Kept | 85 |
| An earlier cost never makes a gateway seem fast, nor counts for the median | 38% | 33% | 0 to 68% | 90,777 | 21 | Kept | 195 |
| Costs are measured while calls are refused | Not run | 28% | 26 to 40% on eight, and none on two | 106,531 | Unfinished | **S5 broken** | 3 |

Neither was kept, since the marshals fell further behind as more clients were moved. The second row is the commit "Give an overloaded gateway no more clients for its earlier cost".
The likely cause, which has not been traced, is that a marshal is handed over however far behind it is. Its next gateway must then fetch the past of some thirty zones. That should be settled before the load is evened out.

Most reconnects probably come from the march itself. The workload has no separate edges, about 55,000 crossings, and regions of very few zones where the armies are.

## Two suspicions that were not confirmed

- **That one call for each frame halved a flood's commits.** The flood with faults of [capacity-runs.md](capacity-runs.md) committed 10,202 calls a second in one run on 7 reserved cores, and kept every promise. The 5,384 and 11,128 there came from a busy machine. The old commit was not run again.
- **That this rule limits `hot_zone.toml`.** In two runs of 16 s on a quiet machine, the zone's writer used 99 to 100% of its core. The gateways used 75 to 84%, and the traced one had rounds of 72 ms, at which no call is refused for lateness.
  The runs committed 99,518 and 132,832 calls a second. In the second, frames got as much of each turn as all other work had taken. One run cannot tell that from the host's noise, so it was not kept.
