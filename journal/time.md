# A node goes only by its own clock

## The problem

Until commit `23e19fe7`, a node that doubted its clock tried to choose the right time: it took that of most of the machines that it heard, and carried it forward.
Some twenty bugs were found in those rules, most of them in the fix of the one before, and the guarantee for timers had grown to fourteen sentences of exceptions. Nine were still open:
[hooks-2020](bugs/hooks-2020-one-stale-clock-overrules-a-right-one.md), [hooks-2120](bugs/hooks-2120-two-wrong-clocks-confirm-each-other.md), [hooks-2171](bugs/hooks-2171-restarted-node-takes-overruled-clocks.md), [hooks-2361](bugs/hooks-2361-wrong-clocks-are-most-of-a-few.md),
[hooks-9](bugs/hooks-9-after-a-machines-clock-was-far-ahead-for.md), [hooks-203](bugs/hooks-203-ticks-wait-after-a-clock-is-set-back.md), [hooks-2571](bugs/hooks-2571-overruled-node-waits-after-a-suspension.md), [hooks-2023](bugs/hooks-2023-zones-wait-for-the-time.md) and [calls-552](bugs/calls-552-overlapping-calls-keep-a-wrong-clock.md).

They had two causes. A node that can choose a time can take a wrong one from others. And its voters were whoever it happened to hear, so any few could be a majority.

## The decision

