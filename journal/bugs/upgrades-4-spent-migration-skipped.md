# upgrades-4: A publish dropped a column without running the migration that was to save its values

**Status:** fixed

## How it showed

An independent tester of upgrades (a model) rolled a game back, and went forward again with `--drop hero.name`. The migration that splits names did not run, and 100 of 100 were lost. That happened if the game had a second, new migration, or if the world had been founded with the first. A used migration that was edited to save another column lost that column too.

## Cause

The check guessed from the columns whether a publish counted on a migration that the world had had.

## Fix

Only the operator knows that. A publish that exports such a migration is refused if it brings the migration back, drops any column of its table, or adds again a column that the migration could fill. The operator then renames the migration or names it with `--spent`, which is itself refused for a migration that would run.

The first two conditions alone would have accepted a sequence that the old check refused: a rollback that keeps the migration and drops its column, and then the later game again.

## Test

`evolution::no_column_is_dropped_or_added_again_beside_a_spent_migration_without_the_operators_word`.

## Cost

A game that keeps old migrations exported must name them with `--spent` whenever their table loses a column, also if nothing is at stake. Comparing the functions' texts would spare most of that, but would miss an edit to a function that they call.
