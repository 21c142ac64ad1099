# clients-3: React showed half of a transaction

**Status:** fixed

## How it showed

When `onEvent` set state, React rendered one query new and another old.

## Cause

Each query was copied in a microtask of its own, and React rendered between them.

## Fix

One microtask copies every changed query, and only then tells the watchers.

## Test

In `clients/typescript/test/truth.test.ts`: "React can find the queries at one frontier whenever any of them reports a change".

## Cost

None.

## Review

An independent review read the hooks' shared queries and reran the first reproduction, and found nothing more.
