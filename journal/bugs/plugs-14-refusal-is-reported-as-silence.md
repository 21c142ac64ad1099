# plugs-14: A refused JWT was reported as a silent cluster

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) signed in with another provider's fresh token. The TypeScript and C# libraries said that no server answered.

## Cause

They dropped the text of a `Goodbye` after which they tried again, and the fix of access-1961 had made this refusal one of those.

## Fix

A client that gives up before its first welcome reports the last `Goodbye`, if there was one. A C# client can try again with `GoOnline`, so it then forgets that text. A TypeScript `connect` makes a new client each time.

## Test

`clients/typescript/test/first-welcome.test.ts`, and `PlayTurnedAway` in `clients/csharp/Tests~/Renewals.cs`.

## Cost

None.
