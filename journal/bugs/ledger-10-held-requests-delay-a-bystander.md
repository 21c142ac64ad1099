# ledger-10: Requests that wait for a detained player hold up a bystander's exchange

**Status:** fixed

## How it showed

An independent tester who checked a record of clients' requests (a model) found it on real processes. Sixty calls each gave an item to a detained player and asked a shop. A bystander's exchange with that shop then took 30 s.

## Cause

Each review tried only the row's first parked message, and stopped when that had to wait again.

## Fix

A review passes over the messages that wait for a withheld owner.

## Test

`a_detained_player_holds_up_no_bystander_s_exchange` in `crates/shard/tests/shard/withheld.rs`.

## Cost

None.
