# logic-3, logic-4, queries-1: An older game acted on rows that a newer one had written

**Status:** fixed

## How it showed

With one node that heard of each publish late:

- logic-3: a new variant made `.replied()` fail, and 40 replies became dead letters.
- logic-4: `ctx.delete` left behind the owned rows of a new table.
- queries-1: deleting and inserting a row dropped a new column, and gateways showed its former value for good.

## Cause

A shard recorded the latest game that it had met, but only timers and letters from later games waited for it. Rows arrived at once, and calls, hooks and other letters then ran on the node's older game. Copies of neighbours' rows and of the shared tables carried no version at all.

## Fix

No game acts on data that a later one may have written (`crates/shard/src/versions.rs`). Envelopes, border updates and pages of the shared tables are taken only once the node has their sender's game. If a failover puts a shard on a node that is behind, its writer declines requests as `Early` until the node has caught up. A call that only a later game declares waits too, where it used to be rejected.

Taking the rows and then stopping the zone would also be correct, but would make one late node stop all its zones.

## Test

The first five tests of `crates/shard/tests/shard/publishing.rs`, and `crates/node/tests/node/publishing.rs`. Two of the latter used to require that a row arrives at a late node, and that calls run there afterwards, which is this bug. The simulator has `--focus growth`, and `it_finds_a_game_that_is_older_than_its_rows`.

## Cost

A row that crosses into a late node's zone waits for about one round trip. After a failover to a late node the zone waits as long. Nodes get the game from each other, so the directory is needed only if no running node has it. Calls, border updates and pages of the shared tables carry a game's version between servers.

## Review

An independent review found that the two changed tests had required the bug, and that they still check that the late node's zone takes calls where it may. Gateways lacked the rule ([queries-182](queries-182-frame-from-a-later-game.md)), and have it now.
