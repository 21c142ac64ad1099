# clients-324: `world.load` took a `Map` for an empty struct

**Status:** fixed

## How it showed

In a game's test, a struct that was given as a `Map` was loaded with its defaults, without a word. An invalid `Date` and `new Number(NaN)` became null, and -0 became 0.

## Cause

Rows went through `JSON.stringify`.

## Fix

The test library writes the JSON itself, keeps -0, and refuses whatever is not a plain value, a list, bytes or an ordinary object. An integer may be written as `-0` in JSON.

## Test

`what_json_would_change_is_not_loaded`.

## Cost

A test that gave a `Date` for a string must now convert it.
