# What the judges excuse

## The problem

A judge that is widened whenever a seed fails ends by describing the engine. Ours had come to excuse lateness under overload, and the work on scale should have made some of that needless.
Nobody knew which excuses were still used.

## How we counted

Counting how often an excuse *applies* says little, since most apply to runs that would pass anyway. So [excuses.patch](excuses.patch), for `554173a7`, judges each run again with one excuse barred, and counts the runs that then fail.
Excuses that decide when a run ends are counted where they take effect. The patch is not in the product, since it touches every judge and checks a record up to once for each excuse.

It ran 2,990 new seeds with `testing/sim/sweep`, in the `tuning` profile. 1,580 were spread over every focus but `upgrade`. The rest had about 200 each of `overload`, `shedding`, `demotions`, `timed-kicks`, the two outages of the shared shard, and `--subjects`.
Two excuses that cover the same case each count as unused. The audit has [its own list](../testing/audit/verdicts.md#what-the-record-check-excuses).

## Taken out or narrowed

| Excuse | Seeds | Now |
|---|--:|---|
| L4 did not count a gateway as usable while it was shedding | 0 | It is gone, with the two methods of the gateway that only it used. L4 defines *usable* without it |
| Any throttling of a gateway or an edge, even for a second, allowed cuts | 0 | Only one of 4 s or more does, since a shorter one cannot make a stream 5 s late |
| A stream could be cut for 30 s after an overload | 0 beyond 5 s | 15 s |

## Those for overload that stay

| Excuse | Seeds | Why it stays |
|---|--:|---|
| S4 and S6 allow the reset of a client that is 5 s and more than a frame behind | 9 | S6 says so, and it is [how an overload ends](ending-overload.md). All but two of the seeds with any cut had the shortened limit of 300 ms |
| The simulator allows cuts during an overload of another gateway or of an edge | 2 | That process may be the client's edge, and a wait for its link counts |
| Under the limit of 300 ms, it allows cuts at any time | 1 | An ordinary pause is longer than that limit. The checker still judges each reset |
| A starvation of 5 s or more counts as an overload | 0 | It is one. It was not narrowed, since only two seeds had a cut at the real limit |
| The bench allows such resets once a gateway or an edge has wanted half a core for 3 s, or has been slowed | Not counted | The run of 400,000 players reset none of its checked bots, but [deep overloads](bugs/x-deep-overload-resets-more.md) still do. Half a core is what a host that steals the rest leaves |
| The bench judges waits (L2, L3) only with `--patience`, and the simulator only in timed runs | Not counted | No promise bounds a wait under overload. The bench measures it instead |
| L2 leaves out the time for which a link of under 32 changes is full | 0 | No gateway could be faster. Seed 96006 needed it |

So the work on scale made none of the checker's excuses needless. It made overloads rarer, and kept the rule that ends them.

## The others

Each of these is an exception that the guarantees or [the list of waits](../docs/operating/waits.md) state, unless its row says otherwise. One that 2,990 seeds did not need is rare, and removing it would only raise a false alarm later.

| Promise | Excuse | Seeds |
|---|---|--:|
| C8 | The call was hindered, as by its client's own link | 300 |
| L3 | The same, for a slow answer; and for a refusal | 67; 0 |
| L3 | A call waits for its session's earlier call to that row (C5) | 0 |
| L3 | The wait began within 3 s of an outage's end | 0 |
| L3 | An exchange passed a stopped zone | 1 |
| L3 | A query passed a stopped zone during the wait; or did until it was given up | 1; 0 |
| L3 | A reset waits for the shared shard; or did until the query was given up | 17; 1 |
| L3 | A zone has used a later version of the shared tables | 0 |
| A3 | A kick met an outage | 0 |
| C4 | An owner is too large for one transaction | 44 |
| S2 | A redefined result is dropped after a stall; or because the changes may not fit in a frame | 12; 0 |
| S6 | A joining zone's past has expired | 5 |
| S6 | A value has not been migrated; a result outgrows a limit | 0; 0 |
| L4 | Clocks differ by over 20 s | 27 |
| L4 | `onAdmit` must run: at a gateway that has been known for under 55 s; for a newcomer; after a kick; under wrong clocks | 21; 4; 0; 0 |
| L4 | The player's row was long in transit; a twin led its zone; its row has no lease left | 1; 1; 0 |
| L4 | The player's zone is in an outage. [One seed in over 1,000 of `timed-kicks`](bugs/x-sent-away-for-a-verdict.md) needed it, and C8 requires that zone to refuse calls | 0 |
| L4 | A minority of that zone's replicas is troubled. This is wider than the promise, but the writer may be among them, and the simulator does not track that | 0 |
| L1 | The limit of 28 s grows by the time for which T4 has kept a row waiting under skewed clocks. [One seed](bugs/x-new-seeds.md) needed it, and it is nothing when clocks agree | 0 |
| L1 | A last call is answered *unknown* under clocks that are hours wrong | 3 |
| T1, T4 | Under such clocks, a timer is not yet due; a tick's `elapsed` is off | 0; 1 |
| C10 | A half-open connection keeps its player online for a minute | 1 |

We did not bar the terms of the promises themselves: a redirect, a kick, an expired token, a redefined query, or an outage of a shard that the wait touches.

## What the sweeps found

Three of the 2,990 seeds failed. With the excuses above taken out, one of 1,470 more failed, on `6b4b3a1e` with every assertion on. Of those, 780 were spread over every focus, and 230 each had `overload`, `shedding` and `upgrade`.
The oracle passed 38 new seeds of each of 11 kinds on `554173a7`. Its dense crowd takes over 10 s a seed, and we stopped that run. One pinned seed of the simulator failed after other changes. In each the judge or the simulator was wrong, and none lost data or gave a wrong answer.

| Seed | Report | Cause |
|---|---|---|
| 43000160 of `shared-outage`, 43000731 of `lone-shared-outage` | ST1 | [The client had been told](bugs/x-stall-told-earlier.md). The checker now accepts both, so that check has become wider, though no wider than its promise |
| 44000654 of `lone-shared-outage` | ST1 | A third case of that, which is listed |
| 43001312 of `shedding` | S6 | [The simulator's socket seems full for too long](bugs/x-socket-seems-full.md). It is listed, and no judge was changed |
| 54 of `demotions` | L1 | [Its operator forgot a rollback](bugs/x-overlapping-rollbacks.md) |
