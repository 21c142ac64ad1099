# upgrades-1: A migration with a constant `/g` expression stored wrong values

**Status:** fixed

## How it showed

An independent tester of upgrades (a model) split 4,000 names with a constant `/g` expression. About 220 rows, which a timer had read and then updated, were stored with empty names.

## Cause

A run may evaluate a migration many times, but `lastIndex` and packages' typed arrays were restored only at the run's end. Two migrations that shared an expression disturbed each other in the sweep too, and a migration moved its caller's `lastIndex`.

## Fix

Each evaluation saves the run's state, starts from the sealed one, and gives the run's back once its result has been read.

## Test

`migrations::each_evaluation_of_a_migration_has_the_sealed_constants_and_leaves_its_caller_its_own`.

## Cost

A game whose packages have constant typed arrays copies them three times for each row and migration.
