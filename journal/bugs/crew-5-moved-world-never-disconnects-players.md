# crew-5: A moved world never runs `onDisconnect` for those who were online at its export

**Status:** partly fixed

## How it showed

An independent tester of the operator's tools (a model) stopped a world's gateways, exported it at once, and moved it by the manual. A player never got `onDisconnect`, and got a second `onConnect` on returning.

## Cause

Who is online is kept beside the rows, as timers are, and an export has only rows. Neither the command nor the manual said so.

## Fix

An export marks the line of each player who is online, also between two zones. A world that was published with `--for-load` makes such a row together with a lease that has no gateway. The hook may need any row, so the lease lasts until the next publish, which the manual puts after the last load. The player is then seen off like any other who has stayed away.

A world in play ignores the mark. Its lines come from its own past, as when a bad publish is undone, and it has run the hook already.

## What is left

A player who is online and has no row in the hooks' table has no line to mark. A line without a row would break every reader of exports, and a file beside them is lost when lines are picked out or piped. The export counts such players in a warning. A file of its own for them has not been tried.

A line that is loaded after the real game has been published loses its mark in silence, as when an operator publishes before an interrupted load has been finished. Another tester (a model) found that by reading, and a test confirmed it.
The new world is in play by then, and nothing records that it was filled by a move, so the command cannot tell it from a world that has run the hook. A fix needs such a record, and has not been tried.
By reading, the mark is also lost in a world at cluster version 1, whose nodes lack the request.

## Test

`backup::files::a_moved_world_sees_off_the_players_who_were_online_once_it_is_published` and `an_export_warns_of_players_who_are_owed_their_disconnect_hook`. `testing/known-bugs/crew/5_moved_world_never_disconnects_its_players.py` showed the bug for a player with a row. It now has one without, and is expected to fail. So is `backup::files::a_moved_world_sees_off_a_player_who_is_loaded_after_its_publish`.

## Cost

Cluster version 2 has one more request and one more status of a lease. An export of a world in play prints a warning.

## Release 0.5

No cluster runs at version 1 any more, so what is said above of release 0.3 and of the time before a finalizing no longer applies.
