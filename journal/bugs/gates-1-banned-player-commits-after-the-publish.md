# gates-1: A player whom a publish bans goes on committing calls for seconds

**Status:** fixed

## How it showed

An independent tester of the fixes of edges and sign-in (a model) found it on real processes. Among 600 idle players, with syncs of 30 ms, a banned player stayed for 8.7 s and committed 149 calls.

## Cause

The fix of [kits-9](kits-9-publish-floods-on-admit.md) asked a zone for four verdicts at a time, and a waiting player's calls ran meanwhile.

## Fix

The pacing is undone, so a publish asks for all verdicts at once.

A first fix held a connection's calls until its verdict had been asked for. It missed calls to other rows ([laps-2](laps-2-banned-player-calls-other-rows.md)), and held a crowd's calls for seconds ([laps-3](laps-3-publish-holds-a-crowds-calls.md)).
We also tried to ask for more verdicts at once while they came promptly, with and without a cap of 20. The zone then refused 2 to 275 of about 10,000 calls in every run of the script of kits-9.

## Test

`after_a_publish_a_caller_is_asked_about_before_its_call_and_before_an_idle_crowd` and `a_call_that_waits_for_the_verdicts_of_a_stopped_zone_is_refused_within_two_seconds` in the gateway's `presence`.

## Cost

kits-9 was open again until [tally-2](tally-2-banned-player-commits-to-its-own-row.md) was fixed.
