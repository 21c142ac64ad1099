# crew-5: A moved world never runs `onDisconnect` for those who were online at its export

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) stopped a world's gateways, exported it at once, and moved it by the manual. A player never got `onDisconnect`, and got a second `onConnect` on returning.

## Cause

Who is online is kept beside the rows, as timers are, and an export has only rows. Neither the command nor the manual said so.

## Fix

An export marks the line of each player who is online, also between two zones. A world that was published with `--for-load` makes such a row together with a lease that has no gateway. The hook may need any row, so the lease lasts until the next publish, which the manual puts after the last load. The player is then seen off like any other who has stayed away.

A world in play ignores the mark. Its lines come from its own past, as when a bad publish is undone, and it has run the hook already.

A player who is online and has no row in the hooks' table has no line to mark. If the game has an `onDisconnect`, such a player refuses the export.

A line that was loaded after the real game had been published lost its mark in silence, as when an operator published before an interrupted load had been finished.
`publish --for-load` now leaves a record in the first zone. A world with that record refuses another world's marked lines while it is in play, and takes them under `publish --pause`.
See [moving a world](../moving-a-world.md).

## Test

`backup::files::a_moved_world_sees_off_the_players_who_were_online_once_it_is_published`, `a_moved_world_sees_off_a_player_who_is_loaded_after_its_publish` and `backup::moving::work_that_no_file_carries_refuses_the_export`.

## Cost

One more status of a lease. A whole export of a world in play can be refused, and then needs `--rows-only`.
