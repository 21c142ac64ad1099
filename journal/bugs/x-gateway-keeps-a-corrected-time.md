# x-gateway-keeps-a-corrected-time: After all clocks were set back, a gateway turned players away

**Status:** fixed
**Class:** other broken promise

## How it showed

Seed 70 of the simulator's `--focus kicks` broke L4 on `70d1cac3`. All clocks had been 80 minutes ahead, and were corrected. For the next 2 s, nodes declined every admission that one gateway asked for, and it sent its players away.

## Cause

Nodes run nothing for a gateway whose time is far ahead. A gateway gives up its time within a second if every node shows an earlier one, and otherwise within three. But it pings only the nodes that it uses, so with an unused node it never heard them all.

## Fix

Once all the nodes that answer it show a much earlier time, a gateway pings the others too.

## Test

`a_gateway_follows_corrected_clocks_before_a_player_has_waited_too_long_for_its_admission` in `crates/gateway/src/cluster.rs`, which fails without the fix.
