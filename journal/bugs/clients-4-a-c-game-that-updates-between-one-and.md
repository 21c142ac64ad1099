# clients-4: A C# game that updated between one and four times a second never left a dead server

**Status:** fixed

## How it showed

With `Update` every 300 ms, and its edge frozen, the client still said `Live` after 40 s, although a second edge was healthy.

## Cause

Every other late update forgave all the silence so far, which therefore never reached 1 s. It restarted the clocks of pending attempts too.

## Fix

The first 250 ms of every gap between updates count against the server, and only the rest is excused.

## Test

"a game that updates every 300 ms leaves a silent server" and its siblings in `clients/csharp/Tests~/SlowUpdates.cs`.

## Cost

A game that updates less often than once a second now takes four updates to notice a silence, where it took two.

## Review

An independent review read the clocks' arithmetic and reran the first reproduction, and found nothing more.
