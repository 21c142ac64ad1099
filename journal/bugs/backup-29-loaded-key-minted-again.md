# backup-29: A world minted the key of a row that had come from another grid

**Status:** fixed

## How it showed

A shared row of a world of one zone had a key of shard 1. In a world of two zones, zone 1 minted that key again.

## Cause

Only the shard that stored a row raised its count.

## Fix

`zonedb load` and `zonedb share` first tell the shard that a key names to skip it. If that is the shared shard and the world has none, it is added.

## Test

`keys_that_another_grid_gave_to_other_shards_are_not_minted_again`

## Cost

There is a new request to shards, and a new order to the directory.

## Review

An independent review loaded keys of four zones into a world of one, which added the shared shard during a backup, and restored that world twice. No key was doubled. It found the same fault with a key that is minted before its row is loaded: see [backup-290](backup-290-key-minted-ahead-of-its-row.md).
