# clients-2040: `useQuery` ignores an argument that a class's getter returns, if that is an object or a list

**Status:** fixed

## How it showed

An independent tester found it on real processes. Two components passed objects of a class whose getter `at` returned different points. They shared one subscription, so the second was shown the first one's rows. A component whose getter returned a list went on showing the old rows after the list had changed.

## Cause

The key under which components share a subscription left out every getter that returns an object, since such getters can go on for ever. The client reads them all the same if they are named like a parameter. The copy that [clients-1820](clients-1820-use-query-reads-its-arguments-late.md) added kept them by reference.

## Fix

The copy follows the types of the query's parameters. It takes each parameter, and each field of a struct, from a getter too, and the key is made from the copy. The types bound the depth. The tester's case now shows the right rows.

## Test

"`useQuery` tells arguments apart by the objects and lists that their getters return" in `clients/typescript/test/truth.test.ts` fails without the fix.

## Cost

Each render looks the query up in the schema. An argument that contains itself is never valid. If a getter returns one, the render now throws, as it already did for a plain member, where the result used to be "failed".

## Review

An independent tester reran the case, and tried getters that refer to themselves, vectors that change in place, missing arguments and unknown queries. It found nothing.
