# backup-5: A guest's renewed credential was not stored

**Status:** fixed

## How it showed

After a signing secret was rotated, a reload offered the old credential, was refused, and became a new guest.

## Cause

The TypeScript and C# clients stored the credential only at the first welcome. The Rust client did not tell its program of a new one.

## Fix

Every core reports a later welcome that brings a credential, also during a move. The TypeScript and C# clients store it then.

## Test

In `clients/typescript/test/truth.test.ts`: "a guest's renewed credential is stored". `Renewals` in the C# tests, and a scene in `clients/vectors.json`.

## Cost

The Rust client's `Event` has a new variant.

## Review

An independent review took the fix out of the Rust and C# clients, and their tests failed.
