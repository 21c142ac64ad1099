# k-load-twice: The same rows are created again if they are loaded under another name

**Status:** open
**Class:** wrong answer

## How it showed

A reviewer of the documents and the code (a model) listed it. Rows without keys are made a second time from standard input or a renamed file, and reloaded lines fire timers that have fired. A resumed CSV load also [takes a new default](shift-5-empty-cells-take-a-new-default.md).

## Cause

A job is known by its file's name.

## A fix to try

Refuse rows whose digest an earlier job has, and overdue timers in a world that is playing, unless a flag allows it.

## Test

[`k/load_twice.py`](../../testing/known-bugs/k/load_twice.py) is expected to fail.
