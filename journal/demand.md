# Placing clients by demand

## The problem

With 400,000 players, some gateways were overloaded for good while a third of their cores were idle ([whole-world-limits.md](whole-world-limits.md)).
The directory priced a starved town by the work that was done for it, charged border mirrors to nobody, and emptied and refilled five slow hosts.
The slowest thread sets the p99, so the aim is equally busy threads, and then a map that stands still.

## The model

`crates/directory/tests/plans/model.rs` runs the real planner against 22 processes of six threads and the players of `whole_world.toml`. They sign in over 40 s, and all begin to play at once.

| Part | In the model | From |
|---|---|---|
| Hosts | They lose 1 to 40% of their time, half as much again in bursts of about 5 s, and half in between | The run's means. The bursts are a guess |
| A client | 120 µs a second in the country, 445 in a town, 160 at the festival | The country roughly fits the run's counters. The others are guesses |
| A mirrored transaction | 4 µs, of which a gateway counts 0.75 | A weak regression over 16 gateways |
| A move | 0.5 ms for the receiver, and 20 ms for each new mirror | Guesses |
| A full thread | Its rounds lengthen, it refuses calls, and it hands clients over more slowly | The code |

With a good placement the mean thread is 79% busy. *Late* below is the part of all players' time in rounds of over two ticks. *Busiest* is the highest mean demand of a thread, over the mean of all.
Clients stand still, so no move is a crossing.

## The first result

These are means of six seeds. Twelve more seeds gave the new planner about the same figures, after the fix of the deadlock below.

| Seconds of play | Planner | Moves a player | Late | In rounds of over 1 s | Busiest |
|---|---|--:|--:|--:|--:|
| 0 to 15 | Old | 0.56 | 22% | 11% | 2.7 |
| | New | 0.72 | 15% | 2.8% | 2.0 |
| 15 to 30 | Old | 0.29 | 17% | 9.8% | 2.7 |
| | New | 0.22 | 2.7% | 0.2% | 1.35 |
| 30 to 80 | Old | 0.61 | 15% | 6.3% | 2.5 |
| | New | 0.14 | 0.5% | 0.00% | 1.15 |
| 15 s after a gateway's loss | Old | 0.32 | 25% | 7.7% | 2.3 |
| | New | 0.21 | 10% | 0.1% | 1.24 |
| The next 30 s | Old | 0.17 | 13% | 4.6% | 2.4 |
| | New | 0.05 | 0.4% | 0.01% | 1.16 |

The price is more copies of each transaction, 4.5 against 3.3, since the towns are on more threads.

## The first rules

1. **A zone's load is its demand.** A thread reports each zone's work, the mirror's part of it, and the round of its clients. Demand is the work times the round in ticks to the power 0.35.
   The power is below 1 because a late frame has more changes. It also discounts the extra frames of a thread with a short tick.
2. **A thread bears its mirrors,** in shifts and in cuts.
3. **A thread's capacity is its speed:** counted work over time at work, against the quickest quarter. That covers slow hosts and wrong prices alike, so the planner's picture of the present is what was measured.
   It falls to the median of 7 s, and rises only to the worst of its rest. This replaces the separate rules for processes and for threads.
4. **A slow thread's lag counts only after 15 s.** Until then its speed explains the lag. That ends the emptying and refilling of shared hosts.
5. **A new capacity is no reason to move.** Only a thread beyond 1.15 or below 0.6 of its due is. Under load only such threads are mended, and nothing is cut afresh.
6. **A chain of shifts is undone unless it evens its members out,** and another partner is tried. Chains used to get stuck at 1.25 or more, which then caused a fresh cut.
7. **A thread gains clients in proportion to its spare time.**

## Each rule's own gain

Each row takes one rule away from a late version of the planner, or changes one constant. They are for 30 to 80 s, and six seeds differ by about a third.

| Version | Moves a player | Late | Busiest |
|---|--:|--:|--:|
| That version | 0.10 | 0.9% | 1.31 |
| Work is not scaled by lateness | 0.35 | 3.5% | 1.49 |
| The power is 0.45, where that version had 0.3 | 0.08 | 0.6% | 1.30 |
| Mirrors cost nothing | 0.06 | 0.9% | 1.42 |
| Gains do not go by spare time | 0.14 | 1.5% | 1.32 |
| Each thread has its own speed, where that version took half from its process | 0.13 | 1.1% | 1.23 |

Averaging costs over 4 s in place of 8 took the moves from 0.20 to 0.14. Gains that shrink from 20% busy on, in place of 60%, took the late time from 1.1% to 0.5%.
Rules 1 to 4 alone, with the old shifts and steps, gave 0.27 moves and 1.4%.

## What did not pay

[The patch](demand.patch) applies to `b6ce7471`, and has the first four, with switches in the environment.

- **Ignoring the reports of threads that have just gained clients.** Resumes do make zones look dear. But the planner then learned more slowly: 23% late in the first 15 s against 19%, and the same afterwards.
- **One speed for each process,** with each thread's difference charged to its zones. The busiest was at 1.33, against 1.27.
- **A cut that gives each stretch to the process and thread with most of its clients.** It still moved 0.55 of the load, where shifting moved 0.35, so it was never worth taking under load.
- **Doubling the price of mirrors,** which is nearer to the model's truth. Nothing improved.
- **Planning each step from the map, with no goal.** It moved 1.08 a player in 80 s against 1.36. But it left half-made moves, so there were 5.4 copies of each transaction against 4.6.
- **Processor time as the measure of speed** was not built. In the run, the slow hosts took more processor time for their work too: 4.2 times the counted work on gateway 2, and 2.3 on gateway 19.

