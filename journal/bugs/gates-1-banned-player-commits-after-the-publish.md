# gates-1: A player whom a publish bans goes on committing calls for seconds

**Status:** fixed

## How it showed

An independent tester of the fixes of edges and sign-in (a model) found it on real processes. Among 600 idle players, with syncs of 30 ms, a banned player stayed for 8.7 s and committed 149 calls.

## Cause

The fix of [kits-9](kits-9-publish-floods-on-admit.md) asks a zone for four verdicts at a time, and a waiting player's calls ran meanwhile.

## Fix

From a publish until its verdict has been asked for, a connection holds its calls back. Those that hold any go first. The same player then stayed for 0.2 s and committed nothing.
A zone that gives no verdict for a second is asked for all, so that calls are still refused within C8's two seconds. A connection that holds 32 KiB asks out of turn.

We also tried to ask for more verdicts at once while they came promptly, with and without a cap of 20. The zone then refused 2 to 275 of about 10,000 calls in every run of the script of kits-9, so the number stays at four.

## Test

`after_a_publish_a_caller_is_asked_about_before_its_call_and_before_an_idle_crowd` and `a_call_that_waits_for_the_verdicts_of_a_stopped_zone_is_refused_within_two_seconds` in the gateway's `presence`.

## Cost

After each publish of a game with `onAdmit`, a call waits for one commit for every four callers that are ahead of it in its zone and on its gateway's thread. In a crowd that all call, that can be seconds.
A banned player who makes no call still watches until its turn. The script of kits-9 had no refusal in two runs, and 13 of 8,833 calls refused as overloaded in a third, on 32 cores at a load of about 110.
