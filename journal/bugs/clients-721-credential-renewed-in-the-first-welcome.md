# clients-721: A guest's credential that was renewed in the first `Welcome` was not reported

**Status:** fixed

## How it showed

An independent tester of the client libraries found it on real processes. A C# game kept its guest's credential itself, and replaced it at each `CredentialChanged`. It started during a rotation of the signing secret, was not told of its new credential, and was refused for good after the rotation (E5).

## Cause

The clients reported a credential only if there had been an earlier `Welcome`. In TypeScript an application could not have heard it anyway, because it can add listeners only after `connect` has returned.

## Fix

The three clients report a new credential whenever it replaces one that they had offered. TypeScript's `connect` tells it in a later task, so a listener that is added right after `await connect()` hears it.

## Test

The scene "a credential that the first welcome replaces is reported" in `clients/vectors.json`, and a test of `connect` in `clients/typescript/test/truth.test.ts`. All three clients failed before the fix.

## Cost

None.
