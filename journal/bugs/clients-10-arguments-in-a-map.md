# clients-10: Arguments in a `Map` or a `FormData` were dropped

**Status:** fixed

## How it showed

The call ran with its defaults.

## Cause

Such an object has no members of its own, so every argument seemed to be left out.

## Fix

Arguments must be an ordinary object, as a struct must.

## Test

In `clients/typescript/test/truth.test.ts`: "arguments in a Map or a FormData are refused".

## Cost

None.

## Review

An independent review gave a `URLSearchParams`, a `Set`, a promise, a list, a string, a number and a `Map` inside a struct. Each was refused. A getter and an inherited member arrived with their values.
