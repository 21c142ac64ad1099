# kits-9: A publish gets cheap calls refused if `onAdmit` takes a few milliseconds

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) published one more comment, with 400 players in a zone and a hook that reads 5,000 bans. Up to 1,018 trivial calls were refused within 4 s. The fix of door-3 had caused it.

## Cause

A gateway asked for all the verdicts at once, and each player's calls waited behind its hook at the node.

## Fix

A gateway's thread asks each zone for four verdicts at a time. One that takes over a second makes way. A publish that adds the hook or moves it still asks for all at once.

## Test

`a_publish_asks_a_zone_for_a_few_verdicts_at_a_time_until_it_has_them_all` in `crates/gateway/tests/gateway/presence.rs`.

## Cost

A ban by a changed hook reaches a zone's players at four a commit on each gateway thread, so it can take seconds in a crowd. Their calls wait meanwhile ([gates-1](gates-1-banned-player-commits-after-the-publish.md)).
