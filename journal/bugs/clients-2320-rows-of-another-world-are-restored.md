# clients-2320: Rows that were saved in another world counted as a whole result

**Status:** fixed

## How it showed

An independent tester saved a client's results in one world and restored them in another, as a page does after its world has been restored from a backup.
Until the next frame, `hasResult` was true, and the rows were the first world's. If the client saved again in that time, the next restore also resolved `ready` with them.
The TypeScript, Rust and C# clients all did this, and React's `useQuery` was `"ready"`.

## Cause

`restore` installed the results of another history, and only held `ready` back. `save` labelled results with the history of the last `Welcome`, even while they waited for their reset.

## Fix

`restore` takes nothing from what was saved in another history. `save` leaves the results out between the `Welcome` of another history and the next frame.

A client that holds results when it meets another world still keeps them until their reset, as [the protocol](../../docs/protocol.md) says. So does a Rust `Core` that was given them before its first `Welcome`, when it could not know its world.

## Test

In `clients/vectors.json`, which all three clients replay: "results that were saved in another history are not restored" and "results that wait for another history's reset are not saved". Each client failed both without the fix.
In `clients/typescript/test/truth.test.ts`: "React's result is loading after a restore of what was saved in another world". The tester's case, with two worlds of real processes, now gives no result.

`a_token_that_is_restored_in_another_history_brings_no_positions` expected a token with an empty frontier, and now expects no token. The C# replay used `Save` to list the rows that are held, and now reads them directly.

## Cost

After such a restore the client has no rows until its snapshots come, and it reports no reset, because it sends no token.

## Review

An independent tester let two worlds take turns. In 245 restores the TypeScript client showed no foreign row, against 28 times before the fix. The Rust and C# changes were only read.
