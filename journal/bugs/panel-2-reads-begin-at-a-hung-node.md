# panel-2: Beside a hung node, the console showed no rows and called working zones dead

**Status:** fixed

**Class:** wrong answer

Found by an independent tester of the console (a model).

## How it showed

With one node of three frozen, nearly every search failed with "no writer answers" or "no replica of this zone answers", while the zones committed calls. In a world of 256 zones, `zonedb sql` had not ended after 70 s.

## Cause

A request went to the map's writer, and waited there for 5 s. A feed opened on any follower, and waited there for 3 s, four feeds at a time. The console allows 3 or 4 s, and nothing remembered which node had been silent.

## Fix

Both are in the crate `operator`, so every command has them.

- A request that has had no answer for 250 ms stays open, while the other replicas are asked for an empty transaction. It moves only to a node that commits one, so a writer that is merely slow is never left. The hub remembers the node that was left, and later requests to it look elsewhere at once, until it answers.
- A tail opens a feed only on a node that has answered its ping, and passes over one that has not after 250 ms (`tail/contacts.rs`). Once a replica has trimmed the log, none is passed over, since a slow one may still have it.
- The three nodes that are asked for the map are far apart in the list. They were neighbours, so one hung machine with many nodes could use up the console's second.

The first version did not remember the node. `zonedb dead-letters` asks the shards in turn, and took 24 s for 256 zones. Longer limits in the console were no option, since the page waits for 5 s and `sql` grew with the world.

## Cost

A tail begins with one more round trip. A slow request adds a small one to each follower, at most once a second after the first second.

An order to the directory still waits up to 3 s at a hung replica before it tries the next, and a read that is under way when its node hangs can still fail once in the console.

## Test

"shows and finds rows in every zone while a node hangs", in `clients/typescript/test/console.test.ts`, runs in Chromium, and failed with release 0.5. The unit tests in `hub.rs` and `tail/contacts.rs` were not run without the fix.
The finder had no script. By hand, in one run of a debug build on a busy machine, the query above took 1.2 s, and `dead-letters` 2.1 s.
