# logic-322: An import of `./prices/` gets `prices.ts`

**Status:** open

## How it showed

A game had both `prices.ts` and `prices/index.ts`. An import of `"./prices/"` got the former, and so did imports of `"."` and `"./"` from inside the folder. For TypeScript these mean only the folder.

## Cause

`candidates` in `crates/script/src/sources/mod.rs` drops an empty or `.` last part, and then adds `.ts`.

## Fix

None has been tried. An import whose last part is empty, `.` or `..` should have only the folder's index as a candidate. Games that are already published must keep their files.

## Test

`known-bugs/extra/import_of_folder_finds_file.py`, which is expected to fail.

## Cost

None.
