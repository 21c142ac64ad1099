# seals-8: A restored world refuses the job that it had taken before the restore

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** PROMISE, minor, since the error names a way round. **Takes:** plain use, but rare.
- **Promise:** LD2 ("even after a restore").
- **Seen:** a column was once dropped and added again. The world moves to a new one by export and load. Once that is restored, the same load is refused for "the migration `gold#2`, which this world has not had".
- **Cause:** `may_be_restored` makes every restored world refuse a tag that it lacks, also one that its founding game already had the meaning of. With seals-3, the rule errs both ways. What matters is whether the two worlds are related.
- **ce8433c9:** no. It is a regression of 83d94761.

## Test

`testing/known-bugs/seals/8_restored_world_refuses_the_rest_of_its_move.py` is expected to fail.
