# An independent audit

**The problem.** The checker was written with the code and shares its blind spots. [audit/](../testing/audit/README.md) was written
from the project's requirements, `docs/` and the game's source alone, in Python. A second reader of the documents then extended it to what the first had left out.

## Choices

- **Record first, judge afterwards.** A kept record can be checked again, and spoiled on purpose to test the check.
- **The logs are evidence, not truth.** They come from the system under test. So each transaction is run again by a second
  copy of the game's rules, `needs` is worked out afresh, answers are held against the logs, and the logs against pictures
  taken after the last fault.
- **A small world, checked whole.** 32 zones and about 900 transactions a second let Python check every row of every frame.
  It had nine at first, and so never met a redirect. The price is that it says nothing of what happens only at scale.
- **Twins instead of crowds.** An older token is as good as the newest, so one player can reconnect many times at once.
- **Waits are timed on sentinels,** one in each zone, in a process of their own. The players are no use for that: they misbehave on purpose, and
  their storms make their process late. The bounds are the documents', and are seconds. The short run judges none of them.
- **A fault that is to test a bound outlasts it.** Faults used to last 4 s at most, so a failover that waited for its node would nearly have passed.
- **The crowd is owed five times the bound on memory,** 2,500 MiB, which the check counts from the log. Its gateway grew by 21 to 52 MiB.
- **A game of its own, inside the same run.** Driftmere has no hooks, no dead letters and one trivial timer. A second scenario would have needed its own faults. So
  `post.ts` is published on top of Driftmere, and meets every trial, also on separate machines. Its hooks run for every bot and sentinel too.
- **Newcomers wait at the door.** A first call that ran before `onConnect` was found by hand, not here: every player of the audit's had a row long before. One newcomer a second did not find it at `7b455a8` either,
  in 46 first calls, nor did 560 in bursts on gateways that were warm. On one that had just restarted, 33 of 300 were rejected for want of a row, and none of 300 with the fix. So twenty wait for each gateway that dies.
- **Binary is recorded as JSON.** One translator keeps a binary client's books, and no check had to be written twice. Section 9 of the protocol was enough: it worked at the first try.
- **Clocks are put wrong from outside,** by twenty lines of C that are preloaded, since the servers have no switch for it.

## What it found

| | |
|---|---|
| In the system | A JSON client that sent calls or subscriptions behind its `hello` could get their refusals before `welcome`. On a gateway that had just restarted, good subscriptions failed for good. It showed in each of the first three runs. Fixed in `f33dc40` |
| In the system, by the post | A player with an open connection was seen off for good once 16 other sessions of its had come and gone. It showed four times in the first full run, only for slow readers, since only they did not reconnect with their twins. Every run now ends with 40 reloads |
| | A connection kept the wrong clock that it was welcomed with, and refused calls for an hour after that was put right |
| | For a few tenths of a second after a publish, `zonedb log --follow` printed a new table with no name. These three were fixed in `4cca960` |
| | A player who came back while its row's shard was stopped was seen off and welcomed again when the shard returned. Fixed in `e5ab7d4` |
| | A session that left out `connection` was seen off while it was connected. Fixed in `85e28dd` |
| In the documents | Nothing said what a line of `zonedb log` holds, what `--testing` takes, or whether a filter matches a table without its column. All three are there now |
| In the documents, later | C8's "within two seconds" had two readings, and one is false. A gateway holds each call for 1.5 s, so the first refusal comes 1.6 to 2.3 s after a shard's loss. Nor did they say that a call which never ran can be answered *unknown*. Both are said now |

`guarantees.md` was enough: the exact changes of every frame, for areas, keys and owners, agreed with a first reading of it.

## The release after 23e19fe7

[The verdicts](../testing/audit/verdicts.md) have the runs. This section has what they taught.

- **The frozen list had been edited.** Row B1 had taken the weaker words of the new guarantee. It has its old text again, and new and changed promises have tables of their own.
  Comparing the documents found two new waits that the changelog lacked: a subject's later sign-ins, and a load while a zone is down. It has them now.
