# clients-2081: The TypeScript client sent a variant's default for a field that a getter returns

**Status:** fixed

## How it showed

The fixer of [clients-2040](clients-2040-use-query-ignores-getters-of-objects.md) found it by reading. An argument was an object of a class, and one of its variant's fields was a getter. If that field had a default or was optional, the call ran without the getter's value. Otherwise the client threw an error.

## Cause

The client separated `kind` from the variant's fields by copying the object's own members, which leaves out a class's getters. It reads parameters and a struct's fields by name, so getters worked there.

## Fix

The client reads a variant's fields by name too, and so does the copy that `useQuery` makes.

## Test

"a variant's fields may be getters, as a struct's may", in `clients/typescript/test/truth.test.ts`, fails without the fix. The test of clients-2040 has a case for such a variant.

## Cost

None.

## Review

An independent tester sent ten shapes of variant to real processes, and each was echoed correctly or rightly rejected. A class with a method that is named like a variant's field now gets an error, as it does for a struct.
