# backup-33: `zonedb dev --data DIR` overwrote `DIR/.gitignore`

**Status:** fixed

## How it showed

It was found by reading: `--data .` destroyed a project's own file.

## Cause

The file was written at every start.

## Fix

It is written only if there is none.

## Test

`a_folder_keeps_its_own_list_of_ignored_files`

## Cost

None.
