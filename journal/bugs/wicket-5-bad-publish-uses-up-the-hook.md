# wicket-5: A bad publish still uses up `onConnect`

**Status:** partly fixed
**Class:** lost data

## How it showed

An independent tester of hooks and access (a model) published a hook that updates the player's row before it inserts it. After the mend, the newcomer had no row, even after a reload within ten seconds.

## Cause

The fix of k-hook-throws took that error for one of a correct game. Release 0.5 takes every error so.

## Fix

The [first retry](k-hook-throws-connect-hook-that-throws-counts-as-run.md) was undone, because a late run can overwrite play. The second runs the hook only where there is no play to overwrite, and looks at no error's text. All of these must hold:

| Condition | Without it |
|---|---|
| The hook threw for a player without a row, who still has none | It resets a row that has been played ([wicket-1](wicket-1-thrown-connect-loses-disconnect.md)) |
| No call of that player, and no message of such a call, has changed anything in the zone since | It resets rows of other tables |
| The run makes the player's row | It resets a character in another zone, in a game whose accounts have no rows |
| There has been a publish since the last try | It repeats for ever in a correct game |

The player counts as online from the first run, so `onDisconnect` is never lost, and a mixed cluster needs nothing new ([wicket-4](wicket-4-old-gateway-loses-both-hooks.md)). No gateway takes part. The hook runs with the claims of the player's next arrival, or of the next call to its row, which waits for it. So it is not late for anything ([wicket-3](wicket-3-mended-hook-is-late.md)).

## What is left

Only the writer knows which hooks are owed, so a change of writer between the throw and the mend forgets them. To store that needs a new form of leases, which has not been built. Such a player gets the hook after ten seconds offline, as before. A player who sends nothing gets it no sooner either.

## Cost

One run of the hook for each such player and publish. `zonedb log` has two transactions of the kind `connect` for such a visit, of which the first has no effects.

## Test

`crates/shard/tests/shard/owed_hooks.rs`. Its first test was seen to fail without the fix, and `the_mended_hook_runs_after_a_change_of_writer` is expected to fail.
