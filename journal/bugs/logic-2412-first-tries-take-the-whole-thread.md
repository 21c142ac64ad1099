# logic-2412: The first tries of a slow start hook take a node's whole thread

**Status:** partly fixed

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

## A tick's sound rows

With over ten rows that run away, a tick never again ran at its rate for the zone's other rows. Each such run stops the tick for 6 s, and a row was skipped for only a minute, so the first were due again before the last had been tried.
A tick now remembers those rows until a run on each succeeds, and while it is throttled it skips them or [tries them in turn](knots-2-tick-skips-rows-that-have-recovered.md) (`crates/shard/src/timers/runaways.rs`).
With 50 endless rows, a sound row had none of 1,500 turns, and now has them all. The test is `a_tick_keeps_its_rate_for_sound_rows_once_it_has_found_all_that_run_away`.
The cost is that a row which has recovered waits until the debt is paid, for up to 100 s, and then 12 s for each endless row ahead of it.

**What is left.** The tick still waits for each row's first endless run, and again under each new writer. Only a run shows that a row is sound, so going on sooner would break the share of 0.5% that keeps other zones prompt.
`a_tick_keeps_its_rate_for_sound_rows_while_it_finds_those_that_run_away` is expected to fail.
