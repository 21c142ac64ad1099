# kits-8: A cycle of lazily required files is entered at the wrong file

**Status:** fixed

## How it showed

An independent tester of the clients and connectors (a model) found it on real processes. Two lazily required files required each other. A hit committed 0 damage where Node gives 20.

## Cause

Such files are loaded ahead, in the order of their names. What the files of a cycle see of each other depends on which is required first, and no order is right for every run.

## Fix

The sandbox notes which files each has required, and which of those were still loading. A publish is refused if any other order would change that.

## Test

`a_cycle_of_files_that_only_functions_require_must_have_one_way_in` in `crates/script/tests/logic/imports.rs`.

## Cost

A cycle with two ways in is refused even if it is harmless, until the game imports one of its files. Release 0.3 refused it too.
