# backup-232: A game of release 0.1 with a typed array in a global `Map` never ran after the upgrade

**Status:** fixed

## How it showed

Release 0.1 published and ran a game with `globalThis.TILES = new Map([[1, new Uint8Array([4, 5])]])`. After the upgrade every node logged "invalid descriptor flags", and every call was refused. It is [backup-16](backup-16-old-game-does-not-load.md) by another road.

## Cause

Release 0.1 did not freeze the entries of a `Map` or `Set` that a global variable holds. The newer sandbox did so for its games too, and a typed array cannot be frozen.

## Fix

A game that release 0.1 stored is frozen as that release froze it, until it is published again.

## Test

`it_runs_by_the_rules_under_which_it_was_published`

## Cost

Such a game can keep state in those entries, as it could in release 0.1.
