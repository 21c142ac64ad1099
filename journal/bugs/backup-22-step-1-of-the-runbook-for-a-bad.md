# backup-22: Step 1 of the runbook for a bad publish is refused if the bad version added anything

**Status:** withdrawn

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

If the bad version added a column, a table or a handler, or widened an integer, the last good source is refused, and the bad version goes on spoiling data. The runbook has no word of this.
Broken: "Publish the last good source again. It takes effect within a second and drops no player."
Cause: `may_follow` (`script/src/migrate.rs`) and `check_handlers` treat a rollback as any other publish.
Fix: add a way to run an earlier version's logic while keeping the newer tables, columns and handlers. At the least, have the runbook say what to keep.

## Fix

The system is unchanged. Step 1 of the runbook now says to copy the bad version's new declarations into the good source before publishing it. That was followed on real processes for a column, a table, a handler and a wider integer, and worked.

Running earlier logic on a later schema would be a new feature. A game's program must declare the schema that comes with it, and the earlier source has no function for the timers and messages of a new handler.

Keeping the additions in the schema without declaring them was considered again. The earlier logic could then insert no row that needs a new column without a default, and would read values beyond the width that it declares. Doing so unasked would also accept a table that was deleted by mistake.
The last good source can be published unchanged if the operator gives up the additions with `--drop` and `--break-handlers`, which the runbook now says. That was followed on real processes. A wider type must still be copied.

## Test

`testing/known-bugs/backup/last_good_source_refused.py` showed the refusal up to commit 77cd9168. It was deleted, because the runbook describes that refusal.
`backup::files::the_last_good_source_can_be_published_after_one_that_added_a_table` shows it again, and is expected to fail.

## What is left

No server can tell these two histories apart:

1. Version 2 added a table and spoils data, and the operator publishes version 1 again in order to stop that.
2. Version 2 added a table and is sound, and the operator publishes version 1 from a stale checkout.

The world and the command are the same in both. The first should be accepted, but the second would lose the table or leave it without its logic, and a publish that loses data must be refused. So the operator has to say which it is, with `--drop` or `--break-handlers`, or by copying the declarations. The refusal names what is missing.
