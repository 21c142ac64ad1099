# clients-13: `useQuery` was ready when the client had no result

**Status:** fixed

## How it showed

After `db.restore()` the hook was "ready" with no rows.

## Cause

A subscription could not say that it had lost its result.

## Fix

It has `hasResult`, and emits `"result"` when that changes. The hook is "loading" without one.

## Test

In `clients/typescript/test/truth.test.ts`: "React's result is loading while the client has none".

## Cost

None.

## Review

An independent review read the hooks' shared queries and reran the first reproduction, and found nothing more.
