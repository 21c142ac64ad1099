# kits-9: A publish gets cheap calls refused if `onAdmit` takes a few milliseconds

**Status:** continued as [surge-1](surge-1-slow-verdicts-get-calls-refused.md)

## How it showed

An independent tester of the fixes (a model) published one more comment, with 400 players in a zone and a hook that reads 5,000 bans. Up to 1,018 trivial calls were refused within 4 s. The fix of door-3 had caused it.

## Cause

A gateway asked for all the verdicts at once, and each player's calls waited behind its hook at the node.

## Fix

A player's calls [wait for its verdict at the gateway](tally-2-banned-player-commits-to-its-own-row.md), and not in the node's queue. While the zone keeps answering that the verdict must wait its turn, calls to the player's row do not count as stuck.

At first we had a gateway's thread ask each zone for four verdicts at a time. That ended nearly all refusals, but let banned players commit calls for seconds ([gates-1](gates-1-banned-player-commits-after-the-publish.md), [laps-2](laps-2-banned-player-calls-other-rows.md)). Holding their calls back froze crowds ([laps-3](laps-3-publish-holds-a-crowds-calls.md)). Those bugs are worse than this one, so the pacing was undone.

## Test

`a_call_waits_for_the_verdict_of_a_published_hook_unless_only_the_players_own_zone_is_stopped`, in `crates/gateway/tests/gateway/presence.rs`. It replaces a test that demanded the pacing, and was expected to fail.

## Cost

That of tally-2.
