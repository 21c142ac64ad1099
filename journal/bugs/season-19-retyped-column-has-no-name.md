# season-19: A retyped column's last changes reached the warehouse without a name

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of a world's whole life (a model) found it on real processes. After 30 publishes that retyped `gold`, 57 changes were printed under a column's number, and the guide's sum was too low. With the agent away for two publishes, a whole game's were.

## Cause

A batch could hold the transactions of two games, and only says which game comes last. The backup also lacked any game that was replaced before the agent saw it.

## Fix

- A writer closes its batch before it notes a later game. That needs no new record.
- The agent stores every game, oldest first, and asks the directory's log for those that it has missed. Nodes keep that log for it too.
- Where a later game must stand in, as in a backup of release 0.5, a retyped column is named through its migrations. A migration's own update has both values under the column's name.
- With its own game, a column that has taken over a dropped one's id is named too.

## Cost

A zone commits at most one more batch for each publish. `ReadGame` takes cluster version 4. In a backup of release 0.5, the last changes to a column that was then dropped still go by number.

## Test

`a_batch_has_the_transactions_of_one_game`, `the_games_that_were_published_while_the_agent_was_away_are_stored`, `the_directorys_log_gives_an_earlier_game` and `the_guides_warehouse_equals_the_world_after_publishes_restarts_and_kills`.
The first two and the last were seen to fail without the fix. In one run each, the guide's sum was also right after 71 retypes, which use ids again, and on a backup that release 0.5 wrote through 24.

The finder's script failed on `5362233a`, and now holds: the guide's sum is the world's gold, and no change lacks a name.
