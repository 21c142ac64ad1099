# backups-1: After one load from a staging copy, both worlds minted the same keys, and loads did not notice

**Status:** fixed

## How it showed

An independent tester of backups (a model) loaded a chest from a staging world into the live one. The next chests of both had one key, and a sword from the copy's chest was loaded into a live player's.

## Cause

The load moved the live counter to where the copy's was. And an export named only its ancestors, so every key of an ancestor passed for inherited, also one that the ancestor had minted after the restore.

## Fix

An exported line says which cluster has minted each of its keys, and a key is refused if the world knows it as another's. A load records its span and leaves the counter where it is, which passes over the span if it ever gets there. [The design](../keys-of-two-worlds.md) has the options.

An independent tester of that fix (a model) found that an export of release 0.3, which names no minters, claimed every key below its own and so moved the counter again. So did a row of CSV. Such a key now claims only its own block of 2^27 counts, and a restored world begins at least two blocks on.
And such an export's key passes for inherited only if it is in the ancestor's unbroken run from count 0, which no descendant mints again.

## Test

`backup::games::inherited_keys_pass_between_the_worlds_of_a_family_and_are_refused_from_a_stranger` and `backup::files::an_earlier_releases_export_of_a_copy_is_never_joined_with_the_worlds_own_rows`. The first expected a line without its source to move the counter. It now expects the worlds to stay apart, and gets its refusal from that line with its source.

## Cost

A line of a restored or loaded world grows by about 55 bytes for each span that it names. The worlds are kept apart only from cluster version 2 on. Before that, a load that would join their rows is refused. An export of release 0.3 is also refused for a key that it has inherited from a world which was itself restored or loaded. Export it again with this release.