- **The record check never harms a second disk,** so a script did that under the load of ten players. One replica fell behind, a second was emptied, replaced by an older copy or rolled back in place, and the third was away.
  Nothing committed, and `stop-waiting` failed, until the third came back in place or as an adopted copy. The script also copied all three folders, restarted two nodes of three, and salvaged two folders. No receipt was ever missing.
- **That script's first seed failed,** because a snapshot did not come in 30 s. We first suspected the recovery, and then the new frames. But it needs no fault, and `23e19fe7` is slow there too. It is [queries-2631](bugs/queries-2631-snapshot-of-a-restless-owner.md). The script was not changed, and that seed was not run again.
- **One audit was stopped after ten minutes** in the trial of a row that forgets its sessions, at a load of 220 to 300 on 32 cores. That trial makes about 6,000 connections, many of them in turn. We took the load for the cause, and did not prove it.
- **One audit exited with 2** for two planted faults that it seemed to miss. Both spoil the first `Enter`, which its row's update may now follow, so they were caught as wrong changes and not as wrong results.
  With those two planted only in a row that has no other op, the same record exits with 0.

These changes to tests had a second reader:

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The simulator's L4 under `--subjects` | Yes, for a first sign-in | No. It also excuses a returning subject, whom the guarantees let in through two other zones. Other seeds are judged as before |
| A message under a used number, in the backup's tests | Yes, since the receiver now stops | Yes. Every restored moment must deliver it |
| The tests of backup-2400 and backup-891 | Yes, since they demanded a repair | At first neither checked which rows survive, and both do now. A restore keeps one of two rows with one minted key, where the running world could keep both |
| The checker's rule for a row that leaves and enters again | It was too loose | Stricter |
| No simulated rollback in place to an unused adoption | Yes, since the fault model excludes that | Yes, within that model |
| The simulated operator delays putting a former disk back | Yes, since it demanded progress with two doubted disks of three | Yes. The runbook gained the same condition |
| No simulated salvage before a restore has founded its world | Yes, since no disk has a map then | Yes |
| The tests of hooks-2020 and hooks-2571 | They demanded opposite answers to one input | Stricter for hooks-2020. For a clock that is ahead, hooks-2571 now expects a wait, which is a weaker promise that the changelog names |

## Through edges

A third reader extended the audit to edges, TLS and gateways with several threads, again from the documents alone. The source was read only after the first runs had begun. The changes in the table below were made with it at hand.

- **Edges join the same run.** Every player now goes back and forth between gateways and edges, so each older check also judges what an edge forwards, and tokens cross between the two.
  Timers needed nothing new: the couriers set them through edges too. There are 17 new trials and 12 new planted faults.
- **Residents never hang up.** The other clients leave on purpose or after a silence, so the end of one of their connections proves nothing.
- **A late reader can prove only causes.** The first check took a connection's last message as the time of its end, and reported an edge that had kept a resident for 5.7 s with no gateway.
  The resident was still reading commits from gateways that had died 5 s before, because its process was that far behind. A connection now counts as alive until the sending of its last answered call,
  and how soon an edge closes its clients is judged on the sentinels, with the same bound.

