# kits-9: A publish gets cheap calls refused if `onAdmit` takes a few milliseconds

**Status:** open

## How it showed

An independent tester of the fixes (a model) published one more comment, with 400 players in a zone and a hook that reads 5,000 bans. Up to 1,018 trivial calls were refused within 4 s. The fix of door-3 had caused it.

## Cause

A gateway asked for all the verdicts at once, and each player's calls waited behind its hook at the node.

## Fix

There is none. We had a gateway's thread ask each zone for four verdicts at a time. That ended nearly all refusals, but let banned players commit calls for seconds ([gates-1](gates-1-banned-player-commits-after-the-publish.md), [laps-2](laps-2-banned-player-calls-other-rows.md)). Holding their calls back froze crowds ([laps-3](laps-3-publish-holds-a-crowds-calls.md)). Those bugs are worse than this one, so the pacing is undone.

## Test

`a_publish_asks_a_zone_for_a_few_verdicts_at_a_time_until_it_has_them_all` in `crates/gateway/tests/gateway/presence.rs` is expected to fail. It shows the flood of verdicts, and not the refusals, so a fix at the node would need another test.

## Cost

None.
