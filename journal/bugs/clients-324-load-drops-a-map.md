# clients-324: `world.load` takes a `Map` for an empty struct

**Status:** open

## How it showed

In a game's test, a struct that was given as a `Map` was loaded with its defaults, without a word. An invalid `Date` and `new Number(NaN)` became null, and -0 became 0.

## Cause

Rows still go through JSON.

## Fix

None has been tried. It could refuse objects that are not plain, as the TypeScript client does for arguments.

## Test

`known-bugs/extra/load_drops_a_map.py`, which is expected to fail.

## Cost

None.