**A deadlock that only new seeds showed.** Steps were to give nothing to a thread that had too much. In a town, such threads can each wait for the next, and one stayed at 1.45 of a core for good. A move that evens its parties out is now always allowed.

## What the machines showed

Rules 1 to 4 ran with 400,000 players at `11148619`. No stream starved for good, but there were still 1.6 moves a player from 30 to 80 s, where the model had said 0.27. **The model was wrong in three ways.**

- **A thread is 60 to 85% busy with almost any load,** since it spends its spare time on shorter turns. One with 630 clients was 70% busy. So fewer clients made a thread seem slower, and it lost more.
- **A thread's time for its counted work swung by a third** from one reading to the next, while its rounds stayed at one tick.
- **Most long rounds followed a move.** Threads whose clients stayed kept their tick at 90% busy. A town's client cost about twice the country's, not four times.

The model now has all three, so the prices and figures above are of its first version. The second still moves fewer clients than the machines did.
The planner now acts on *strain* alone: a thread keeps its capacity and its zones, and its lateness is ignored, until it has needed 1.4 times the others' time for most of 7 s.

| Second model, 30 to 80 s | Moves a player | Late |
|---|--:|--:|
| Rules 1 to 4 | 0.59 | 6.5% |
| Rules 1 to 7 | 0.66 | 6.8% |
| With strain | 0.11 | 1.9% |

At `5ce9f490`, with strain and with much cheaper frames, gateways refused 70 calls before the faults, and nearly every thread kept its tick. But there were 0.79 moves a player, nearly all needless.
Threads were about 45% busy, so one at 55% counted as strained beside one at 37%. And 37% counted as no load, under which all regions were evened out at every chance.
Strain now takes at least 28 points more than the others need. Threads are spared from a usual 32% on, and nothing is cut afresh from 15% on. **That has not been run on the machines.**

| Second model with half the costs or less, 30 to 80 s, four seeds | Moves a player |
|---|--:|
| Strain by ratio alone, with more noise in the counts | 0.42 |
| Strain by difference, with threads spared from 40% on, and cut afresh below that | 0.31, and 0.97 for a seed that dipped below it |
| As it is now | 0.03, or 0.15 with a fifth less cost |

## After a gateway's loss

Standbys take the clients at once. Making the regions compact again then moved four times as many as had been lost, onto threads that were still catching up.
Under load the standbys now keep those zones, while the mean thread needs at most 1.3 times the mirrors that a fresh cut gave it before the loss.
The first version compared with a fresh cut among the survivors. In one run on real processes, the loss of one of a few gateways then left 1.42 times the calm mirrors for good, where the bound is 1.3.
A factor of 1.15 gave 1.22 there, but made the model of the whole world compact again, with 0.26 moves a player. To count the lost threads gives 1.12 there, and the model keeps its standbys. It has not run on separate machines.

| Second model, the 15 s after a loss | Moves a player | Late | Mirrors a thread, 30 s later |
|---|--:|--:|--:|
| Compact again | 0.22 | 21% | 39 |
| Standbys keep the zones | 0.05 | 13% | 43 |

In the second run on the machines, the lost gateway came back and got its clients while some of its links to nodes were still cut. Under load, a new gateway now starts as an emptied one.

These did not pay:

- **Gifts that leap** from the middle of a slow process to the gateways around it ([the patch](direct-gifts.patch), which needs a field `copes` in the `Gateway` of the commit that added it).
  One trial of four seeds halved the moves, and a second showed no gain. Both added two or three mirrors a thread for good, and relieved the process no sooner.
- **Not counting strain while a thread has many newcomers.** It was no better in the model, and within the noise on real processes: 0.49 moves a player against 0.70.
- **Letting a thread settle before it gains again.** The map then fell far behind the logins, and a quarter of the players were late at the start.

## On one machine

The reproduction of [who-moves-load.md](who-moves-load.md) ran three clusters side by side on a busy machine, and two runs of nearly the same code differed more than twofold.
With all gateways slow there were 1.7 and 0.7 moves a player, against 1.15 in one run of the old planner. Rules 1 to 7 without strain had once missed the bound on mirrors there, with 1.62.
A trial with four clusters side by side overloaded the nodes, and its killed gateway missed three bounds.
Many of the moves came from emptying a gateway that had lagged for 1.4 s, so a thread of over 500 clients must now lag for 4 s.

The final rules, but for that of new gateways, held every bound in one run of each scenario. There were 1.7 moves a player with three slow gateways, 0.6 with one killed, and 0.4 with all slow.

## What stands in the way

- **A move makes its receiver late,** so relief is slow. When threads are three quarters busy, a process that falls to half its speed begins to lose clients after about 6 s, and is relieved after 15 to 25 s.
- **The start takes 20 to 30 s** at that load. Idle clients all cost the same, so the towns get their threads only once play begins, and the country must close up on the rest.
- **The planner runs on a node's thread.** With 2,000 zones and 132 threads a round takes about 8 ms, twice a second, and up to 100 ms while clients sign in. That is processor time in a test build without inlining between crates.
- **A crowded zone is split by session, not by place.** So each of its threads mirrors nine zones, and has a thin sample of the crowd to share frames among.
