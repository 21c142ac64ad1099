# hooks-6: One player who makes `onAdmit` slow keeps everybody else out of its zone

**Status:** fixed

## How it showed

One player with 30,000 items reconnected on twelve sockets, and 17 of 22 honest players were turned away.

## Cause

The scheduler spared light callers only in calls.

## Fix

It spares them in `onAdmit` too. Doing the same for `onConnect` was tried and undone: a hundred slow arrivals then ran in one turn, and one player can run that hook only once in ten seconds.

## Test

- `a_player_who_makes_on_admit_slow_keeps_nobody_else_out` (node)

## Cost

None.
