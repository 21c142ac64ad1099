# backup-746: A `zonedb share` that takes effect while a node is cut off is never listed

**Status:** open

## How it showed

An independent tester of the operator's tools found it on real processes. The change was committed and in use, but the command failed after 30 s and recorded nothing. Run again, it found nothing to change.

## Cause

`Operator::share` waits for every node's copy before the command records itself.

## Fix

None has been tried. The command should record itself between the commit and that wait.

## Test

`known-bugs/backup/share_is_not_recorded.py`, which is expected to fail.

## Cost

None.
