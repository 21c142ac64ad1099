# vault-7: A name still ran as a formula if the separator was a space or a colon

**Status:** fixed

**Class:** security hole

## How it showed

An independent tester of backups (a model) found it on real processes. LibreOffice computed the name `Bo:= 8*9:` with colons as separators, and a name with a no-break space after its `=` with spaces.

## Cause

Any white space after `=` turned the guard off, so that comparisons would stay readable.

## Fix

Only a space before an `=` that stands between two ASCII spaces goes without a guard. Another mark before those spaces gets one, since a spreadsheet may trim them.

## Cost

A text such as `f(x) = y` gets an apostrophe in the CSV. It still comes back unchanged.

## Test

`white_space_after_an_equals_sign_does_not_turn_the_guard_off` was seen to fail without the fix. The finder's script now holds.
