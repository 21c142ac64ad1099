# backup-2344: `zonedb publish` said that the game was running, and an interrupted publish then replaced it

**Status:** fixed

## How it showed

With syncs of 500 ms, an independent tester interrupted `zonedb publish bad` and published the good source. That said "This game is running already" and exited with 0. The bad game then became the next version, in three runs of three.

## Cause

The command compares the game with the directory's map, and sent nothing if they were equal. The directory can report that map in the same turn in which it proposes an earlier order.

## Fix

If the games are equal, the command waits for the second for which the directory keeps an order, and then commits a record of its own. Any earlier publish has by then committed or been dropped. It reads the map again, and starts over if the game has changed.

## Test

`publishing_the_running_game_undoes_a_publish_that_was_interrupted` in `crates/zonedb/tests/cluster/publishing.rs`. Before the fix it met the race in one run of three, on a busy machine. It therefore also checks for the record, which the old command never made.

## Cost

A publish that changes nothing takes 1 s longer, and `zonedb commands` lists it as `republish`.

## Review

An independent tester ran the script that first showed this bug against the fix, and the fix held. It interrupted 66 publishes and shares at random, and got no wrong answer.
`zonedb dev`, six concurrent commands and a restored world behaved as they should. It judged the changed tests to be at least as strict as before.

By reading alone, it noted that the answer "running already" does not wait for the nodes to load the game.
