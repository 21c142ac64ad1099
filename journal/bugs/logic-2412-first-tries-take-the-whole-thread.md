# logic-2412: The first tries of a slow start hook take a node's whole thread

**Status:** open

## How it showed

We found it while tracing [logic-2411](logic-2411-endless-start-hook-runs-twice.md). After an endless start hook is published to 256 zones on three nodes, each node spends 21 s on it, and calls take about 1.3 s meanwhile.
The reference says that slow runs may take half of the thread.

## Cause

A hook's first try in a zone waits only for the node's next turn, because the zone's other logic waits for it.

## Fix

None was built. A rest after each try would keep to half of the thread, but would double the time for which the last zone's timers, ticks and messages wait. Each call would still meet turns of 250 ms.

## Test

`the_first_tries_of_a_slow_start_hook_take_half_of_the_thread` in `crates/node/tests/node/slow_scripts.rs` is expected to fail.

## Cost

None, since nothing has changed.