| What the runs found | What was done |
|---|---|
| **Three acknowledged calls were lost,** and their positions were given other contents, after the second power cut of a run. Two of the shard's three nodes had set their logs aside as corrupt. Each start zeroed the eight bytes that hold a file's alignment, but a file whose header an earlier power cut had taken has its first batch there | Fixed. The bug has nothing to do with edges, and `1f32755` has the same code. The folders were not kept, so the cause was inferred from the error, which named byte 61, and then reproduced in a unit test |
| A gateway's own port dropped `redirected` from a `Hello`, and so redirected such a client again after its first frame. A client that could not reach its own gateway would reconnect after every frame. The crowd that does not read was sent away by it | Fixed. Such a client is kept for 12 s again, unless it has belonged to that gateway and moved on |
| A guest kept five connections open on one gateway, where the protocol allowed four. Each thread counts by itself, as separate processes used to | The protocol now says so. The check opens four for each thread and one more. With one thread it asks what it did, and that all of the newest four are open |
| A call that had run was answered *unknown* by a gateway, 2.2 s after it was sent again to a stopped shard. The gateway had moved the client between its threads, and so had to report a refusal as unknown. A redirected client used to do that itself | The protocol said this only of edges, and now says it of both. **The check is narrower:** it excuses an *unknown* that waited 1.5 s, as it always excused a refusal |
| With two of three gateways paused, a sentinel without an edge waited 7.2 s | The audit's client went back and forth between the two, against section 5 of the protocol. It now remembers failed addresses. The longest wait was then 3.1 s |
| An edge closed a resident while a gateway's clock was an hour behind | It does so on purpose, since the client's `born` goes by the first `Welcome`. No document said so. `operations.md` now does, and the check excuses a goodbye then |
| Through an edge, a newcomer's JSON calls were refused with `Clock` while their gateway's clock was an hour behind | They have no `born`, and get one from the edge's clock. None ran. `operations.md` now says so, and the check allows that code then, as it did for other players |
| A short run saw no player go offline, since every change of writer extends the leases | One courier now stays away at the end until it has been seen off |

All these runs shared a host of 32 cores with builds and simulations, at a load of 60 to 150. So they say little about waits, and the whole audit has not yet passed in one run since edges came.

| Run | Faults | Exit |
|---|--:|---|
| `--short`, a debug build | 10 | **1:** the guest's connections and the *unknown* above |
| `--short`, on two cores | 10 | 2: nobody went offline |
| Seed 1, the trials of gateways, edges and hosts, a debug build | 22 | **1:** the late reader, the two paused gateways and the guest's connections |
| Seed 2, all trials | 19 of 70 | **2:** the crowd was sent away |
| Seed 2, both crowds, two outages and seven other trials | 11 | 0, with 80 planted faults caught |
| Seed 3, a third of the trials | 24 | **1: the lost calls.** Nothing else in that record was judged |
| Seed 4, another third | 23 | **1:** refusals that took up to 2.5 s, a call refused as `Overloaded` with no fault, and one silence of over a second. The sentinels' own process was held up for 0.7 s |
| Seed 5, the last third | 23 | **1:** the wrong clock above, and silences of up to 1.2 s while the sentinels' own process was held up for as much as 2 s |
| `--short`, on two cores, in 136 s | 10 | 0, with 64 planted faults caught |
| Seed 3 after the fix for the lost calls, with four power cuts, the crowd and a wrong clock | 10 | **1:** the `Clock` above. The same record, checked again: 0, with 79 planted faults caught |
| Seed 6 after that fix, the trials of edges and hosts | 16 | **1:** a node could not start again, because its port was in use. Other programs on the host pick ports from the same range, but that is not proved to be the cause. No client's record showed a breach |

Seeds 4 and 5 ran at the same time as seed 3, at the highest load. No bound was changed for them, and they need running again on a quiet host.

### Four checks that had become too loose

An independent review found that the changes above, up to `5bad8ed`, excused more than the documents do. The checks are now as follows.

| The check excused | It now requires |
|---|---|
| Any *unknown* for a call that had run, if it waited 1.5 s | A fault overlaps the wait, and it is not one during which no call may fail |
| An edge's goodbye with any code, if the connection ever overlapped a gateway's wrong clock | The code is `unavailable`, and the welcome or the end came while the clock was wrong |
| A newcomer's `Clock` refusal on any connection, with a clock wrong in either direction | The connection is to an edge, and the gateway's clock is behind. Each attempt now records its address, so older records cannot be checked again |
| A stopping edge's missing goodbye in the short run, or to a resident, and the code `expired` for any JWT | Residents and sentinels get `unavailable` in every run, or `expired` when their JWT's time has come. A new planted fault gives that code to a good JWT |

Three runs with seed 1 shared the host. Their binaries were not rebuilt, and the debug ones were from before `78b4ff3`.

