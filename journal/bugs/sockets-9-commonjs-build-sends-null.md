# sockets-9: The CommonJS client sends `true` as null

**Status:** fixed

**Class:** wrong answer

Found by an independent tester of the clients and the front door (a model).

## How it showed

With `require("zonedb-client")`, a call's `true` was confirmed and stored as null, and any row with a number above 127 was a violation.

## Cause

`values.ts` exported twelve tags from a pattern over an iterator. For CommonJS, `tsc` reads an exported pattern by index, so all twelve were undefined. The only test of that build loaded it and made no call.

## Fix

The tags come from arrays. No other export has a pattern over an iterator.

## Cost

The new checks add about ten seconds to the TypeScript tests.

## Test

`clients/typescript/test/builds.ts` replays the vectors, and plays a real game through React's hooks, on the packed ES modules, the packed CommonJS build and the files that a gateway serves. The vectors failed on the CommonJS build without the fix. The finder's script holds.
