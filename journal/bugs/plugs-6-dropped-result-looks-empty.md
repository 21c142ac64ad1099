# plugs-6: The C# client showed a dropped result as an empty one

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. While a migration waited, a bag of three items had none, and its subscription was ready.

## Cause

A server may drop a result that cannot advance. Only the TypeScript library and the events of the Rust one showed that.

## Fix

C# has `HasResult` and `HasResultChanged`, and Rust has `has_result`. `IsReady` keeps its documented meaning. A program with the libraries of release 0.3 sees the rows leave and return, as it does at a reset.

## Test

The test of `Restore` in `clients/csharp/Tests~/Play.cs`.

## Cost

None.
