# upgrades-5: A game that is already published breaks at the upgrade, and its timers are used up

**Status:** fixed

## How it showed

An independent tester of upgrades and migrations (a model) found it on real processes. Timers of games from releases 0.1 and 0.2 threw as soon as the nodes were back, before anybody could publish.

## Cause

A search's extra argument, which those releases ignored, was read as a page. The exception for release 0.1's inherited fields had been removed.

## Fix

A stored game of those releases has both ignored until it is published again. A timer that throws for any other such reason is now kept as a dead letter.

## Test

In `crates/script/tests/logic/stored.rs`, `what_its_release_ignored_is_still_ignored_until_the_game_is_published_again`. It takes over a case that had demanded the error for an inherited field.

## Cost

Two conditions serve only old programs. An upgrade step could not replace them, because timers fire before a publish is possible.
