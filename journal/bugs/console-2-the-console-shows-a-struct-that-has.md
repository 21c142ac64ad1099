# console-2: The console shows a struct that has an `x` wrongly

**Status:** fixed

## How it showed

An independent tester of the console (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** WRONG. **Takes:** plain use.

A column `t.struct({ x, y, z })` that holds 1, 2 and 3 is shown as "1.00, 2.00". A column `t.struct({ x, z })` gives "Cannot read properties of undefined", and the former rows stay on the page.
`askRows` takes anything with an `x` for a point.

## Fix

The console shows every value as its JSON, and guesses no type. Positions are no longer rounded to centimetres either. The title names the table that the rows are of, and a failed request clears them.

## Test

"shows every value of a row as it is" in `clients/typescript/test/console.test.ts` fails without the fix.

## Cost

None.
