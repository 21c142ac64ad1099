# backup-27 = replication-20: The procedure for going back to release 0.1 could not be followed

**Status:** withdrawn

## How it showed

It said to go back one machine at a time and wait for `zonedb status --check` after each. That check never passed after the first machine.

## Cause

The paragraph was older than format 3 and the new protocol between servers. The two releases refuse each other, and 0.1 cannot read a converted folder.

## Fix

The procedure now stops all servers and puts back the folders that were copied before the upgrade. It says that everything since is lost. Only the document has changed. Going back one machine at a time would need the two releases to work together, which is a new feature, so that promise is withdrawn.

## Test

None. A script followed the old advice with a build of release 0.1, and was deleted with that build. The new procedure has been followed on real processes, back to 0.1 and to `501c02f`.

## Cost

None.

## A way back for the rows

Releases 0.1 and 0.2 refuse an exported line for its member `cluster`. On real processes, release 0.2 loaded a small export, with a chosen and a generated key, once each line had only `table` and `row`. Release 0.1 refused the generated key. The manual now gives that way.
Timers, messages and claims cannot go back, and the stop remains, since those releases cannot be changed.
