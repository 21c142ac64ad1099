# A warehouse through publishes

Five bugs had one cause: the feed's lines and its cursor knew tables and columns only by name, and a publish changes what names mean ([season-16](bugs/season-16-feed-turns-to-another-table.md), [desk-3](bugs/desk-3-follower-skips-a-new-table.md), [season-19](bugs/season-19-retyped-column-has-no-name.md), [reports-12](bugs/reports-12-feed-lacks-an-added-column.md) and [trails-3](bugs/trails-3-warehouse-counts-twice.md)).
[The manual](../docs/operating/history.md#publishes) has the result.

## How a loader learns of a publish

| Option | Why it won or lost |
|---|---|
| A line of its own for each game | Release 0.5 promised that each line is a transaction, so a reader that takes its `shard` would fail |
| A flag that adds such lines | The default would stay wrong |
| An update for every row when a column is added | The reader would need the whole world in memory |
| An empty transaction at each publish | It changes the shards' cores, and helps no backup that exists |
| **A member of a transaction's line** | Old readers ignore it. The cursor holds which games have been described, so a repeated line is the same line. It forgets them when a run reaches the end, for [a new reader](bugs/vault-4-new-loader-misses-the-game.md). A world that commits nothing after a publish tells of it late |

A line also describes the game that was current before, since a copy from a snapshot needs both sides of a rename.

## A column's identity

A column's stored id changes at a retype, and is used again after 63 columns. The printed id follows retypes back to the first one, and adds the revision at which the column took that id over. It is computed from the game alone, so it holds for earlier releases' backups too.

## The loader

Shards take up a game at different times, and spool files are loaded in any order. So the loader stores each change with its game, and afterwards translates those of earlier games.
Translating in each query would have left the history untouched, but the guide's plain sum would then be wrong after a rename.
