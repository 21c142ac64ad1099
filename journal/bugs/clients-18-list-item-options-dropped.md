# clients-18: `.optional()` on a list's item was dropped without a word

**Status:** fixed

## How it showed

`t.list(t.int().optional())` was published, and a call with `[1, null]` was then refused.

## Cause

A list kept only its item's kind.

## Fix

A publish refuses `.optional()`, `.default()` and `.indexed()` on an item. A game that is already published still loads.

## Test

`options_on_a_lists_items_are_refused`.

## Cost

None.

## Review

An independent review put such lists inside a struct, inside a variant and in an optional argument of a query. Each publish was refused.
