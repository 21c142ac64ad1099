# ops-13: A number that a player put in a column of keys used up a new zone's keys

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) stored a huge key of an absent zone in a column, and moved the world to a larger grid. That zone then generated keys too large for any load.

## Cause

An export took any key of a shard that the grid lacks for the world's own, from count 0.

## Fix

Such a key counts as unminted, unless the world has a record of it, or the row's own key shows that the shard had got that far. A row without a source claims only its key's block, since the last fix of [backups-1](backups-1-staging-and-live-mint-the-same-keys.md).

## Test

`backup::files::numbers_that_a_player_has_put_in_a_column_use_up_few_keys_of_a_new_zone`.

## Cost

It caused [stores-11](stores-11-unrecorded-key-is-generated-again.md), whose fix lets such a number use up a zone's first block of keys.
