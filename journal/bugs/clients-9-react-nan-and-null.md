# clients-9: `useQuery` took `NaN` and `null` for the same argument

**Status:** fixed

## How it showed

A filter that went from one to the other kept the old result.

## Cause

The key of a shared query was JSON, which writes both as `null`.

## Fix

The key is a text that keeps such values apart.

## Test

In `clients/typescript/test/truth.test.ts`: "React keeps apart arguments that JSON would not".

## Cost

None.

## Review

An independent review read the hooks' shared queries and reran the first reproduction, and found nothing more.
