# studio-9: `zonedb log` lacks the old value of a column that a publish has added

**Status:** fixed

## How it showed

An independent tester who worked as a studio would (a model) took 50 gems from a player whose row was older than that column. The log had `"old": {}`.

## Cause

The log printed only the cells that were stored.

## Fix

Old values and whole rows now have the defaults that their missing cells stand for, unless a migration has yet to set the column.

## Test

`backup::files::a_dead_letter_names_its_arguments_and_the_log_has_the_values_of_added_columns`.

## Cost

A row from before a publish shows the columns that were added since, if it is printed afterwards.
