# laps-3: Every publish holds a calling crowd's calls for seconds, so refusals come late

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) had 600 players call once a second, with syncs of 30 ms and an empty `onAdmit`. After a publish a call took up to 3.8 s, and one to a stopped zone was refused after 5 s, against C8.

## Cause

The first fix of [gates-1](gates-1-banned-player-commits-after-the-publish.md) held calls until their player's turn for a verdict. Four players had their turn for each commit, and the wait had no bound.

## Fix

The pacing and the held calls are removed, as for [laps-2](laps-2-banned-player-calls-other-rows.md).

## Test

`a_publish_does_not_hold_the_calls_of_a_crowd` in `crates/gateway/tests/gateway/presence.rs`.

## Cost

[kits-9](kits-9-publish-floods-on-admit.md) is open again.
