# edges-9: In a world with regions, an overloaded gateway cannot hand clients back, because they are behind

**Status:** fixed

## How it showed

Three gateways are 47% busy. Two are paused for 8 s, and come back with their regions. Ten seconds later they still have no client, while the third has all 184. The crowd is 17, 27, 37 and 47 s behind at ten-second intervals, and the edge made 10,362 failovers.
It breaks L1.

## Cause

A hand-over waited for a moment at which the client had just had a frame, was owed nothing and had no call under way. A client that is behind has no such moment.

## Fix

A client whose hand-over is a second overdue goes whatever the state of its stream. If it has calls under way, its further messages are set aside for up to 400 ms, so that it gets those answers first. Its edge sends the rest to the next gateway.
It stays while its calls are being declined, while its socket is full, or while it depends on a mirror that the next gateway may lack.

## Test

`a_client_that_always_has_a_call_under_way_is_handed_over_with_every_answer` and `a_client_that_gets_no_frame_for_want_of_room_is_handed_over_all_the_same` in `crates/gateway/tests/gateway/rebalancing.rs`.
Its script on real processes needs a free core for each gateway. Ten seconds after the pause the gateways had 62, 60 and 62 clients, and the crowd had caught up. On a machine with a load average of 100 the clients came back too, but the crowd stayed behind.

## Cost

Such a client's calls can wait 400 ms, once. A frame that was being written for it is begun again.

## Review

An independent review called hand-overs off at each moment of their wait, in `calls_that_are_held_for_a_hand_over_run_once_and_in_order_if_it_is_called_off`. Each call ran once and in order, or was left for the next gateway.

## It came back

Its script failed again in both runs on `8e76cc9`: the clients came back, but the crowd stayed 3 to 16 s behind. That ended with the fix of [edges-483](edges-483-world-falls-behind.md), whose tests are this bug's too.
On a machine that ran nothing else, the gateways then had 61, 61 and 62 clients 10 s after the pause, and the crowd had caught up.

On `c845417`, on a nearly idle machine, the script that first showed it held in its one run: the crowd was 3 s behind after 10 s and had caught up after 20 s, with no connection lost. An independent tester saw it fail at load averages of 100 and more, where the gateways have no free cores.

On `bab46597` it ran twice, with other work on the machine. It held once, and failed once at a load average of 60 to 75 on 32 cores, with the clients handed back but the crowd 18 s behind. On `0213e2d6` it held three times of three on eight cores of its own.
