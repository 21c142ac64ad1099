# logic-322: An import of `./prices/` got `prices.ts`

**Status:** fixed

## How it showed

A game had both `prices.ts` and `prices/index.ts`. An import of `"./prices/"` got the former, and so did imports of `"."` and `"./"` from inside the folder. For TypeScript these mean only the folder.

## Cause

`candidates` in `crates/script/src/sources/mod.rs` drops an empty or `.` last part, and then adds `.ts`.

## Fix

Such an import is looked for only in the folder, and the result is always stored with the game, even if there is none. `candidates` is unchanged, so published games keep their files.

## Test

`an_import_that_can_only_mean_a_folder_gets_no_file_beside_it`.

## Cost

None.
