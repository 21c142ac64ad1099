# k-hook-throws: An `onConnect` that throws counts as having run

**Status:** open

**Class:** lost data

## How it showed

A review of the known bugs against the promises (by a model) found it. While a bad publish makes `onConnect` throw, players are let in without its effects, and the fix does not run it for them. The manual says so. The same bug of `onDisconnect` is [fixed](season-4-disconnect-hook-that-throws-is-lost.md).

## Cause

`Obstacle::holds_up` does not let `onConnect` wait after an exception.

## Why it is open

A hook that waits needs the player's claims later, and to store those gave it stale roles ([access-850](access-850-waiting-connect-hook-keeps-old-roles.md)). To turn the player away, as at a limit, would let one bug lock everybody out of a published game that works today.

## An attempt that was undone

The lease opened and the row stayed offline. The gateway then [rechecked](../rechecks.md) the connection with its live claims, every 30 s and after a publish, until the hook had worked. Calls went ahead meanwhile. [on-connect-retry.patch](../on-connect-retry.patch) has the code, the tests and the documents, and names the commit to which it applies.

The first version retried every exception, and the simulator failed many seeds, since its own hook throws for each newcomer. The second exempted two errors about the hook's own row. That was the warning that we missed: an independent tester at once found a third error of plain use ([wicket-1](wicket-1-thrown-connect-loses-disconnect.md)), and a bad publish with an exempt one ([wicket-5](wicket-5-bad-publish-uses-up-the-hook.md)). It also found a loss in a mixed cluster ([wicket-4](wicket-4-old-gateway-loses-both-hooks.md)) and a late retry ([wicket-3](wicket-3-mended-hook-is-late.md)).

**Two situations cannot be told apart.** In one, a bad publish makes the hook throw, and its author wants it to run later. In the other, a correct game's hook throws for a newcomer who has no row, which the manual gives as a way to end it, and the newcomer then joins by a call. Both can give the same TypeError on the same state. The first needs a later run. In the second, a later run overwrites play that has committed, and breaks CA6.

| Other rule | Why it fails |
|---|---|
| Count the player as online, and retry too | It keeps `onDisconnect`, but the late run still overwrites play |
| Retry only after a publish | Any publish, even of another function, runs the hook in the midst of play |
| Retry only while the player has no row | The late hook makes no second row, but repeats for ever in a correct game, and can have other effects after calls that should have waited for it |
| Hold the player's calls until the hook works | The correct game's newcomers can never join |
| Use the new rule only for games published after the upgrade | The same source loses data from its next publish |

Only the game can say which it means, and a way to say so would be a new feature.

## The part that could be fixed

Each of those rules fails alone. Together, and with two more conditions, they are safe for a newcomer who has not played yet, which is [wicket-5](wicket-5-bad-publish-uses-up-the-hook.md). A player who has a row or has played stays in one of the two situations above.

## Test

`a_connect_hook_that_throws_runs_after_the_fix_for_a_player_who_is_still_there` in `crates/shard/tests/shard/throwing.rs` is expected to fail.