| Run | Faults | Exit |
|---|--:|---|
| `--short`, a debug build on two cores | 10 | 0, with 66 planted faults caught |
| The same, at the same time | 10 | **1: bad tokens.** One of 23 tokens that were presented with another query got a first frame with no reset. The other 94 forged tokens got `BadToken` |
| `--short`, a release build, with only a gateway's clock an hour behind, an edge stopped and a gateway killed | 3 | 0, with 63 planted faults caught |

The failure is open, and the run was not repeated. None of the four checks reported it, and the check from before this change reports the same breach in the same record.
It was the last but one of the tokens, so it probably came while two nodes were killed. The forger records neither the server nor the frame, so the record does not show whether rows were sent.
No run had a resident closed for a wrong clock, or a call refused for one, so the second and third checks have not yet met what they excuse.

## Whole runs with edges

These used release builds, of `02d093a` unless a row names another commit. Each whole run played on 8 cores of its own, on a host of 32 whose other cores had a load of 50 to 200. The sentinels' own process was never held up for over 0.23 s.
Two of them exited with 0.

| Run | Faults | Transactions | Frames | Resumes | Exit |
|---|--:|--:|--:|--:|---|
| `--seed 13501` | 70 | 1,049,678 | 1,191,255 | 13,271 | **2:** no promise was broken and no planted fault was missed, but no row forgot a session ([checks-1940](bugs/checks-1940-audit-no-longer-makes-a-row-forget.md)), and no call was refused as `overloaded` ([checks-1941](bugs/checks-1941-audits-flood-is-only-throttled.md)) |
| `--seed 13502`, before those two trials were mended | 70 | 1,149,455 | 1,355,634 | 13,918 | **1: a node could not start again,** because another cluster had taken its port ([checks-1942](bugs/checks-1942-another-program-takes-the-audits-port.md)). No client's record showed a breach. The checks of operations stop at their first breach, and no planted fault was tried |
| `--seed 13501`, only those two trials, mended, on the busy cores | 2 | 541,045 | 417,954 | 1,918 | 0, with 64 planted faults caught |
| `--seed 13501`, with those trials mended | 70 | 1,057,533 | 1,300,350 | 14,160 | **1: a returning player's call was refused after 2.01 s,** against C8's two seconds ([hooks-1943](bugs/hooks-1943-held-welcome-delays-a-refusal.md)). Both mended trials reached their cases. No planted fault was tried |
| `--seed 13501` on `e0ae004`, which fixes that | 70 | 1,088,005 | 1,297,015 | 14,032 | 0, with all 92 planted faults caught |
| `--seed 13503` on `75fbaa9` | 70 | 1,070,776 | 1,279,560 | 13,540 | **2:** no promise was broken, but one planted fault, an edge that stops without a word, was not reported under its promise. The cause has not been traced |
| `--seed 13504` on `525d509` | 70 | 1,114,434 | 1,309,810 | 13,841 | 0, with all 92 planted faults caught |

In the runs of `02d093a`, a zone's longest gap between commits was 0.85 s after the loss of a node, and 3.16 s after the loss of a gateway, an edge or a host. The bounds are 3 s and 5 s.

## The last runs before edges

All are release builds. From `f76259d` on, each seed had a virtual machine of 8 cores to itself, unless its row says otherwise. The 53rd trial changed each seed's order of trials. Before that, one machine of 32 cores ran three seeds at once on 24 of them. `704beff` differs from `796c3e2` in how a starting replica hears the others, and `3eea7b1` from that in when a JWT expires.

