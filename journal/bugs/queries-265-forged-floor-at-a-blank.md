# queries-265: A forged floor at a blank shows a former member what its guild has now

**Status:** fixed

## How it showed

It came with the fix of [promises-2](promises-2-readmitted-member-reads-between.md), and needs no fault. A player was admitted to a guild and expelled while its client was away. The client resumed with a floor just after a line that was written later still.
If a wider mirror of the guild's zone came between two turns of a survey, the client got that line. This broke R7.

## Cause

A floor takes every shard to its logical timestamp. A narrow mirror has a blank there, and guesses the lowest timestamp that it could have had. The survey fixed its end by that guess, and then read the wider mirror.

## Fix

A survey that goes on in a later turn first works out that timestamp again, and chooses its end anew if it has changed.

## Test

`a_floor_at_a_blank_shows_a_former_member_nothing_that_was_said_later` in `crates/gateway/tests/gateway/resuming.rs`.

## Cost

None.

## Review

An independent review read the fix, and ran 860 new seeds of the simulator and 8 of the fuzzer. It found nothing.
