# access-250: A stranger's JSON token could hold millions of floors

**Status:** fixed

## How it showed

A hello of 7 MB with no valid credential, whose token had 1,400,000 floors, held an edge's thread for 0.2 to 0.4 s in a debug build.

## Cause

The floors of a binary `Hello` are limited while they are decoded. Those inside a JSON token were not.

## Fix

They have the same limit of 65,536.

## Test

`a_token_with_more_floors_than_any_world_has_shards_is_not_decoded` in `protocol`.

## Cost

None.
