# reed-5: A publish that retypes a parameter fails a React query whose arguments still fit

**Status:** fixed

**Class:** other broken promise

Found by an independent tester of the clients and connectors (a model).

## How it showed

A string became an enum that had the page's value. The query stayed failed, also for components that mounted later.

## Cause

The gateway sends the new game before the failure, so the hook began to wait for a publish just after the one that it needed.

## Fix

A query that fails with `bad_arguments` is made again at once if the client's schema has changed since its arguments were packed.

## Cost

Arguments that no longer fit are refused one attempt later.

## Test

"React packs a query's arguments again if a publish has failed them, and only then" in `clients/typescript/test/truth.test.ts`. It failed without the fix. The finder's script holds.
