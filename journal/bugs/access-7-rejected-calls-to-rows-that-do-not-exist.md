# access-7: Rejected calls to rows that do not exist take 600 MiB of a node's memory a minute

**Status:** fixed

## How it showed

One player made 2.4 million rejected calls in a minute, each to a new key, and the node grew by 620 MiB.

## Cause

The quota of outcomes was for each row, and a zone forgot only 1,100 records a second.

## Fix

A node adds up what it keeps for each caller. After about 100,000 such calls it refuses that caller's calls to absent keys, but for about 170 a second ([Who pays](../who-pays.md)). One pruning may now drop a sixteenth of a zone's records, so it keeps up.

## Test

In `crates/node/tests/node/payers.rs`: `a_caller_leaves_a_bounded_number_of_records_on_keys_that_have_no_row`.

## Cost

That rate also holds for an honest service that calls keys which have no row, and creates none.
