# vault-4: The new loader could not take over a feed, and then silently missed a rename

**Status:** fixed

**Class:** wrong answer

## How it showed

An independent tester of backups (a model) found it on real processes. The loader of release 0.5 ran once with the new binary. The guide's new loader then failed on the old warehouse with no step to take. With a new warehouse it succeeded, and after a rename its sum was 10 of 20.

## Cause

The cursor remembered for ever that a game had been described, although the reader of that line had dropped it. The loader ignored the changes of a game that it did not know.

## Fix

- A run that reaches the end forgets which games have been described, so the next one describes its own.
- The loader fails if a line's game has never been described. It names the step for a warehouse or a spool file of release 0.5.
- The old warehouse's changes count as those of the first game that is described, so later renames reach them too. The guide's second query works before any game is known.

Describing the game in every run, even after a kill, was not chosen. A repeated line would then differ from its first printing, which `a_feed_that_is_killed_ten_times_under_load_misses_no_transaction` forbids.

## Cost

Each run from a timer that prints anything prints one description. A new reader of a cursor that a killed run or a follower left fails until a run has reached the end and the next has described the game.

## Test

`the_loader_takes_over_a_feed_or_names_the_step_to_take` was seen to fail without the fix. The finder's script now holds.