| Commit | Command | Faults | Transactions | Frames | Resumes | Exit |
|---|---|--:|--:|--:|--:|---|
| `547f7fa` | On 13 machines, with `--seed 19` | 16 | 665,259 | 973,038 | 17,439 | 0 |
| `547f7fa` | `testing/audit/run --seed 27` | 53 | 811,774 | 934,651 | 12,749 | 0 |
| `077a67e` | On 13 machines, with `--seed 18` | 16 | 652,478 | 915,810 | 16,738 | 0 |
| `077a67e` | `testing/audit/run --seed 8` | 53 | 790,609 | 904,104 | 12,711 | 0 |
| `077a67e` | `testing/audit/run --seed 26` | 53 | 813,484 | 919,088 | 12,787 | 0 |
| `e6909ec` | On 13 machines, with `--seed 18` | 16 | 666,209 | 962,805 | 16,180 | **1: a connected player seen off** |
| `e6909ec` | `testing/audit/run --seed 1` | 53 | 797,570 | 919,730 | 13,110 | 0 |
| `e6909ec` | `testing/audit/run --seed 25` | 53 | 767,069 | 877,175 | 12,456 | 0 |
| `e6909ec` | `testing/audit/run --seed 8`, on 10 of 32 cores | 53 | 792,169 | 874,053 | 12,467 | 0 |
| `e6909ec` | `testing/audit/run --seed 24`, on 10 others at the same time | 53 | 750,756 | 834,880 | 11,845 | 0 |
| `50c8a80` | `testing/audit/run --seed 2`, on 10 of 32 cores, while the newcomers were being written | 52 | 783,025 | | | 0 |
| `7b455a8` | `testing/audit/run --only "gateway started, with no directory"` | 1 | | | | **1: connected players seen off.** 0 at `e6909ec` |
| `7b455a8` | `testing/audit/run` with five trials and the newcomers, twice | 10 | | | | **1, 1: one call and then four ran before `onConnect`** |
| `f76259d` | `testing/audit/run --only "node killed"`, with two uncounted connections of a session | 1 | | | | **1: a connected player seen off** |
| `7b455a8` | `testing/audit/run --seed 8`, with its choice of ports mended, on 12 of 32 cores | 52 | 804,589 | 955,289 | 13,100 | 0 |
| `7b455a8` | On 13 machines: `testing/audit/run --nodes ... --gateways ... --seed 17 --duration 430 --faults ...` | 16 | 621,877 | 828,565 | 16,628 | 0 |
| `7b455a8` | `testing/audit/run --seed 1` | 52 | 693,150 | 813,595 | 12,302 | 0 |
| `7b455a8` | `testing/audit/run --seed 7` | 52 | 715,343 | 809,785 | 11,851 | 0 |
| `7b455a8` | `testing/audit/run --seed 23` | 52 | 738,556 | 834,660 | 11,943 | 0 |
| `7b455a8` | `testing/audit/run --seed 8` | 52 | 926,367 | 1,045,468 | 13,005 | **The check ran out of memory.** Checked again, **1: a new gateway's port was taken** |
| `3485f01` | On 13 machines, with `--seed 16` | 16 | 656,291 | 979,672 | 17,839 | 0 |
| `3485f01` | `testing/audit/run --seed 1` | 52 | 712,121 | 858,448 | 12,674 | 0 |
| `3485f01` | `testing/audit/run --seed 7` | 52 | 707,558 | 857,537 | 11,874 | 0 |
| `3485f01` | `testing/audit/run --seed 8` | 52 | 764,235 | 881,408 | 12,503 | 0 |
| `3485f01` | `testing/audit/run --seed 22` | 52 | 770,781 | 912,106 | 12,299 | 0 |
| `5fa0b84` | `testing/audit/run --only "players come back to paused nodes"`, on 8 of 32 cores | 1 | | | | **1: connected players seen off** |
| `f76259d` | The same | 1 | 68,857 | 60,789 | 577 | **1: connected players seen off** |
| `f76259d` | On 13 machines, with `--seed 15` | 16 | 627,659 | 833,028 | 16,374 | 0 |
| `f76259d` | `testing/audit/run --seed 1`, `7`, `8` and `21`, in all | 204 | 2,798,346 | 3,218,194 | 47,173 | 0, 0, 0, 0 |
| `3eea7b1` | On 13 machines, with `--seed 14` | 16 | 657,005 | 1,018,923 | 18,145 | 0 |
| `3eea7b1` | `testing/audit/run --seed 8` | 51 | 719,328 | 812,655 | 11,679 | 0 |
| `3eea7b1` | `testing/audit/run --seed 7` | 51 | 687,032 | 791,497 | 11,455 | **1: a late `onDisconnect`** |
| `3eea7b1` | `testing/audit/run --seed 1` | 51 | | | | **2: `zonedb log` lost a shard,** so nothing was checked |
| `704beff` | On 13 machines, with `--seed 13` | 16 | 643,082 | 971,564 | 17,211 | 0 |
| `704beff` | `testing/audit/run --seed 8` | 50 | 710,544 | 870,582 | 11,826 | 0 |
| `704beff` | `testing/audit/run --seed 7` | 50 | 675,103 | 838,829 | 12,035 | **1: a JWT was outlasted** |
| `704beff` | `testing/audit/run --seed 1` | 50 | 731,041 | 875,582 | 11,915 | **1: a guest's rate.** Checked again: 2, and then 0 |
| `796c3e2` | On 13 machines, with `--seed 12` | 16 | 640,726 | 1,005,953 | 17,264 | 0 |
| `796c3e2` | `testing/audit/run --seed 5` | 50 | 707,336 | 839,107 | 11,558 | 0 |
| `796c3e2` | `testing/audit/run --seed 6` | 50 | 660,574 | 784,669 | 11,218 | 2: a planted fault crashed the check. 0 with that mended |
| `796c3e2` | `testing/audit/run --seed 1` | 50 | | | | **2: `zonedb log` lost a shard,** so nothing was checked |

