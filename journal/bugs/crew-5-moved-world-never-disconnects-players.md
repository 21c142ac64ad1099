# crew-5: A moved world never runs `onDisconnect` for those who were online at its export

**Status:** partly fixed

## How it showed

An independent tester of the operator's tools (a model) stopped a world's gateways, exported it at once, and moved it by the manual. A player never got `onDisconnect`, and got a second `onConnect` on returning.

## Cause

Who is online is kept beside the rows, as timers are, and an export has only rows. Neither the command nor the manual said so.

## Fix

The export warns while any player is owed that hook, and the manual says to wait for that warning to go.

**Still open:** a world that loads such an export all the same. The hook would have to run after the last file, since it may need any row, but a load cannot know which is last. Refusing those rows would also refuse the undoing of a bad publish, whose export is from a moment of play. The warning does not count a player who is between two zones.

## Test

`backup::files::an_export_warns_of_players_who_are_owed_their_disconnect_hook`. `testing/known-bugs/crew/5_moved_world_never_disconnects_its_players.py` is expected to fail.

## Cost

A move waits for the hooks, and an export of a world in play prints a warning.
