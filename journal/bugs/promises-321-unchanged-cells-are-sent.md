# promises-321: Two kinds of write that change no column of a query are still sent as updates

**Status:** open

## How it showed

A struct column had the default `{}`, and a call wrote back what it had read. Another call deleted a row, inserted it with a title and set the title to null again. A watcher got an update for each, although the row read as before. The values were right.

## Cause

Not confirmed. Both look like [promises-7](promises-7-respawn-sends-empty-update.md): cells are compared as they are stored, where an absent value differs from an explicit default.

## Fix

None has been tried. A run's final cells could be compared with the first as they read, also inside structs.

## Test

`known-bugs/extra/unchanged_cells_are_sent.py`, which is expected to fail.

## Cost

None.
