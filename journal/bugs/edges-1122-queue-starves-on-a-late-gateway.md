# edges-1122: On a late gateway, part of a crowd falls ever further behind while the rest keep up

**Status:** fixed

## How it showed

A developer found it while measuring what the fixes cost. In one run each on a 32-core machine that ran nothing else, `login_wave.toml` had a p99 from call to view of 4,309 ms on `dbc4dce`, against 1,332 ms on `501c02f`. And 0.077% of its calls failed, against none.

Its fixer ran a copy with one gateway and 3,600 bots, on both at once, on a busy machine that gave each gateway about half a core. The newer code broke L1 for 444 bots, and `501c02f` for none.
Half of the newer gateway's clients waited in its queue for over 20 s, and had a turn about every 5 s. Its sweep meanwhile came to the others more than once a second.

## Cause

Since the fix of [promises-1](promises-1-resume-hears-the-wrong-place.md), a client needs a frame for each step of its player, so a late round needs several frames for one client.
A turn in the sweep still had 50 µs of work, however long the round was. A client whose frames did not fit was put in the queue, and the sweep then passed over it.

While the sweep is late, the queue gets one slice of 250 µs for each 32 places of the sweep. That was less than those clients' steps needed, so they never left it.
The sweep was shorter without them, so admission control did not see how late they were either.

The calls that failed in the smaller runs were all refused as `Overloaded`, in the seconds in which a round took over 900 ms. `501c02f` refused calls there too. That rule has not changed, but the frames for steps bring a gateway to it at a lower load.

## Fix

A turn in the sweep may do an entitlement's work for each tick that the round takes, up to a slice. That is the rate to which a player was always said to be entitled.

A late sweep also gives that turn to a client that waits in the queue, unless it is heavy or is getting a snapshot. It does so only while the round is on course to end before calls would be refused.

That was the first fix. [edges-1340](edges-1340-costly-crowd-gets-bystanders-refused.md) has since kept both kinds of turn to clients with a backlog, and to rounds of 600 ms.

These alternatives were tried on the gateway's core, with 2,000 players and a clock that advanced by the counted work.

| Attempt | Result |
|---|---|
| Longer turns alone | Clients that had been away for 4 s stayed in the queue, and fell further behind |
| Turns for the queue's clients however long the round gets | They caught up in 4 s, but the long rounds had 3,000 to 6,000 calls refused that otherwise were not |
| Longer turns only while the round is on course for 600 ms | No call was refused in a lasting overload, but the delay grew without bound again |
| Refusing calls at 1,500 ms, not at 900 ms | Longer delays, and 3% to 60% fewer refusals. It was not kept |

## Test

`no_part_of_a_crowd_falls_ever_further_behind_on_an_overloaded_gateway` and `those_who_have_been_away_catch_up_on_a_gateway_that_has_no_time_to_spare` in `crates/gateway/tests/gateway/crowds.rs`.
Without the fix, some client is 5 s and 7 s behind. `a_gateway_that_can_just_afford_a_crowds_steps_keeps_up_and_refuses_no_call` passes either way, and guards against a cure by refusals.

With longer turns alone, the smaller copy of `login_wave.toml` broke no promise, and its p99 was 2,059 ms against 5,501 ms for `501c02f`. It had 9.5% of its calls refused, against 9.4% without the fix and 5.1% on `501c02f`.
The machine was too busy for those figures to be more than a hint. With the whole fix, two runs with 2,400 bots had a p99 of 1,425 and 1,765 ms and broke no promise.
Two more broke L1, while the machine gave the gateway under a third of a core. So did both runs of `501c02f` beside them. The full workload has not been run with the fix.

## Cost

The first fix let a crowd with costly queries get bystanders' calls refused, which release 0.2 did not. That is [edges-1340](edges-1340-costly-crowd-gets-bystanders-refused.md).
At full size on an idle machine, it cut the p99 of `login_wave.toml` from 4,309 ms to 744 and 468 ms, but one run of `world.toml` had 56 calls refused.

As it is now, a late gateway's rounds get longer while clients have a backlog, up to about 600 ms. The clients that kept up at the others' expense share that delay.
A gateway that cannot afford one frame for each of its players' steps still falls behind or refuses calls. That is what is left of [edges-21](edges-21-three-armies-on-the-march-put-gateways-so.md).

## Review

An independent tester found that the first fix caused [edges-1340](edges-1340-costly-crowd-gets-bystanders-refused.md). After that was fixed, one run of `login_wave.toml` had a p99 of 2,605 ms and 0.1% of its calls refused, against 1,876 ms and none on `501c02f`.
