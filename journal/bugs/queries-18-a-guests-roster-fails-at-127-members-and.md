# queries-18: A guest's roster fails at 127 members, and the guide allows 128

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`docs/guides/guild.md` says that a list may name 128 rows for a guest. With the guide's own query, and no other, 127 members end the subscription with `Limit`. Any other subscription that follows a row lowers the number further.
`resolve_references` (`stream/references.rs`) counts the two rows that the query reads on the way against the same 128.
Give a guest's connection more anchors than one query may name, or correct the guide.

## Fix

No fix has been tried yet.

## Test

[`queries/full_roster_fails.py`](../../known-bugs/queries/full_roster_fails.py), which is expected to fail.
