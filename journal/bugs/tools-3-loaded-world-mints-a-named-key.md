# tools-3: A world that was moved by export and load minted a key that its rows still named

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) moved a world in which a player's column had the key of a disbanded guild. The next guild got that key, and the player read its secret.

## Cause

A load reserved only the keys of its rows and of their owners.

## Fix

Every key in a column of keys, at any depth, is reserved and checked like those.

## Test

`loading::a_world_that_was_filled_from_an_export_guards_every_key_that_its_rows_name`.

## Cost

A load is now refused for a key in such a column too.
