# seals-8: A restored world refuses the job that it had taken before the restore

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) moved a world that had used a name again, by export and load. Once the new world had been restored, it refused the same load.

## Cause

Every restored world refused a tag that it lacked, even a stranger's.

## Fix

That of [seals-3](seals-3-live-world-misreads-a-staging-export.md): only a relative's tags count.

## Test

`backup::relatives::a_strangers_rows_are_taken_after_a_restore_too_until_this_world_uses_a_name_again`.

## Cost

As for seals-3.
