# k-full-letters: One waiting step refuses a whole export, and 64 MiB of dead letters stop their senders

**Status:** open
**Class:** hang or crash

## How it showed

A reviewer of the documents and the code (a model) listed it. A bug in the game can so keep a world from being moved until it is corrected. A request that waits for a room to be emptied does the same during a pause.

## Cause

An export has no place for work that is under way, and rooms are not emptied while the game is paused.

## A fix to try

Write waiting steps to a file, as dead letters are, and let rooms be emptied during a pause.

## Test

[`k/full_letters.py`](../../testing/known-bugs/k/full_letters.py) is expected to fail.
