# Needless moves between gateways

## The problem

120,000 players ran twice on separate machines, with six gateways of six threads. The second run was faster in the main, but worse in these figures. Each is a single run, and the hosts differed.

| | `1048cd48` | `2365242c` |
|---|--:|--:|
| Moves a player, from 30 s to the first fault at 80 s | 0.17 | 1.0 |
| Moves a player, from then to 150 s | 1.3 | 1.7 |
| The festival's p99 before the faults, ms | 665 | 1,484 |
| Calls that failed | 0.70% | 0.95% |
| Mirrors a thread, on the highest gateway | 240 | 309 |

The records have each process's cores and memory by the second, and its counters at the end. **They have no capacities, plans or moves over time,** so every statement below about what the directory did is inferred.

## A model of the planner

The planner's test stage had the same 2,000 zones, six processes of six threads, and 120,000 clients with towns and a festival. Its last fresh cut was made for 90,000. Each process took its turn as the victim, which gives the ranges.
Clients stand still there, and a move takes no time.

| Event | Moves a player |
|---|--:|
| A capacity falls to a half, and comes back | 0.19 to 0.36 |
| It falls to a quarter, and comes back | 0.34 to 0.58 |
| A process is lost, not counting the failover itself | 0.76 to 0.94 |
| The same, with the fix below | 0.26 to 0.46 |

The gateway itself gives up and takes back only 0.15 or 0.24 of the players. The rest is load that is passed along chains of regions.

## Before the faults

**Seen:** the festival's p99 was 2,260 and 1,605 ms in the two slices from 55 to 65 s, and 220 to 634 ms in the other eight. From 53 to 62 s gateway 5 fell from 2.7 cores to 1.4, while gateway 4 rose from 2.5 to as much as 4.1.
It jumped to 3.7 cores at 66 s, and again at 74 s. Its host stole the most among the gateways', 0.95 of eight cores. Smaller waves show at 41 to 44 s and from 70 s.

**Inferred:** its capacity was halved twice, and rose twice, after the rests of 8 s. The festival's slow seconds were those of being moved. That one episode would explain about half of the 0.83 extra moves, and the rest is not traced.

| Suspect | Verdict |
|---|---|
| `dd1176d7` lets the reason for a fall outlast a good report | Likely, and not shown on the machines. In the model, waits of 60 ms in two reports, with a good one between, halve a gateway that is half busy. With `LULL_MAX` at zero they move nobody |
| The faster cluster itself | Possible. A gateway lags at 40 ms over twice the norm, and is relieved only while the others have room. Gateways took about 3.6 cores before the faults in the first run and 2.8 in the second, so the rule could fire more easily |
| Groups' cheaper counted cost | No sign of it. Over the whole run, time at work was 1.5 to 2.1 times the counted work, and gateway 5 was at the median with 1.9. The slowest had 0.9 of the usual speed, and a fall needs 0.75. A brief spell would not show in these sums |
| `a2ca26a8` | Unlikely. It takes the lower of two medians, and ten equal edges give about the old one |

**Not changed.** The lull was added because slow hosts were relieved late, and the records cannot say whether gateway 5 deserved its falls. The next run should record capacities and the kind of each plan.
Then try a lull only for falls by speed, or a lag that must show in three reports.

## After a gateway's loss

**Nothing began at 95 s.** The country's p99 was 270 and 232 ms in the slices from 95 and 100 s. The report's worst window, from 95 s, probably holds the last calls before the loss at 105 s, which were seen long after it.

**The survivors were not half idle.** That is their mean over the run. Each reached 5.4 to 5.8 of its six cores between 107 and 111 s. Nearly all the refusals came from 105 to 118 s, and most from 108 to 112 s.
Nodes declined only 629 calls. We infer that the rest are those of clients whose frames were late, which gateways refuse by design. No metric tells the reasons apart.

Two things seem to have added to the survivors' work.

- **Edges failed over twice as many clients as were lost:** 45,712, where the lost gateway's last count was 21,604. In the first run there were 24,194 failovers. Gateway 6 fell to 3.0 cores at 108 s and its memory stood still, while the others took over 5.
  So edges probably gave up its threads in their long turns, or moved clients that it had not welcomed in time. That would scatter a second gateway's clients, and may explain the 309 mirrors, which the model never came near: its peak was 170. **This is open.**
- **A failure could count as growth.** Regions are cut afresh once the load is 1.5 times that of the last cut. That compared the mean load of a thread, which the loss of one process in six raises by a fifth.
  So a world that had grown by a quarter since its last cut was cut afresh at the worst time. Both runs' moves after the faults would fit such a cut, and the refusals peaked when the directory's steps would have begun.

## The fix

Growth now goes by the load of the whole world. In the model that halves the moves after a loss. The price is more ragged regions: the highest process ends with 128 to 162 mirrors a thread, against 131 after a cut.
The peak of mirrors hardly changes, at 147 to 168 against 145 to 164. It has not been measured on real processes, and does nothing for the moves before the faults.
