# promises-6: A run is rejected after half of its million steps, or a fifth if its loop has three `if`s

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

An empty `for` or `while` loop is rejected from about 495,000 turns on, and one with three `if`s from about 199,000, as "too many steps". It happened every time. Reading 400 rows of 5 KB also took over 400,000 steps, where the page says "some fifty" a row.
It breaks G9: game-api.md allows "a million steps (calls and turns of loops ...)".
The cause seems to be that every jump and branch counts as a step.
Count what the page says, or allow enough for it.

## Fix

No fix has been tried yet.

## Test

[`promises/loop_gets_half_its_steps.py`](../../known-bugs/promises/loop_gets_half_its_steps.py), which is expected to fail.
