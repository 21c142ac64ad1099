# libraries-4: A token function that gives nothing at first makes a new guest, whom no storage keeps

**Status:** fixed

## How it showed

An independent tester of the libraries (a model) used `token: () => auth.user?.jwt ?? ""` before anyone had signed in. The client played as a guest, and was another at its next start.

## Cause

An empty answer meant the last credential, and before the first that was the empty one, which asks for a new guest.

## Fix

In all three libraries, a client with a token function dials only with a credential. Otherwise the attempt fails with that reason, and is made again after the usual backoff. Taking the guests' path instead would let a slow sign-in start a player on a character that its account never sees.

## Test

"a token function that has given nothing makes no guest" in `clients/typescript/test/client.test.ts` and `clients/csharp/Tests~/Renewals.cs`, and `a_client_whose_function_has_no_jwt_yet_waits_for_one` in `crates/zonedb/tests/cluster/identities.rs`.

## Cost

A program that wants a guest must leave the function out.
