# tide-3: `status --check` misses gateways that are back

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of calls and placement (a model) found it on real processes. With one replica, a gateway was restarted and the directory's node then restarted every few seconds for half a minute. The check said that half of the gateways had stopped, although all served calls. By the code, that ends after five minutes.

## Cause

By reading: `GatewayRoster::hear_directory` knows the directory's writer only by its node. A writer that restarts renews the dead process's lease, so the other nodes count that process as having run beside its successor.

## A fix to try

Compare the writer's term as well as its node.

## Test

[`tide/3_check_misses_gateways_that_are_back.py`](../../testing/known-bugs/tide/3_check_misses_gateways_that_are_back.py) is expected to fail.
