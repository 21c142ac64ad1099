# W11: A reply that throws leaves the two sides of an exchange at odds

**Status:** open

## How it showed

A reviewer of the repository and its history (a model) listed it. If a `.replied()` throws, the two sides of an exchange disagree until an operator acts. A timer or hook that throws counts as having run.

The promises concerned: K2, C9; documented.

## What is left to try

By design.

## Test

None shows it.
