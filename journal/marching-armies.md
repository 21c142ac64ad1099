# Marching armies, and why a late gateway stayed late

## The problem

`three_armies.toml` broke L1 in [three runs of three](runs-after-the-scale-work.md), and S5 in two.

A cut of it shows the same: two armies and 16,800 players on four gateways, at the same density. Each gateway was made to print its classes' rounds and queues once a second, with the real and the counted time of each kind of task.

**No stream was stuck.** In three runs of the cut, 4,211, 9,065 and 3,324 streams were behind at the end. All caught up without load, within 7, 27 and 12 s. The check allows 5.

## The causes

| Finding | Evidence | Now |
|---|---|---|
| A member that its group refused ended the lane, so a window served about two marchers. Half of them change zones within a frame of 2 s, and are refused | Rounds went from 0.8 to 3.4 to 8 s. Groups took 253 ms a second and counted 24. Single lanes took 40 ms | [A refusal ends no group](long-backlogs.md) |
| A player who had replaced all its subscriptions was redirected with no token | 1,307 of the 3,324 were in the queue of logins | [It is moved instead](bugs/x-redirected-between-results.md) |
| A snapshot takes about three turns. After each the stream counted as served, so it went to the back of the queue | One gateway cut about 200 streams a second and sent 8 to 77 their snapshots. Up to 2,800 were waiting | Open: neither remedy below was kept |

In the gateway's rig a cut stream waits 1.6 s for its snapshot. If it stays overdue meanwhile, it waits 0.5 s.
**That raises the count of resets,** from 136 to 189, since a stream cannot be cut again while it waits. So that count is a poor measure of an overload. Prompt snapshots also exposed [a cut that came too early](bugs/x-cut-before-five-seconds.md).

## A long round costs more than a short one

These are [replays](replay.md) of 2,400 marchers among 4,210 players, in µs for a player-second. They are single runs on a busy machine, and leave out the sockets. The second row's replay also had the longer turns that a late client gets.

| Round | 72 ms | 0.4 s | 1 s | 2 s | 4 s |
|---|--:|--:|--:|--:|--:|
| Before | 105 | 102 | 147 | 287 | 383 |
| A refusal ends no group | Not run | Not run | 157 | 171 | 224 |
| Frames that groups made, before | 98% | 92% | 77% | 48% | 31% |

Sockets stop getting cheaper at about 0.4 s, because of heartbeats. **So a gateway carries the most at rounds of about 0.4 s, and one that has gone beyond a second carries fewer marchers than it did.**
In the whole workload, some gateways served 3,400 clients in 0.2 s with no refusal, while others refused 70% of the calls of 2,500.

## The whole workload

These are single runs on a machine of 32 cores. All but the first have the first two fixes, in an early form until the last three rows. *Overdue* means that a late player stays overdue until its snapshot, in a form that also covered arrivals.
**The rules that were kept do not keep L1 and S5 reliably.** The six runs in the middle kept both. Of the last three, which are nearest to the kept code, the first and the third broke S5 and left views unfinished. The third's host withheld 99 s.

| Rules | View p50, ms | p99, s | Ack p99, ms | Calls that failed | Resets | Reconnects |
|---|--:|--:|--:|--:|--:|--:|
| `00b8fe23`, its one quiet run, for comparison | 118 | 11.3 | 916 | 33% | 19,969 | |
| The first two fixes | 120 | 10.2 | 892 | 23% | 15,204 | 63,656 |
| Overdue, and credit that ends after 1 s | 137 | 6.1 | 349 | 23% | 20,419 | 72,483 |
| That, and faster relief | 124 | 5.4 | 341 | 17% | 16,015 | 83,683 |
| That, and no capacity falls for lateness | 142 | 5.3 | 344 | 19% | 14,416 | 79,585 |
| Overdue, and credit that ends after 0.27 s | 129 | 4.2 | 371 | 23% | 9,364 | 70,996 |
| That, with both rules of the planner | 126 | 4.8 | 360 | 20% | 12,714 | 79,990 |
| The first two fixes, and the front of the queue | Not recorded | 11.5 | 1,858 | 22% | 18,135 | 59,046 |
| The same | 121 | 10.5 | 405 | 22% | 17,190 | 64,387 |
| The same | 144 | 10.2 | 407 | 21% | 15,293 | 59,742 |

The fourth row's run broke S6 once. Its record was not kept, so the early cut is only the likely cause.

With the last rules, one run each of `action.toml` and of `capacity.toml --scale 0.75 --gateways 8 --edges 5` broke no promise. They failed 28% and 0.002% of their calls, with a view p99 of 4,004 and 295 ms.

## What was not kept

- **Overdue until the snapshot.** With [this patch](marching-armies-overdue.patch) such a player keeps its place, has turns in the sweep too, and has its calls refused. Two tests of bystanders then fail narrowly, with a delay of 150.2 ms and with 27 refusals.
  Together with an end of credit it halved the p99. It was not run alone on the whole workload, so that gain cannot be split. **It is the first thing to try again.**
- **The front of the queue.** [This patch](marching-armies-front.patch) only keeps that player's place. It passes every test and shortens the rig's waits, but gained nothing on the whole workload.
- **Credit that ends.** A late client may be four calls ahead, so a class that falls behind owes over 2 s of play at once. [The patch](marching-armies-credit.patch) ends that credit while the class's sweep is a second late.
  It gave the lowest p99 and the fewest resets, and refused no fewer calls. But three tests failed: admission swung again, between 376 and 935 calls, and a crowd that the gateway could carry had 1,175 refusals.
- **Faster relief.** The planner calls a thread full at 100% busy, though it would carry far more in longer rounds, so it gives such a thread 150 clients a second. [The patch](marching-armies-planner.patch) doubles that allowance while some thread has rounds of over 0.5 s (`S`), and keeps the capacity of a thread that is merely late (`K`).
  It saved 4 to 6 points of failed calls for 10 to 15% more reconnects. Its trigger would also fire in failovers and on slow hosts of [the whole world](demand.md), where it has not been run.

The patches apply to the commit that added them.

## What stands in the way of 0.1%

[Marching in groups](marching-in-groups.md) has since dealt with the first two.

- **A frame in which a marcher's zones change goes to the general engine whole,** at about 400 µs for 2 s. Its profile is flat. A group would have to end one member's frame early, or take zones in and out.
- **The planner trails the march.** Gateways on the field have 5,000 to 8,800 clients, while those of the empty camps have 1,100 to 2,500.
- **A direct client costs about 90 µs a second even without frames,** in heartbeats, refusals and reads. With 8,400 of them, frames got a fifth of the thread.

## Wrong guesses

- That the [new shares](overloaded-threads.md) starved a class. A crowd's rounds were ten times its bystanders', but only once those were a second late, as designed. The shares went by counted work that was a tenth of the real.
- That a snapshot costs more than the frames that it replaces. It took about 250 µs, and 5 s of a marcher's frames take over 1,000. Its wait was the harm.
