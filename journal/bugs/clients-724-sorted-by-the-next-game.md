# clients-724: Between a publish and its reset, TypeScript's `sorted()` ordered the old result by the new query

**Status:** fixed

## How it showed

An independent tester of the client libraries found it on real processes. A leaderboard went from an order by score to one by kills. Until the reset, `sorted()` gave the order of neither version, since the old rows had no kills (E6).

## Cause

`sorted()` read the order from the newest schema, and not from the one that the result had come under.

## Fix

Each result keeps the order that its snapshot came under, also through `save` and `restore`.

## Test

The scene "rows are sorted by UTF-8 or by number, with nulls last and ties by key" in `clients/vectors.json` now ends with such a publish. Only the TypeScript client failed it before the fix.

## Cost

What `save` returns has one more member. A result that an earlier release has saved is sorted by the newest schema, as before.
