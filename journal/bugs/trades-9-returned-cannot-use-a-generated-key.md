# trades-9: A request's `.returned()` cannot create its row if the key was generated

**Status:** fixed, by correcting the manual and the error

## How it showed

An independent tester of trades and timers (a model) found it on real processes. A `.returned()` that put a deleted parcel back under `ctx.key` was rejected, although the manual said that it may create its row.

## Cause

A generated key is never used for a second row. Its home drops the row's trail at the deletion, since it would otherwise keep one for every arrow and chat line ever made.
A second row would then begin with no journeys, so an old notice, pointer or border copy of the first would count as newer, and no stream would know that it must first see the old row leave (R3, R5, T3).

## Fix

The engine keeps that rule. The manual now states it, and the error says to leave the key out. This is reasoned from the code, and reuse was not tried.

## Test

In `crates/shard/tests/shard/completing.rs`, `a_returned_message_is_undone_although_its_row_has_gone` checks the error.

## Cost

Such a row comes back under a new key.
