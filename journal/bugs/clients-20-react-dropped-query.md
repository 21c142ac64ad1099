# clients-20: A React page crashed on a query that a publish had removed

**Status:** fixed

## How it showed

A component that mounted after the publish read `undefined` for its table.

## Cause

`rows` had arrays only for the tables of the present schema.

## Fix

`rows` gives an empty array for any other table.

## Test

In `clients/typescript/test/truth.test.ts`: "React's result of a query that the game lacks has no rows in any table".

## Cost

None.

## Review

An independent review read the hooks' shared queries and reran the first reproduction, and found nothing more.
