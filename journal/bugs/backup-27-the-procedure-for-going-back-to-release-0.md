# backup-27 = replication-20: The procedure for going back to release 0.1 could not be followed

**Status:** withdrawn

## How it showed

It said to go back one machine at a time and wait for `zonedb status --check` after each. That check never passed after the first machine.

## Cause

The paragraph was older than format 3 and the new protocol between servers. The two releases refuse each other, and 0.1 cannot read a converted folder.

## Fix

The procedure now stops all servers and puts back the folders that were copied before the upgrade. It says that everything since is lost. Only the document has changed. Going back one machine at a time would need the two releases to work together, which is a new feature, so that promise is withdrawn.

## Test

A script followed the old advice with a build of release 0.1, and was deleted with that build. The new procedure has been followed on real processes, back to 0.1 and to `501c02f`.

## Cost

None.

## A way back for the rows

Releases 0.1 and 0.2 refuse an exported line for its member `cluster`. On real processes, release 0.2 loaded a small export, with a chosen and a generated key, once each line had only `table` and `row`. Release 0.1 refused the generated key. The manual now gives that way.
Timers, messages and claims cannot go back, and the stop remains, since those releases cannot be changed.

## What is left

Going back loses what was written since the upgrade. These attempts to keep it failed, with release 0.2 on real processes, and a folder of its own to which this release had added one row:

| Attempt | Result |
|---|---|
| Start release 0.2 on the folder | It refuses format 5 |
| Set the folder's mark back to format 4 | It takes `identity.toml` for damaged |
| Delete that file too, as it advises | The node starts, but answers no command |
| Have it read this release's backup | It refuses format 3 |

Those releases cannot be changed. All that remains is for this one to write their folders and speak their protocol, and so to run without the records on which the later fixes of lost data rest. That would bring back worse bugs than this one, so no fix is left to try.

## Release 0.5

Every upgrade to this release converts the folders, so the way back is the same for all earlier releases: the copies from the stop. The manual says what that loses. The way by an export, and the test that was expected to fail, are deleted.
