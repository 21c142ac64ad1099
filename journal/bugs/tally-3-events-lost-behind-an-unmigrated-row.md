# tally-3: A query that was aimed through an unmigrated row lost events in silence

**Status:** fixed

## How it showed

An independent tester of the core (a model) found it on real processes. A client joined a guild that a migration had yet to reach, and never got the five lines that the guild's ally then said.

Further cases were found later. A row that came into a result and left it before its migration was never shown. A call that set an aiming column back, in the write that also migrated it, left the query aimed by the old value.

## Cause

A row that lacked a migration named and matched nothing, and a run's write carried its row's migration. So the migrated value was in no log, and two histories that owed a client different changes gave the gateway the same feed.
A first fix looked ahead to the row's next value, and replaced the result if the column differed there. It could not help with the further cases.

## Fix

A writer logs a row's migration as a transaction of its own before a run changes or deletes that row, and then makes the run again. The value that a gateway finds by looking ahead is therefore the migration's, and the query is aimed by it. If the row has yet to be rewritten, the frame waits, even if the aim has moved on.

A zone that lacks the game still changes unmigrated rows, and a row whose migration fails can be deleted. The gateway sees both in the marks, and replaces the result if its scope has had such a row. [The decision](../migrations.md#a-migration-is-its-own-transaction) has the options.

A row that does not change has no place in a nearest K before its migration. The client may then get a change of the next row too, which is in its radius and passes its filters. It misses none, since leaving a row out only raises the others' ranks.

## Test

In the shard's `migrations`, from `the_changes_show_whether_a_call_has_undone_the_migration_of_a_column_that_aims_queries` on. In the gateway's `migrations`, from `a_query_that_is_aimed_through_an_unmigrated_row_goes_by_its_migrated_value_and_misses_nothing` on.
The checker rejects a log in which a run raises a mark, and a frame that passes over such a change. The simulator plants the first as `MigrateAlongWithRun`.

## Cost

While a migration runs, the first run that changes a row is made twice. A client without partial resets is reset as a whole where a result is replaced. It fails without the fix, and the tester's script now holds.
