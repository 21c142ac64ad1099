# x-slow-catch-up: Clients catch up more slowly after an overload than their test allows

**Status:** fixed
**Class:** hang or crash

## How it showed

The gateway's test `clients_catch_up_soon_after_an_overload_of_the_only_gateway` allows 10 s on a gateway that is 600 times too slow. Since the fix of [frames-1](frames-1-nearest-k-keeps-a-stale-rim.md) it takes 11 s.

## Cause

That run had been using stale rims, as the new check of rims shows when the old rule is put back. The searches that replace them cost little, but they change which clients are reset when.

The 84 snapshots after the overload take about 9 s. The rest goes to three groups that catch up on over 10,000 changes just before their streams would have counted as late. With a slowness of 500 to 700 the whole takes 9 to 12 s, in no order, so the test has had no margin.

## Fix

The test passes again since [the sweep and the tick changed](../the-watchers-turn.md), which were not made for it. With a slowness of 500, 550, 600, 650 and 700, the whole takes 9, 10, 9, 11 and 11 s. So the margin is still thin, and the cause above remains.

To gain about 2 s, serve the snapshots of streams that have been reset before the streams whose backlog is costly. That would reset more clients. Dropping a group's rims as before made no difference.

## Test

`clients_catch_up_soon_after_an_overload_of_the_only_gateway`, in `crates/gateway/tests/gateway/crowds/overload.rs`, has its limit of 10 s. The twin that allowed 13 s is gone.
