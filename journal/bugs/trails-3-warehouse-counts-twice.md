# trails-3: The guide's loader lost one table's changes and doubled another's after `--tables` had grown

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of clients and tools (a model) found it on real processes. A run was killed before it saved its cursor, and the next had one more table. The warehouse had 0 of 200 gold, and 40 of 20 items.

## Cause

The loader keyed a change by its index in the line, from which `--tables` leaves changes out.

## Fix

A line's `numbers` gives each change's index in the whole transaction, and the loader uses that. It is a member of the line, so that a change still equals the one that release 0.5 printed.

## Cost

Lines are a few bytes longer. A loader that was copied from the guide of release 0.5 works as before, with its fault.

## Test

`a_feed_keeps_its_table_when_another_takes_its_name_and_prints_both`, in `crates/zonedb/tests/cluster/backup/history.rs`.
It was not run with only this fix taken out. Release 0.5 prints no `numbers`, which it compares.

The finder's script failed on `5362233a`, and now holds: the warehouse has 200 gold and 20 items.
