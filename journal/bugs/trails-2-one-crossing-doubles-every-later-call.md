# trails-2: After one border crossing, every later call of a player takes over twice as long

**Status:** fixed

**Class:** other broken promise

## How it showed

An independent tester (a model) put a gateway 80 ms from the nodes, and had a player call 30 times a second. A call took 84 ms before one step over a border, and 210 ms 20 s after it.

## Cause

The router sent a new call whenever the one before it was in flight, even if that attempt was bound to be declined because an earlier one had been. So each new call was declined as early and sent again, and the next followed it.

## Fix

A decline marks the attempts behind it as doomed, and no call is sent past a doomed one. The line is then sent again from its head.

A line was sent again 16 calls a round trip, so a client that called more often than that would never have caught up. Each further burst is now twice as long.

## Cost

A call that is made just after a decline waits in the gateway, instead of making a round trip in vain. Each decline walks the calls in flight behind it once.

## Test

`router::tests::one_decline_neither_slows_a_clients_later_calls_nor_keeps_it_declining`.
It was not seen to fail without the fix. The tester's script holds: a call took 84 ms before the step and after it.