A node never takes a time. Other clocks decide only whether it may write, and the map fixes whose clocks those are. `crates/node/src/time` has the rules, and [the runbook](../docs/operating/stopped-shards.md#a-clock-is-wrong) states them.

If most clocks of a jury are right, then any half of it has a right one. So a confirmed clock was within 5 s of a right one when that was read, or 7 s with the allowance for the round trip.
Readings age by the monotonic clock, so what is left is a monotonic clock that has stood still. A suspension shows as a step, which discards all readings. A pause of all clocks shows only as others moving ahead, which discards the readings that agree.

The price is waits. One machine, or most clocks stepping alike, gives no evidence either way, so the world stops until the step is undone or `zonedb accept-time` is run. The old rules went on there, and a step ahead fired every pending timer.

## What changed from the first design

| First design | What is built | Why |
|---|---|---|
| `accept-time` clears every node's step | It clears a step only where the jury's count bears the clock out | With one machine of three down and another stepped wrongly, clearing that step makes it a steady clock that disagrees. The right node must then discard its reading of the third, and the command stops a running world (`a_wrong_clock_is_not_accepted_and_so_does_not_unsettle_a_right_one`) |
| Readings are discarded when a juror "begins to disagree" | They are when its clock has moved by over 5 s since it last did, or has ceased to be stepped, and disagrees | A clock that drifts past 5 s flaps with every packet's delay. At 50 parts in a million, 50 ms of noise lasts for a quarter of an hour, in which every healthy node would keep losing its confirmation. This is also why the bound is 10 s and not 5 |
| A discard drops readings | It also voids the round trips that are under way | A paused machine wakes to packets from before the pause, whose round trips look short by its own clock. One of those would put back the reading that had just been discarded. A model without a network cannot show that |
| Half of the jury is enough | Exactly half is enough only a second after the start | Otherwise one of two machines that starts with a wrong clock writes until it hears the other. That is outside the model, but the old rules prevented it |
| Gateways put their time on pings and on requests | They put it on pings only | A gateway sends a request only to a node that it pings every 100 ms and that has lately answered, on the same ordered link. So a request that was made after a pause comes behind a ping that was too. It saves 8 bytes on every request |
| Only gateways and jurors reveal a pause | So does any confirmed node that is over 10 s ahead | A neighbouring zone's writer need not be a juror, and its messages set timers too |
| A gateway keeps the latest time of the last 3 s | It counts rounds of pings in which it was told a time | After a gateway has been stopped for 40 s, the first pongs that it reads are 40 s old. By seconds it would have nothing newer, and would close every client for its clock |
| Gateways' clocks judge JWTs | The nodes' time does. At first it was the later of the two, and [only for WebSockets](bugs/door-6-jwt-times-by-the-wrong-clock.md) | A gateway whose clock was behind would otherwise welcome an expired token with a time that shows it to be expired. The audit caught a first version, which welcomed such a token and then closed its connection, because the JWT library reads the machine's clock |

Writers flee only after half a second of doubt. Every discard leaves healthy nodes unconfirmed for a heartbeat or two, and fleeing at once would move all their zones whenever one node started with a wrong clock.

## Forgetting clears no step

At first a process that had just started counted as a clock that had not stepped, so one restart accepted a jump of all clocks ([disks-3](bugs/disks-3-fresh-node-accepts-a-jump.md)).
A clock is now steady, stepped or unknown. A step is stored, and an unknown clock shares the step of one that it agrees with, unless a steady one agrees too.

| Option | Verdict |
|---|---|
| A fresh node vouches for no stepped one, but still for itself | Rejected by reasoning. It confirms itself, and writes by the wrong time |
| Unknown clocks become steady as soon as they are a majority | Rejected by reasoning. Two emptied nodes that hear each other first would clear the third. They wait until all have answered, or for a second |
| A stored step is cleared if the clock starts before the time that it stepped to | Rejected by reasoning. A jump of 20 hours that is corrected by one would pass |
| A new field for the step | The last release could not read the record. The step is stored as a confirmed time of zero, which that release also takes for a step |

Two histories give the same input. In one, a machine is suspended while the others restart. In the other, all clocks jump while the others are down. Both need `accept-time`.
Two more cannot be told apart either, and both go on: ten hours without power, and an instant restart of all machines with clocks ten hours ahead.

## Which steps speak against other clocks

Sharing every step let one machine stop a world after a power cut ([marks-1](bugs/marks-1-corrected-clock-stops-the-world-after-a-power-cut.md)). So two standings were split, and a header carries all five.

| Standing | What the node knows | Among starting clocks that agree |
|---|---|---|
| Steady | It has been confirmed, and has not stepped since | It vouches for them |
| Stepped | It stepped after it was confirmed | They share its step |
| Suspect | It started far from its stored time or from a steady clock, or stepped before it was confirmed. Or, before its restart, it stepped and saw most clocks stay | It stops them unless most machines are plausible |
| Plausible | It started within a day after its stored time | It counts towards that majority |
| Blank | It has no stored time | It becomes suspect beside a suspect one, so emptying disks clears nothing |

| Option | Verdict |
|---|---|
| Most plausible machines outvote any step | Rejected. Two machines that missed a jump of all clocks would clear the third's step, against `no_restarts_or_emptied_disks_clear_a_step_of_all_clocks` |
| A suspect clock calls itself unknown, which needs no new bit | Rejected by reasoning. An emptied node beside two that start a year ahead would confirm itself |
| Half of the machines are enough | Rejected. The other half may have stored a step ([marks-2](bugs/marks-2-half-of-the-machines-clear-a-stored-step.md)) |

## A round trip before each request

A paused machine has no sign of its pause, so only a reading that is newer than a request can show that the request is not newer than the clock ([leads-7](bugs/leads-7-paused-machine-dates-calls.md)).

| Option | Verdict |
|---|---|
| A follower refuses an entry that is dated far behind | Rejected by reasoning. Catching up needs old entries, and one replica has no follower |
| Run at once, and hold the proposal until the echo | Not built. It takes the same round trip, and must undo transactions |
| Hold a request until most of the jury have echoed a later header | Built. A header asks for an answer at once, at most once a millisecond. A large jury is [not asked as a whole](echoes-from-a-quorum.md) |
| Go on once the rest have been silent for a second | Built first. A machine that woke cut off then wrote by its old time |
| Wait for that majority however long it takes | Rejected. A zone that has a majority of its replicas would stop whenever half of the nodes were stopped |
| Count as unconfirmed while most machines are silent | Built and dropped. It failed three fault tests, in which links are seconds late or most machines are down |
| Decline requests while every other machine is silent, unless they refuse connections | Built next. It refused calls that a pause cannot harm ([waits-4](bugs/waits-4-two-silent-machines-stop-the-third.md)) |
| In that state, hold only the runs that read the clock or set a timer | Built. It costs only zones with one replica, since no other can commit then |
| Hold those runs whenever most of the jury are silent, ended or not | Built last. The exceptions let a paused machine write by its old time beside ended nodes, or beside one that was paused with it |

Timers and ticks wait for no echo. Running one just after a pause by the old time is the same as running it just before.

## A disputed clock holds only what needs the time

With C dead, a step of B's clock left A unconfirmed too, and all 16 zones of a game that never reads the time stayed stopped. A may have been paused, which is the same doubt as when it is cut off.
A steady clock is within 5 s of where it was last confirmed, by the monotonic clock, so it can only be behind. After half a second of doubt, A now takes B's zones and runs what neither reads the time nor sets a timer.
On real processes, in a debug build on a busy machine, every zone was committing when the script first looked, 3 s after the step. On the simulated network it takes 0.65 s.

| Option | Verdict |
|---|---|
| Make it just the cut-off state, in which ticks and timers run unless they read the time | Built first. Seven tests of `clocks.rs` failed. In one, the world had begun 60 s ahead, and the last uncorrected node went on ticking. A run that falls due by the clock needs the time, so timers and ticks wait, and those tests pass unchanged |
| Let every steady node write | Rejected. A paused node would write beside one that knows better. It is barred by a confirmed clock that disagrees, or a steady one that is ahead, and hands its zones to that node |
| Go on at once, with no half second | Rejected by reasoning. Every discard of readings leaves a node unconfirmed for a heartbeat or two, and the next reading may refute its clock |
| Let a stepped node write too | Rejected by reasoning. It may be ahead, and would forget records of calls and end bans early |

The guarantee is narrower by one word. It covered every transaction's time, and now covers every time that a game reads. The simulator's check still holds all transactions to the true time, and no seed has met the difference.

## How it is checked

- `time/tests.rs` runs the real rules on three to nine machines, in 1,500 random runs of steps, pauses, suspensions, restarts and lost packets. Its first failure, in run 1,132, was the test's own: it did not poll a machine between a suspension and a step back, which together are a pause.
- `crates/node/tests/node/clocks.rs` has each old bug's scene on whole nodes.
- `zonedb-sim --focus clocks` keeps to the fault model, and holds every transaction's time against the true one. It finds two planted bugs: stepped clocks that confirm each other, and a node that overlooks times which are far ahead.
  It found the second in 0 of 40 seeds at first, because the directory had moved a paused machine's replicas before it woke. With longer pauses and a later repair, 11 of 60 seeds fail.
  The other runs with wrong clocks keep to no model. Their operator accepts whatever most clocks show, or they would only test a stopped world.
- The audit steps real processes' clocks, and now allows nothing for a node's clock that is over 7 s wrong or for any gateway's.

## Not covered

- A step that no running node saw, or that a power cut kept from being stored, passes for downtime if it is under a day ahead.
- While a map has only some of a rebooted machine's containers under its new kernel, other machines count it twice. Its own nodes do not.
- One node that restarts with a wrong clock, or whose clock steps ahead, while another of three is down holds the third's timers and ticks, since that cannot tell it from its own pause.
- An edge dates a JSON call that has no `born` by its own clock.
- The simulator pauses and suspends only nodes' machines. Gateways' leases rest on monotonic clocks that do not stand still.

## Review

A tester who did not write these rules ran them on real processes under calls, with a preloaded library that shifts both clocks, and held each call's `ctx.now` against the true time.
These held: pauses of a node with and without its gateway, a suspension of all, a wrong start while another node is down, clocks that hover 5 s apart, a gateway that starts while no node is confirmed, `stop-waiting` and `accept-time` in either order, restarts during cuts, and `SIGSTOP` of a lone survivor.

- **A false step.** The driver read the two clocks one after the other. A stall of 6 s between them discarded all readings, and a node whose jurors were down then stopped until they came back. `Clock::read_both` now reads again after such a stall. The first attempt to show this found nothing, because it stalled before the first reading.
- **The fault model claimed too much.** It said that a call made after a pause comes from a gateway that reveals the pause. With a node and the gateway paused for 25 s, a second node suspended and the third down, all four zones wrote by a time 25 s behind, and the status blamed the right clock.
  That was what remained of hooks-2020. The paused node has the same input as a right one whose peer steps ahead while the third is down, so now both wait: a stepped juror that moves ahead discards the readings that agree.
  A step back discards nothing, since a pause never leaves a node ahead. The price is that hooks-2571's first case is a wait again, from the step on. A header that told a suspension from a step has not been tried.
- **The simulator's lasting skew** had been lowered from 3 s to 2.4 s. Something had to change, since clocks 6 s apart now disagree: with machines forced to 2.9 s ahead and behind in turn, 8 of 20 seeds never came to rest.
  But the clamp also removed every run that ends with clocks in dispute. The skew is 3 s again, and the operator corrects a clock only if its node may not write and it is over 5 s from another. All 20 seeds then pass.
