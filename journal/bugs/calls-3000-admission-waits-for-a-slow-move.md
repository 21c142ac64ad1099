# calls-3000: Players are not admitted for seconds after the clocks have been set back

**Status:** fixed

## How it showed

Two of 50,000 simulator seeds broke L4, both with `--focus kicks`: 411200298 and 421200120. Shards answered requests for admission with `Early` for two seconds, though all nodes were healthy, and the edge sent those clients away with `unavailable`.

## Cause

We first blamed a slow move, because the requests awaited a row. The traces at ff2859ff show that the first seed's row had arrived five seconds earlier.
In both seeds all the nodes' clocks had just been set back, by an hour or more. A gateway kept the old time for 1.5 to 3 s, and a node declines every request of a gateway that is far ahead, in case its own machine has been paused. A player waits for its admission for 1.5 s.

## Fix

A gateway drops its time three times as fast, within a second, while every node shows a much earlier one.

## Test

`a_gateway_follows_clocks_that_have_all_been_set_back_before_a_new_player_has_to_give_up` in `crates/gateway/tests/gateway/refusals.rs`. The two seeds take other courses now.

## Cost

If all nodes are paused together with their clocks, a gateway's later time holds them up for at most 1 s, in place of 3. While the gateway does not hear some node, the wait is as long as before, since that node may have the right time.