- **A connected player was seen off, at `e6909ec`.** Every server lost its power for 4 s, and every zone committed steadily from 0.5 s after that. The player's session then went from gateway to gateway, in a dozen connections.
  The last had been open for 3.4 s, and had had a call committed 0.4 s before, when `onDisconnect` ran. That was 14.0 s after its zone came back, and in the same instant as for a player who had left before the cut.
  `onConnect` ran 40 ms later, before the player's next connection. No fault was in force that could have held the news up. The check found nothing else, but tries no planted faults after a breach.
  The cause was given as all sixteen of the row's leases being held by dead gateways. Fixed in `c988045` and `077a67e`, where the same seed and faults were run once, and passed.
  A seed does not fix the timing, so it was also tried on purpose, on one machine. 54 players each opened 8, 16 or 24 sessions on one gateway, which was then killed. They came to another 0.3, 3 or 6 s later, and stayed until 45 s, half of them calling.
  At `e6909ec` all 36 with 16 or 24 sessions were seen off at 13 or 14 s and came online again at once, and none of the 18 with 8. With every node killed for 3 s as well it was the same, at 16 or 17 s.
  At `077a67e` none was, either way, and each was seen off once, 11 to 12 s after it left. This is not among the trials.
- **No first call ran before `onConnect` at `e6909ec`:** 3,927 were of new players, and 1,733 of players who had been seen off. 1,408 newcomers were served by a gateway that they had found down.
  With no fault or no directory none was refused, and the slowest had its commit 0.09 s after it began to connect, counting the player with 190 connections. In a failover the slowest took 0.81 s, and the slowest refusal by a stopped shard 1.55 s.
- **Two runs of a few trials exited with 2** while the newcomers were being written, each for one older planted fault that so short a record had no place for: a slow resume that ran into the next power cut, and a parting that fell while a clock was wrong.
- **A new gateway's port was taken,** so it exited at once with "Address already in use", and the check reported `reshapes` and `recovers`. The flaw was the audit's, and is mended in `14e4b02`: `free_ports` picked from 10,000 to 32,000,
  and these machines give outgoing connections 16,384 to 32,767. The port was 16,478, and was free 110 s later. The trial waited 90 s for that gateway, so the record grew, one of the check's eight workers was killed for memory, and the check hung.
  The same record was checked with six workers, and the seed was played again only after the mend, on a machine whose range begins at 32,768. Those two breaches cut the last checks short. Run once without that gateway's two entries, which is no verdict, they found nothing else. Its planted faults were not tried.
  The check now takes only as many workers as memory has room for, and exits with 2 if one is killed, which was tried.
