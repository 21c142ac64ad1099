# edges-8: In a world of 16 zones or fewer, a gateway never gets its clients back, so a pause of 0.6 s overloads another for good

**Status:** fixed

## How it showed

Three gateways have 47, 47 and 58 clients and are 59% busy. Two are paused for 0.6 s. From then on they have 152, 0 and 0 clients, and the crowd is 8, 18, 29, 39, 49 and 59 s behind at ten-second intervals. After about 15 s the cascade of `journal/gateway-regression.md` begins, and the edge made 10,559 failovers in a minute. A rolling restart does the like: it turned 55, 52 and 43 clients into 101, 49 and 0. So should any failure with `--steer off` (reasoned).
It breaks L1: the fault is over, and the cluster carried this load before it.

## Cause

Only steering by regions ever moved a client off a gateway that answered, and that is off in a small world. And an edge took every silence of 300 ms for a death, so it moved the clients of one overloaded gateway after another.

## Fix

An edge tells each gateway over which gateways it spreads its clients. A client that no region claims is handed over to the one that the edge would now choose for it, at the usual pace of hand-overs. That also holds with `--steer off`, and for a gateway that is new.
A gateway that has been silent is named as a destination only 2 s after it has come back. For 10 s after any has come back, an edge waits 800 ms for a silent gateway, and not 300 ms.

## Test

`in_a_small_world_a_client_goes_to_the_gateway_that_its_edge_would_now_choose` in `crates/gateway/tests/gateway/rebalancing.rs`. `a_gateway_that_has_come_back_is_offered_others_clients_once_it_has_rested` and `an_edge_that_has_seen_a_silent_gateway_come_back_waits_longer_for_the_next` in `crates/edge/src/edge/tests/recovery.rs`.
Its script on real processes needs a free core for each gateway. The crowd had caught up 10 s after the pause, with every client back on its gateway. On a machine with a load average of 100 the clients came back too, but the crowd stayed behind.

## Cost

The clients of a gateway that freezes within 10 s of another's return wait 500 ms longer. Small worlds have hand-overs when a gateway starts or returns, and one for most new guests. Each runs `onAdmit` again. Edges send gateways a new record.

## Review

An independent review ran the tests of the bench, of the TypeScript client and of real edges on a busy machine, and none was upset by the new hand-overs.

## It came back

Its script failed again in both runs on `8e76cc9`: the clients came back, but the crowd stayed 3 to 16 s behind. That ended with the fix of [edges-483](edges-483-world-falls-behind.md), whose tests are this bug's too.
On a machine that ran nothing else, the gateways then had 53, 52 and 47 clients before the pause and 10 s after it, and the crowd had caught up.

On `c845417`, on a nearly idle machine, the script that first showed it held in its one run: the crowd was not behind 10 s after the pause, and the gateways had their 59, 50 and 43 clients back. An independent tester saw it fail at load averages of 100 and more, where the gateways have no free cores.
