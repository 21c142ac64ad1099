# stores-13: `load claims.ndjson` does not ask for `--accounts`, and locks this world's users out

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) loaded the `claims.ndjson` of a world with another issuer. The load asked nothing, and this world's user with the same `sub` was then `forbidden`.

## Cause

That file shared its path with `--subjects`, where the operator has named the issuer, and `keep` is the default.

## Fix

It needs `--accounts` as any other file does.

## Test

The test of loaded claims in `crates/zonedb/tests/cluster/identities.rs` that names this bug.

## Cost

Moving a whole world takes one more flag.
