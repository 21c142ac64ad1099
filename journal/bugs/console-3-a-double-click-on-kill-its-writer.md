# console-3: A double click on "Kill its writer" kills two nodes of three

**Status:** fixed

## How it showed

An independent tester of the console (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** HANG. **Takes:** plain use. 3 of 3 tries.

The second request kills the newly elected writer. The world stops until the nodes are back, and the page names only one of them.

## Fix

The gateway kills a writer only while every shard has all its replicas, and takes such requests one at a time. The page also ignores the second half of a double click.

## Test

"kills no second node while one is away" in `clients/typescript/test/console.test.ts` fails without the fix.

## Cost

None.
