# clients-25: A C# client stopped with "no server answers" if the game loaded for 15 s after its first update

**Status:** fixed

## How it showed

The server was healthy throughout.

## Cause

The limit on the first welcome went by the plain clock.

## Fix

It counts only the first 250 ms of each gap between updates, as the other limits do.

## Test

"one long frame is not held against a server" and "a game whose every update is late still stops if no server answers" in `clients/csharp/Tests~/SlowUpdates.cs`.

## Cost

A game that updates less than four times a second is told later that no server answers.
