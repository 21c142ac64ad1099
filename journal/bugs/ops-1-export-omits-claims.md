# ops-1: An export omits the claims to keys whose rows are not loaded

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) moved a whole world whose catalogue had a ware 7. Another issuer's user 7 was then let in, and spent the gold of account 7's hero. An export with `--tables` did the same.

## Cause

`claims.ndjson` left out every key that had a row, and relied on that row's line. But the row may be shared, not exported, unmigrated or not picked for the load.

## Fix

The file has every claim.

## Test

`an_export_has_the_claim_to_a_key_whose_rows_it_leaves_out` in `crates/zonedb/tests/cluster/identities.rs`.

## Cost

The file has a line for each account. A load whose rows have or name a hashed key checks and makes the claims of all hashed subjects, at two requests each, since any of them may be why that key is a second one.