- **Connected players were seen off.** The five whole runs at `f76259d` missed it. It turned up in trying the next fix on purpose, and is now the 52nd trial, so each seed's order of trials has changed.
  Every node is paused for 7 s. A gateway welcomes a player meanwhile, and turns it out. After the pause the same session is welcomed again, and 11 s later `onDisconnect` ran, for 12 players of 12.
  The pause was a wrong guess at the cause: the trial's client keeps its `session` and leaves out `connection`. Fixed in `85e28dd`. The trial is unchanged, and at `3485f01` all 12 stayed in each of the four runs.
  The protocol now says that such a player is online while any connection is open. Every run now ends with four such pairs. At first it was tried by hand: 24 players opened two, on one gateway or on two, and closed the older or the newer at 5 s and the other at 40 s.
  At `f76259d` all were seen off at 17 s, with no fault at all. At `3485f01` all were seen off once, at 51 or 52 s, also with every zone's node paused from 3 to 10 s. So they were at `7b455a8`, but for one at 55 s after the pause, which was not explained.
- **A late `onDisconnect`.** A player was away for 13.1 s, and came back while its row's writer was paused. That woke 4.8 s later and ran `onDisconnect`, and `onConnect` 0.1 s after it.
  Both were owed, but the first ran while the player was connected, which the check forbids. Since `561a905` a writer that wakes spares leases, as a new one does.
  A seed does not fix the timing, so that was also tried on purpose: with every zone's node paused for 7 s, leases that ran out meanwhile ended 11 s after the pause, and those of 16 players who had come back did not end.
- **A JWT was outlasted.** Three connections began while their gateway's clock was an hour behind. It was put right, and they went on for 7 to 17 s past their
  JWTs, until they happened to be handed over. Fixed in `3eea7b1`.
- **`zonedb log --follow` lost a shard,** in two of three runs of seed 1. Each time a replica left its group just as the directory stopped, and so was not deleted for 13 s. The command printed no more of that shard
  meanwhile, and then failed, since the retention is 10 s. It seems to have been reading from that replica. The zone's sentinel had a frame every 0.21 s throughout.
  Fixed in `82de6eb`. On purpose, the directory was then stopped for 12 s, about 2 s into a drain. A build from before the fix failed at the first try. In four tries at `f76259d`, no shard was more than 2.3 s behind at the end of the stop.
- **A guest's rate** was a wrong guess. The protocol said 1,000 calls a second, and the check allowed a second's worth at once. A gateway allows 4,096 at once: a guest who sent
  3,000 a second had 14,667 taken in 10.85 s. Earlier floods had passed only because they committed slowly. Just allowing the burst left a check that a flood of 6,000 could hardly fail,
  as a reviewer saw. So that steady flood is now a trial, also on separate machines, and every window of it is judged.
- **The 2 on checking seed 1 again** was a planted fault that moved all of a player's calls in time, so that a refusal for a wrong clock was reported first. It now moves only the first ten.
- **Two checks took too much,** as a reader saw. A log could give a column by its number, and a client whose query was redefined could be reset for any reason. Now a column must have its name, and
  `BadToken` may answer only a resume, which may still get either that or `Redefined`: both fit the protocol's words. Each has a planted fault, and the runs from `f76259d` on were judged so.

| At `077a67e`, in seconds | Bound | One machine | 13 machines |
|---|--:|--:|--:|
| Longest gap between a zone's commits, called every 0.2 s: a machine lost, added or drained | 3 | 0.84 | 0.80 |
| A gateway lost | 5 | 1.60 | 1.68 |
| Other shards stopped | 3 | 0.80 | 0.78 |
| No fault, or one that should cost nothing, such as the directory's or a clock's | 3 | 0.30 | 0.31 |
| Slowest refusal by a stopped shard | 2 | 1.55 | 1.55 |

