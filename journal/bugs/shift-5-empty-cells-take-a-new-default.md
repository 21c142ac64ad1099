# shift-5: The rest of an interrupted CSV load takes a new default for its empty cells

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) interrupted a load, and published a default for a column whose cells were empty. The load was finished, with null in its earlier rows and the default in the others. The changelog said that a job is refused once its empty cells mean something else.

## Cause

That sentence was wider than [its fix](x-empty-cells-change-meaning-within-a-load.md), which is about empty strings. Here the cell means the column's default both times, and a changed default applies only to the rows that are made afterwards, as the guide to migrations says.

## Fix

At first only the changelog's sentence was corrected, because refusing any job that a publish had touched would have kept the same file from finishing after a harmless one.
A job now records each default that some of its rows have. If rows are missing and such a default has changed, it is refused and names the column, unless the operator gives `--new-defaults`. A changed default that no row takes refuses nothing, and nor does a new column's.
Giving the missing rows the earlier default would have needed its value, and a job's records hold only hashes.

## Test

`an_interrupted_load_takes_a_new_default_only_if_the_operator_says_so`, in `crates/zonedb/tests/cluster/backup/reloading.rs`. It was seen to fail without the fix.

## Cost

A record of 16 bytes for each such column of a named job.
