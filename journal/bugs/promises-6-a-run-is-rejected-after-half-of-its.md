# promises-6: A run was rejected after half of its million steps, or a fifth if its loop had three `if`s

**Status:** fixed

## How it showed

An empty loop was rejected from about 495,000 turns on, and one with three `if`s from about 199,000. It broke G9.

## Cause

Steps were QuickJS's own count, which has every branch and jump.

## Fix

A step is now a turn of a loop or an entry into a function, which the compiler already made games count. It includes twelve of QuickJS's jumps, three of which an empty turn uses. Each further jump is a step, as before, which bounds regular expressions and the games that release 0.1 compiled.
The reference now says so. No count can let a million turns have any number of branches each, because a run must end within 250 ms. Loading a game is counted as before.

## Test

`a_run_has_a_million_turns_or_calls`.

## Cost

An endless loop holds its node about twice as long if it is empty, and up to eleven times as long if it is full of branches, within the same 250 ms.

## Review

An independent review let one player keep 16 calls of an endless function waiting, on a busy host. A loop with nine branches took about 0.3 s a run, and a loop that reads a list of 20,000 empty structs reached the limit of 250 ms.
None of the other players' calls was refused. Their median answer stayed under 15 ms, but the slowest took 0.4 to 2.5 s, and in one of two runs the zone changed its writer. Release 0.2 did no better: up to 3.6 s, and a new writer too.
