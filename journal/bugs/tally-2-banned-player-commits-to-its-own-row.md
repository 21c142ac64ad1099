# tally-2: A player whom a publish banned committed calls for seconds

**Status:** fixed

## How it showed

An independent tester of the core (a model) published a ban among 300 players, with an `onAdmit` of a few milliseconds. The banned player committed up to 155 calls in the 2 s after the publish had returned.

## Cause

Only the order of two requests put the verdict before the calls. Whatever delayed the verdict alone, such as a throttled hook, let them pass.

## Fix

A gateway sends none of the calls that a connection makes after a publish until it has that game's verdict, and refuses them if the connection ends first. That also ends the rest of [laps-2](laps-2-banned-player-calls-other-rows.md).

Calls to other rows go on while the player's own zone has no writer, as L3 demands. A gateway hears the same from that zone whether or not the player is banned.
All calls go on if the hook cannot run because a row's migration fails, as the test of kits-5 demands. A first version held those too.

## Test

`a_call_waits_for_the_verdict_of_a_published_hook_unless_only_the_players_own_zone_is_stopped`, in `crates/gateway/tests/gateway/presence.rs`.

## Cost

After a publish, each player's calls wait for a round trip to its zone, and longer if the hook is slow or waits for a row. A call to another row is refused after 1.5 s of that, since its own zone may be stopped (C8). It fails without the fix, and the tester's script now holds.
