# logic-10: An import of `./prices.js` got `prices/index.ts`

**Status:** fixed

## How it showed

The game ran with the other file's constant, although `prices.js` existed.

## Cause

The folder's `index.ts` was tried before any JavaScript file, and with the import's extension cut off.

## Fix

A folder is tried after every file of that name, and only under the name as it was written. Published games keep the files that they were compiled with.

## Test

`a_file_comes_before_a_folder_of_the_same_name`.

## Cost

A game that imports `./name.js` to mean `name/index.ts` must change that import at its next publish.

## Review

An independent review tried nine spellings of an import, with a file and a folder of one name. Files are found as they should be, but an import that can only mean the folder may get the file: [logic-322](logic-322-import-of-a-folder-finds-a-file.md).
