# backups-1: After one load from a staging copy, both worlds minted the same keys, and loads did not notice

**Status:** partly fixed

## How it showed

An independent tester of backups (a model) loaded a chest from a staging world into the live one. The next chests of both had one key, and a sword from the copy's chest was loaded into a live player's.

## Cause

The load moved the live counter to where the copy's was. And an export named only its ancestors, so every key of an ancestor passed for inherited, also one that the ancestor had minted after the restore.

## Fix

An exported line says which cluster has minted each of its keys, and a key is refused if the world knows it as another's. A load records its span and leaves the counter where it is, which passes over the span if it ever gets there. [The design](../keys-of-two-worlds.md) has the options.

## Test

`backup::games::inherited_keys_pass_between_the_worlds_of_a_family_and_are_refused_from_a_stranger`.

## Cost

A line of a restored or loaded world grows by about 55 bytes for each span that it names. The worlds are kept apart only from cluster version 2 on. An export of release 0.3 does not say who minted a key, so it is still taken if any of its ancestors did.
