# trades-1: Other players fill a row, and its reply, its returned message and its timer fail for good

**Status:** fixed

## How it showed

An independent tester of trades and timers (a model) found it on real processes. Strangers left notes on a buyer's row until it was full. The seller was paid, and the three steps never took effect, even once the notes were gone.

## Cause

The limits on a row's size and timers gave plain errors, which the shard took for the game's own.

## Fix

A completing step now waits at every limit. [The design](../committed-work.md) has the rule. That includes the sizes of results, arguments, events and transactions, a timer's delay, and a zone's keys.

## Test

In `crates/shard/tests/shard/every_limit.rs`, `every_kind_of_step_waits_at_every_limit_and_completes_once_the_cause_is_gone`.

## Cost

Those of [the design](../committed-work.md#costs).
