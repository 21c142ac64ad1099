# tally-3: A query that was aimed through an unmigrated row lost events in silence

**Status:** partly fixed

## How it showed

An independent tester of the core (a model) found it on real processes. A client joined a guild that a migration had yet to reach, and never got the five lines that the guild's ally then said.

## Cause

A row that lacked a migration named nothing. No frame could end there, but the frame that spanned the wait went through that time with the empty aim.

## Fix

The walk looks ahead to the row's migrated value. If the column is the same there, it has named the same all along, and nothing is missed.
If it differs, or the aim has moved on before the rewrite, the gateway cannot know what was owed. The result is then replaced by a snapshot, and the client is told.

What is left: that replacement is of an unchanged query, against S6. A result's own rows also match nothing until they are migrated, so one that comes and goes before that is never shown.
Nor does such a row take a place in a nearest K, so within a frame the client can get a change of the next row in its stead. That row is within the radius and passes the filters, and the result at the frame's end is exact. Seed 72000300 of the simulator's `--focus migrations` has this on `2b2f7e5c`.

No gateway can do better, because two histories give it the same log. A view passes a row that lacks its migration, and a call then deletes that row. In one history the migrated row would pass the query's filter, and the client is owed its value. In the other it would not, and the client must not see it (M2).
The migrated value is in neither log. Likewise, a rewrite that changes an aim may be the migration's work or that of a call which it came with.

A writer could log each row's migration as a transaction of its own before any run changes or deletes the row. Every kind of run would then have to be given up and made again, and so would the deletion of an owner. A row whose migration fails would still have no value. That has not been built.
A snapshot that waits for the migration to end in all zones would avoid both cases, but one stopped zone or failed row would then hold up every new subscription (L3).

An independent tester of the core (a model) found one more case by reading. The migration changes the column, and the call that first writes the row sets it back. The gateway takes the column as unchanged, so the client gets the changes of the old aim from before that call, and is not told (M2, R7).
A feed has the same changes for that history as for a migration that kept the value, so no gateway can tell them apart. Replacing the result in both would bring back the loss of events above, which takes no such coincidence.
The zone would have to record which columns a call has written along with a migration. That changes the log, and has not been built.

## Test

`a_query_that_is_aimed_through_an_unmigrated_row_misses_nothing_in_silence` in the gateway's `migrations`. `a_row_that_comes_and_goes_before_its_migration_is_shown` is expected to fail, and so is `the_changes_show_whether_a_call_has_undone_the_migration_of_a_column_that_aims_queries` in the shard's `migrations`.

## Cost

A client without partial resets is reset as a whole in those cases.
