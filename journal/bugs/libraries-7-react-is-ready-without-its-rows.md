# libraries-7: React renders a ready result without its rows

**Status:** fixed

## How it showed

An independent tester of the client libraries (a model) found it. A frame and the news of a renamed table arrived before any microtask ran. A query of 400 rows was then rendered as ready, with none under either name, until its new snapshot came.

## Cause

The hooks took the tables' names from the client's newest schema, while the result still had the old ones.

## Fix

They take the names from the result, by the new `Subscription.tables`. That also covers results that were saved before a rename and restored after it.

## Test

"React shows a result under its own table's name, though the news of a rename has come", in `clients/typescript/test/truth.test.ts`.

## Cost

`zonedb-react` needs a `zonedb-client` of the same release.
