# logic-2412: The first tries of a slow start hook take a node's whole thread

**Status:** fixed

## How it showed

We found it while tracing [logic-2411](logic-2411-endless-start-hook-runs-twice.md). After an endless start hook is published to 256 zones on three nodes, each node spends 21 s on it, and calls take about 1.3 s meanwhile.
The reference says that slow runs may take half of the thread.

## Cause

A hook's first try in a zone waited only for the node's next turn, because the zone's other logic waits for it.

## Fix

A node's zones have one debt for their slow first tries, which is paid off at half of the time that passes. A try waits until that debt is paid or, if a request is waiting for the try, until it is down to 500 ms ([sharing the thread](../sharing-the-thread.md)).

## Test

`the_first_tries_of_a_slow_start_hook_take_half_of_the_thread` in `crates/node/tests/node/slow_scripts.rs` failed before the fix.

## Cost

The last zone's timers, ticks and messages wait twice as long for its try, and a call can still meet a run of 250 ms.
