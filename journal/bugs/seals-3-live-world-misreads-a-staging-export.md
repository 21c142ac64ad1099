# seals-3: The live world reads its staging world's export in a name's old meaning

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** WRONG. **Takes:** plain use, but rare, as stores-3.
- **Promise:** `restore.md`: a load refuses rows with other migrations, and a name's reuse "counts as a migration too".
- **Seen:** `gold` and `gems` change names in staging. A chest of 5,000 gold is loaded from there into the live world, and has 5,000 gems. The same change by a migration is refused.
- **Cause:** `check_exported` heeds an unknown tag only if the *loading* world is restored. Here the exporting one is, and descends from this one.
- **ce8433c9:** yes. The fix of stores-3 (83d94761) covers one direction.

## Test

`testing/known-bugs/seals/3_live_world_misreads_a_staging_export.py` is expected to fail.
