# hooks-8: A publish that moves the hooks can make connected players immune to kicks

**Status:** fixed

## How it showed

A node's clock was once a day ahead. After `onAdmit` had moved to another table, a kick did nothing.

## Cause

The gateway compared the kick's logical timestamp with that of an admission on another row.

## Fix

When the hooks move, a connection counts as admitted before every kick. Its request for admission on the new row says so, and is rejected if a kick there came first.

## Test

- `a_kick_on_the_table_to_which_the_hooks_have_moved_is_not_compared_with_an_admission_on_the_old_one` (gateway)

## Cost

None.

## Review

An independent review moved `onAdmit` at random between two tables in 82 publishes, and each of 122 kicks ended its connection. The fix errs on the safe side: if the hook leaves a table and returns within ten seconds of a kick, that kick also ends a connection that the player has made since.
