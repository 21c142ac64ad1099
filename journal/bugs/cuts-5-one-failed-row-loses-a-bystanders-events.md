# cuts-5: One row whose migration fails freezes all queries of everybody near it, and they lose events

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. A migration threw for one row. A bystander's chat, which read no migrated table, got nothing for 31 s. The client was then reset, and lost all 15 lines.

## Cause

A live query that met the row held up the whole stream, and nothing kept its history meanwhile.

## Fix

A subscription that is older than the migration no longer waits at all. A newer or redefined one holds up the others for 3 s, and a frame then [drops its result](../partial-resets.md#dropping-a-result). The gateway pins the history while a stream waits, so a client without partial resets loses nothing for five minutes beyond the retention.

## Test

`a_query_that_a_migration_does_not_redefine_goes_on_and_misses_no_change_however_short_its_frames`, `a_snapshot_that_waits_for_a_failed_row_lets_the_other_queries_go_on` and `a_result_that_meets_a_failed_row_costs_the_other_queries_no_change` in the gateway's `migrations`.

## Cost

A dropped result misses its own events until its snapshot. A client without partial resets still waits as a whole, since no frame can take one result from it.
