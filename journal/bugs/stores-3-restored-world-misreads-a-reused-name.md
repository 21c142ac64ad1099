# stores-3: A restored world read later exports in a name's old meaning

**Status:** fixed

## How it showed

An independent tester of the fixes (a model) swapped the names `gold` and `gems`, and loaded a later chest into a world that was restored to before. It got 5,000 gems in place of gold.

## Cause

The fix of [logics-7](logics-7-loaded-rows-miss-a-rename.md) let any world ignore a tag that it lacks, so that new worlds take an export.

## Fix

A world whose record of commands has a restore, or is full, refuses such a tag.

## Test

`backup::files::a_restored_world_refuses_a_later_meaning_and_claims_none_of_the_keys_that_it_has_skipped`.

## Cost

A load or share reads the record of commands. A restore that was killed before it recorded itself is not known, and nor is a new world that was given an older game.
