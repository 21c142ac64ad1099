# keys-5: A refused load keeps its claims

**Status:** partly fixed

## How it showed

An independent tester of the fixes to access and backups (a model) had a load of 12 players refused for one claim. It said that nothing was loaded, but this world's users of the other 11 subjects got `Forbidden`.

## Cause

A load checked its claims by making them.

## Fix

It reads them all before it makes any. If an account signs in between the two steps, or the load fails later, the claims made so far stay, and the error says so.

## Test

`a_load_that_is_refused_for_one_claim_makes_none` in `crates/zonedb/tests/cluster/identities.rs`.

## Cost

A load takes one more transaction for each claim.
