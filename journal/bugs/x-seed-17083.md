# x-seed-17083: Seed 17083 once broke C8

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. Seed 17083 broke C8 at e42a719, and was never traced (`journal/simulating-edges.md`). That page's other "Still open" seeds have fixes in `journal/earlier-bugs.md`.

The promises concerned: C8.

## What is left to try

Trace it on that commit.

## Test

None shows it.
