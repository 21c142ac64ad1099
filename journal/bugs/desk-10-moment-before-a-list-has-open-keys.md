# desk-10: The last moment before `load --subjects` restores with neither its claims nor the wait

**Status:** fixed

**Class:** security hole

## How it showed

An independent tester of the operator's tools (a model) restored the moment just before that command. A stranger then signed in under a listed key.

## Cause

The agent stored the map's word on issuers as it was when the segment was sealed, a second or more after the moment.

## Fix

A moment notes that word before its first survey, and its segment stores the stricter of that and the present one. The cluster's version is still taken late, as it must be, since the segment's log may have later records.

## Cost

A moment within about a second after the word may restore with the wait, and need the command again.

## Test

`no_restore_ends_the_wait_for_issuers` in `crates/backup`. The finder's script holds. The test was seen to fail without the fix.
