# desk-4: `restore --from-folders` of release 0.4's folders ends the wait for issuers

**Status:** fixed

**Class:** security hole

## How it showed

An independent tester of the operator's tools (a model) restored the folders of a world that began under release 0.3. A stranger then signed in as player 1.

## Cause

The restore copied `Unexamined` into the new map. The new directory examined its own empty record of commands, and an empty record counted as settled.

## Fix

The salvage examines the old directory's commands, a restore never stores `Unexamined`, and a record settles a world only if it shows the founding or the operator's word.

## Cost

A world of 0.4 whose `found` was never recorded now waits for `sole-issuer`.

## Test

`no_restore_ends_the_wait_for_issuers` in `crates/backup`, and a new row of the planner's test of issuers. The finder's script holds. These tests were not run without this fix.
