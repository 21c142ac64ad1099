# plugs-6: The C# client showed a dropped result as an empty one

**Status:** fixed

## How it showed

An independent tester of clients and game code (a model) found it on real processes. While a migration waited, a bag of three items had none, and its subscription was ready.

## Cause

A server may drop a result that cannot advance. Only the TypeScript library and the events of the Rust one showed that.

## Fix

C# has `HasResult` and `HasResultChanged`, and Rust has `has_result`. Its client runs on another thread, so it also has `whole_snapshot`, which tests and reads under one lock. `IsReady` keeps its documented meaning. A program with the libraries of release 0.3 sees the rows leave and return, as it does at a reset.

## Test

The test of `Restore` in `clients/csharp/Tests~/Play.cs`, and `a_whole_snapshot_tells_an_empty_result_from_none` in `crates/zonedb/tests/cluster`.

## Cost

None.
