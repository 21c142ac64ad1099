# reed-2: `useQuery` fails for good over an argument that the page never gave

**Status:** fixed

**Class:** other broken promise

Found by an independent tester of the clients and connectors (a model).

## How it showed

After a publish had removed an optional parameter that the page did not use, its query failed with "there is no argument `tier`" at every retry.

## Cause

The hook's copy of the arguments had a member for each parameter of that time, even if it was `undefined`. The encoder refused that as a stray.

## Fix

The encoders pass over a stray that is `undefined` in TypeScript or `Missing` in C#, also within structs and variants, since that is how both leave an argument out. Older Rust bindings send null for an optional parameter without a default, which is a value, and is still refused.

## Cost

None.

## Test

"a parameter that was never given may be removed" in `clients/typescript/test/truth.test.ts`, and its like in `clients/csharp/Tests~/Scenes.cs`. The first failed without the fix. The finder's script holds.
