# tide-3: `status --check` misses gateways that are back

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of calls and placement (a model) found it on real processes. With one replica, a gateway was restarted and the directory's node then restarted every few seconds for half a minute. The check said that half of the gateways had stopped, although all served calls. By the code, that ends after five minutes.

## Cause

By reading: `GatewayRoster::hear_directory` knows the directory's writer only by its node. A writer that restarts renews the dead process's lease, so the other nodes count that process as having run beside its successor.

## Fix

For 10 s after it has begun to listen, the directory's writer says with each answer how long ago that was. The term would not have done, since a writer that was paused also renews every lease. It takes cluster version 4.

## Test

`a_dead_gateway_that_a_restarting_writer_keeps_on_the_map_is_not_missed` in the node's `gateway_roster.rs`. It failed with the fix taken out, and the script that showed the bug on real processes no longer does.
