# hooks-9: After a machine's clock was far ahead for 25 minutes, its zones answer `unknown` to every new player until that time comes

**Status:** fixed within the fault model

[A node now goes only by its own clock](../time.md). Nothing is written by clocks that have stepped, or that start over a day after the stored time, however often they start.
In `crates/node/tests/node/clocks.rs`, see `so_does_one_whose_nodes_have_all_started_with_such_a_clock_however_often`.

Two machines of three that restarted an hour ahead used to outvote the third, although that had run on and knew that no hour had passed. A developer (a model) found that by reading, and showed it on the cores.
A starting clock that a steady one contradicts now counts as stepped, and its node stores that. See `most_clocks_that_start_ahead_write_nothing_beside_one_that_has_stayed_steady` and the two tests after it.
The cost is that `zonedb accept-time` is needed if the steady clock is the wrong one, as after a pause of its machine, and all that are right have restarted. A node of release 0.3 passes for steady even if it has just started.

## What is left

In each row, the disks, monotonic clocks and packets are the same in both histories.

| The history that must go on | The history that fires timers early |
|---|---|
| All machines that can be heard are without power for ten hours. A power cut must heal with no operator | They reboot at once with clocks ten hours ahead |
| Half of the machines run while the others are down | That half is paused with all its clocks, and wakes to hear no other |
| The world was off for a week, and an operator accepts the time | The clocks are a week ahead, and an operator accepts that |

Only a source of time outside the cluster helps, so the packaged nodes [wait a minute for one](../beyond-any-system.md#the-wait-for-a-time-service). The rest is in [the fault model](../../docs/operating/fault-models.md#clocks). `clocks_that_all_start_an_hour_ahead_write_nothing`, in `crates/node/tests/node/limits.rs`, is expected to fail.
The rest of this file is about the earlier design, whose code and tests are in commit `23e19fe7`.

## How it showed

A node and a gateway shared a clock that was a year ahead, and was then corrected. Afterwards 20 of 20 new players had their first call answered *unknown*, also after a restart of every server.

## Cause

A writer forgets old sessions, and then runs no call that was born before them. It believed its clock once the births of calls agreed with it, and on one machine they do. So it forgot sessions that were born a year ahead.

## Fix

A node compares its wall clock with its steady clock (`crates/model/src/jumps.rs`). Time that the wall clock has jumped over does not age a session, until the new time has lasted for a day.
Nor does time by which its clock is ahead of half of the nodes that it hears. That covers a machine that starts with a wrong clock.

A cluster whose nodes all *start* with such a clock, such as a cluster on one machine, has only its logs to go by. A node whose clock starts over a day after the last transaction in its logs treats that gap as a jump, for a day.
It stops as soon as it hears a node that has the same time and no doubt, so a node that returns to a running cluster forgets as usual.

**What is left** is a wrong clock that the logs do not contradict: in a new world, at a second start, when most nodes restart with it one at a time, or when it is less than a day ahead. Doubting shorter gaps would keep sessions longer after every ordinary outage.
So is a clock that is kept for over a day. A cluster cannot tell that from a world that has been switched off for a year, and it must forget at some time to bound its memory.
Nor can the damage be undone afterwards. Running calls that were born before a forgotten session, outside the spans of forgotten births, [was tried](../call-records.md#what-the-simulator-found-wrong-clocks),
and let a delayed call run after a later one of its session (C5).

## Test

In the node's tests, `a_zone_serves_new_players_after_its_clock_has_jumped_a_year_ahead_and_later_back`, `so_does_one_whose_writer_alone_has_started_with_such_a_clock` and `so_does_one_whose_nodes_have_all_started_with_such_a_clock`.
`a_node_whose_logs_are_old_forgets_sessions_as_usual_if_another_does_not_doubt_the_time` guards the cost. What is left is shown by `a_zone_serves_new_players_after_its_nodes_have_started_twice_with_a_clock_a_year_ahead`, which is expected to fail.

## Cost

Memory: after a node's clock has been put forward by over 10 s, it keeps sessions longer by that much, for a day or until it restarts. It also does while half of the nodes that it hears are behind it.
A world that starts after over a day without a transaction forgets no session on its first day.
Protocol between servers: each packet between nodes has 8 bytes more.

## Review

An independent review looked for a call that runs twice after a jump, and found none. Doubting a clock only delays forgetting, and a row still runs no call that was born before what it has forgotten.
When the doubt of a start over a day after the logs was added, the tests changed. `Forgetful::new` now starts the nodes twice with its clock, and an independent review accepted that.
The expected failure kept its body, and is now called `a_zone_serves_new_players_after_its_nodes_have_started_twice_with_a_clock_a_year_ahead`. Its old name went to the case that is fixed, in which a healthy world restarts a year ahead.
