# backup-19: A table's name made `zonedb export` write outside its folder

**Status:** fixed

## How it showed

A table that was exported as `../outside` replaced `outside.jsonl` beside the folder.

## Cause

The name was joined to the path as it was.

## Fix

A slash, a backslash, a colon, a percent sign and control characters are escaped as in a URL. Each line still has the real name, so `zonedb load` takes the file back. A publish does not refuse such names, since a game that has one must keep working.

## Test

`no_name_of_a_table_makes_an_export_write_outside_its_folder`

## Cost

None.

## Review

An independent review exported tables named `..`, by an absolute path, by that path's escaped form, and with a backslash and a line break. The absolute path was not written to, and it and its escaped form got different files in the folder.
