# clients-19: Names that every object inherits broke the TypeScript client

**Status:** fixed

## How it showed

A table `constructor` ended the process, a column `__proto__` was missing, and a parameter `valueOf` could not be left out.

## Cause

Results, rows and arguments are plain objects, and were read and written without regard to their prototype.

## Fix

`members.ts` reads and writes such names as own members. Results stay plain objects, so saved tokens keep their form.

## Test

In `clients/typescript/test/truth.test.ts`: "a table, a column and a parameter may be named like the members of every object".

## Cost

None.

## Review

An independent review gave such names to a query, to fields and to variants, and all worked. A publish refuses a column, field, variant or parameter that is called `constructor`.
