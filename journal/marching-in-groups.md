# Marching in groups

## The problem

In `three_armies.toml`, 17 to 21% of the calls failed. [Three things stood in the way](marching-armies.md#what-stands-in-the-way-of-01): frames in which a marcher's zones change, a planner that trails the march, and what a direct client costs without frames. The aim was 2%.

A view of 90 m in zones of 192 m changes its zones about five times for each zone that it passes. In rounds of 2 s, the general engine made over 60% of the frames.

## Groups take zones in and out

| Option | What decided |
|---|---|
| End the member's frame just before the change, and let the general engine make a tiny one | Not built. It takes three frames and a second window for one change, and a marcher has one every 3 s |
| One cut for all the zones that any member reads | Not built. A stopped zone would hold up members that do not touch it (L3) |
| The group writes the sections, and the stream resolves the shards and seals | Chosen. Both engines share `needed_shards`, and the frames are the same byte for byte but for the order that is free |

`group/travel.rs` has the reasoning. A zone that joins must be in the cut, so those who reach the same zones form a second group. It refuses a view that meets a row in transit from such a zone, which spares it the definition's rule for the instant of joining.

Three changes to windows came with that.

- **A window had every owned row of its zones.** A crossing with ten items makes twenty such changes, so by an estimate they were most of a marching group's window. It now has a filter of its members' anchors.
- **A window has room for a quick member's path.** It had room for one step, so a long frame was refused even within one zone.
- **A nearest K watches two circles after a long path,** as a walk does, and no longer one around both ends.

These are [replays](replay.md) of 2,400 marchers among 2,905 players, in µs for a player-second. Each pair of rows ran side by side once, on a busy machine, so compare only within a pair.

| Round | 72 ms | 0.4 s | 1 s | 2 s |
|---|--:|--:|--:|--:|
| Before | 85 | 88 | 111 | 178 |
| Travels, paths and the filter of owners | 66 | 63 | 83 | 116 |
| That again | 81 | 74 | 88 | 115 |
| Two circles, no square roots for exceptions, and prefetching | 80 | 65 | 77 | 121 |
| Before, again | 77 | 90 | 118 | 172 |
| As it is now, with that day's other changes to groups and closings | 60 | 61 | 67 | 75 |
| Frames that groups made, before | 98% | 88% | 68% | 37% |
| The same now | 99.9% | 99.9% | 99.8% | 99.8% |

**That alone hardly helped.** In a half of the workload on five gateways, 18% of the calls still failed. A live profile gave frames a quarter of a gateway's time, the kernel 40%, and mirrors nearly a fifth. Some gateways had 8,800 clients while others had 1,000.

## Relief

| Rule | Why |
|---|---|
| A thread with rounds of over 0.84 s says that it is *swamped*, which is later than full | Among full gateways, marchers went to the one that was already refusing calls |
| Between two that are equally full, a client stays if its mirrors are kept for others too | Each hand-over costs the receiver a connection and a resume. A client that would need mirrors of its own still goes, or teleports would make every full gateway mirror the world |
| While a crowd moves, a strained thread with rounds of about three ticks is *behind* after two reports | The planner waited for most of 7 s, and ignored its lateness meanwhile. So its zones looked cheaper the later it was |
| Meanwhile the planner does not wait, averages costs over 2 s, and lets a thread gain clients until it would be behind itself | A thread that spends its spare time on frames is 100% busy, and got 150 clients a second |

These are single runs of the whole workload on a quiet machine of 32 cores, with early forms of the rules. They count the calls that gateways refused from 5 s on, and the checker did not run.

| Rules, all with the new groups and with *swamped* | Refused |
|---|--:|
| The old planner | 11.3% |
| The new planner | 5.2% |
| That, and no capacity falls for lateness. Its host withheld 10 s | 15.9% |
| That, and answers wait for frames in rounds of over 0.27 s | 8.2% |
| The third row, and clients stay between equally full gateways | 2.3% |

One collapse of one gateway moves a run by several points, so these rank the rules only roughly. In the directory's model, an army of 12,000 left 0.58, 0.84 and 0.79% of all players' time in rounds of over a second, in three seeds. It now leaves 0.47, 0.55 and 0.33%.

## The result

**The aim of under 2% of calls failed is missed.** The whole of `three_armies.toml` ran on the quiet machine (32 cores, `tuning` builds, `--cold`), the two builds by turns. The later one has that day's other changes too.

| Build | Calls | Resets | View p99 | Bounds met |
|---|---|---|---|---|
| `3770dccc`, no checker | 28.7%, 23.3% refused from 5 s on | about 16,700, 12,700 | | |
| `24cfe472`, checker on, no promise broken | 5.9%, 5.5%, 3.4% failed | 2,101, 1,384, 517 | 3.3, 2.4, 2.1 s | 2, 3, 4 of 20 |

Most of the remaining refusals come from 40 to 55 s (the field and the change of queries), and from single gateways that collapse for 3 to 5 s. With half the workload and the checker, 0.5% failed.

One earlier run of that half broke S2, S3, R1 and R3: a nearest K was off by one. Its build lacked `8807861d` (a member listed twice), which is the likely cause, but that is not proven. The four checked runs since have held, and so have debug replays with `check_rim`.

## What failed

- **Finding each member's path in the history's index,** or even looking each anchor up, in every long frame. That added a little to a standing crowd's counted work, and one or two tests of overload failed. A member is now looked up only if its last steps were long.
- **Hurrying at all times.** In the model of the whole world it raised the moves after a gateway's loss from under 0.1 to as many as 0.26 a player, and a roll's from 0.6 to as many as 1.6. So it rests for 25 s after a gateway goes or comes, and needs a moving crowd.
  The roll's test is chaotic: the old planner also misses its bounds in three seeds of five. A world in which no crowd moves is now planned exactly as before.
- **Charging a late thread's slowness to its zones.** The model's army was later with it, 0.58% against 0.33%. In the half workload 3.8% of the calls failed, against 0.35% without. Those are single runs.
- **Longer lanes for a crowd while its bystanders are late too.** Two more tests of bystanders failed. All the runs of the last table had this, and its own gain is not known.
- **Answers that wait for frames** showed no clear gain, and would delay every acknowledgement. So a direct client costs what it did.

[One patch](marching-in-groups-switches.patch) has the last two and the rule for capacities, with switches in the environment. It applies to `3b04ee25`. [Another](marching-in-groups-dearness.patch) has the charge to zones, for the same commit.
[Overdue until the snapshot](marching-armies.md#what-was-not-kept) was not tried again, for lack of time. The last runs still reset 500 to 2,100 streams.

## Tests

`crates/views/tests/oracle/marchers.rs` holds marching groups against the definition, the checker and single streams. It finds two planted bugs: a zone that is read before it is reached, and a large owner whose rows are left behind. Its world is one row of zones, so only the simulator and the bench see corners.
`the_threads_that_a_marching_army_reaches_are_relieved_before_it_has_passed` failed with the planner's new rule switched off. The unit test of hand-overs in `crates/gateway/src/edges.rs` was not run against the old rule.

## What is left

- The aim of under 2% of calls failed: 3.4 to 5.9% fail.
- A member with followed rows, lists or fixed areas still leaves these frames to its stream, and so does one in a room.
- A gateway that has reached rounds of several seconds takes 10 s or more to recover, and the planner leaves the quietest gateways with room meanwhile.
- A hundred wide views make nearly every gateway mirror the whole field. A crossing with ten items costs a mirror as much as dozens of steps.
- The workload's bounds on latency are still missed.
