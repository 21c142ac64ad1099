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

## Test

`a_query_that_is_aimed_through_an_unmigrated_row_misses_nothing_in_silence` in the gateway's `migrations`. `a_row_that_comes_and_goes_before_its_migration_is_shown` is expected to fail.

## Cost

A client without partial resets is reset as a whole in those cases.
