# clients-8: A publish could rename a table's key

**Status:** fixed

## How it showed

A live result then held `{ id: 2 }` beside `{ key: 1 }`, with no reset.

## Cause

A publish compared columns, and the key is not one of them.

## Fix

The change is refused, like that of a column.

## Test

`a_key_keeps_its_name`.

## Cost

None.

## Review

An independent review renamed the keys of a table and of a shared table, swapped a key's name with a column's, and gave an event a key. Each publish was refused.
