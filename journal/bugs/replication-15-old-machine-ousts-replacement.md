# replication-15: A machine that was replaced during the upgrade from 0.1 came back and stopped its replacement

**Status:** fixed

## How it showed

A machine stayed down through the upgrade, and its node was replaced from an empty folder. When the old machine booted, it took the id, and the replacement exited.

## Cause

A folder of format 2 counts as many moves as its map's version. No witness had an incarnation of the absent node, so its replacement counted one move.

## Fix

A process that takes an id over counts at least 2^31 moves, and a folder of format 2 always counts fewer. Counting from the replacement's own map would not do, since the old
machine may have a later one. All the counts in a table that release 0.2.0 stored are raised by 2^31 when it is read, which protects the replacements that it made.

## Test

`a_machine_that_was_replaced_during_the_upgrade_does_not_oust_its_replacement` and `nor_does_it_oust_a_replacement_that_the_last_release_made` in `crates/node/tests/node/fencing.rs`.

## Cost

The stored table of incarnations has a list at its end, which tells it from one of release 0.2.0. That release would take it for an empty table.

## Review

An independent review followed folders of 0.1 and of 0.2.0 through restarts, wipes and takeovers, and found [replication-212](replication-212-unheard-machine-ousts-replacement.md).