The 13 were virtual machines: seven nodes, two more for the directory, three gateways and one for the clients. A node and a gateway each lost their power and
were cut off. Nodes were cut off one way in each direction, paused, wiped and added. Two were cut off together. The directory lost its power, and then a node
too. A node's clock and a gateway's were 9 s wrong. Every server lost its power. A node was drained while another lost its disk, and was then switched off. Last, the clients and one gateway were cut off for a second.
Power cuts dropped unsynced writes, and an edition was published about every minute. A zone's flood, the crowd and the damage were on one machine only.
With the newcomers, `testing/audit/run --short` passed three times of three on two cores in a debug build, in 132, 155 and 209 s. Without them it took 164 s.

## Earlier runs

These were before the post, with 37 trials. None saw a promise broken.

| Commit | Command | Faults | Transactions | Frames | Hand-overs | Resumes | Exit |
|---|---|--:|--:|--:|--:|--:|---|
| `605286a` | `testing/audit/run --seed 1`, `2` and `3` | 111 | 1,004,300 | 1,111,001 | 5,092 | 17,117 | 0, 0, 2 |
| `894be80` | The same | 111 | 981,213 | 1,076,001 | 4,844 | 16,867 | 0, 0, 2 |
| `894be80` | On 13 machines: `testing/audit/run --nodes ... --gateways ... --seed 11 --duration 430`, then `--check --faults` | 16 | 466,274 | 633,879 | 2,548 | 11,123 | 0 |
| `9b430d5` | `testing/audit/run --seed 1`, `2` and `3` | 111 | 1,003,340 | 1,144,396 | 5,063 | 17,301 | 0, 0, 0 |

Each 2 was one planted fault of 40 that was not reported under the right promise, by a flaw of the audit's that is told below. With that mended,
the same record exits with 0. `9b430d5` changes how full gateways share their regions, which so light a load is unlikely to reach. It was not run on
separate machines.

## What went wrong

- **Twins first stayed for three seconds.** In a storm the one Python process then fell a second behind, and a full run made
  250,000 to 420,000 frames. They now leave after 20 frames: about as many resumes (1,991 against 2,135 and 2,190), in 95,000 frames.
- **Corrupting a JSON token never reached its seal.** All of over 900 got a `goodbye` for being corrupt. Hence the forger, which
  takes a binary token apart.
- **The first check of C8 timed calls, not attempts,** and failed on two whose JWTs expired while they waited. Its replacement times every attempt.
  At first it excused any `goodbye`, so hanging up would have passed for a refusal. Now only an expired JWT or a hand-over does.
- **Waits cannot be judged on a starved machine.** Two full runs failed at a load of 60 to 75 on 16 cores, at low priority. In one (`--seed 3`, `a88ce3f`) a refusal took
  2.01 s and three reconnections 3 to 7 s, while the sentinels' own loop took up to 0.9 s a turn. In the other (`--seed 2`, a little earlier) a gateway
  refused eight calls as `Overloaded` as the crowd arrived. That trial, with the same seed and build on quiet cores, had no refusal and no wait
  over 60 ms. No bound was changed.
- **Two planted faults were missed, once each.** A wait was laid to any fault that it touched, so a stall planted while the directory was down was called a slow
  failover of the fault before. And a frontier set to zero had not gone back, since after a teleport all its shards were new.

- **The post's own mistakes.** The audit's client kept its latest birth for ever, which the protocol does not ask. It forgot that a JWT was bad once a gateway with a slow clock had taken it.
  The first try at the reloads passed on the faulty build, because its players happened to reconnect. A knock on the door was once closed without an error, most likely by a hand-over, which it now follows.
- **A third starved run** (`--seed 4`, beside two builds on the same cores) had eleven sentinels wait 3.1 to 6.9 s, while their own loop took up to 0.9 s a turn. The same five trials then passed, with no wait over 1.6 s.
- **A node's clock an hour ahead for 7 s** was tried once, and is not a trial, since the documents ask for ten seconds. Eight timers that were set meanwhile had not fired 100 s later. `operations.md` now says so.

## Not shown

See [the audit's README](../testing/audit/README.md#the-promises).
