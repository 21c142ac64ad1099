# seals-4: A staging export claims keys that the live world has minted since, which then refuses the rows

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** PROMISE, minor, since the error names a way round. **Takes:** plain use.
- **Promise:** LD3 and LD6, and `minting.rs`: a restored world's "exports claim none that the ancestor is about to mint".
- **Seen:** a staging row names a tree that the live world planted after the copy. The live world refuses it, as naming a key of the staging cluster.
- **Cause:** `Minters::is_early` (fd380bbd) holds for all of the first block in a restored world, whose counter is two blocks on. That is the range which the restore skipped, and which the fix of stores-4 had stopped claiming.
- **ce8433c9:** yes. By reading, 83d94761 ended it and fd380bbd brought it back.

## Test

`testing/known-bugs/seals/4_staging_export_claims_the_live_worlds_keys.py` is expected to fail.
