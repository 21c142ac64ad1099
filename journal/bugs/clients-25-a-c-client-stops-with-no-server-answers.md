# clients-25: A C# client stops with "no server answers" if the game loads for 15 s after its first update

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

The server is healthy throughout. The README says that it stops "if no server answers within 15 s", and `docs/protocol.md` counts no limit while the client is paused.
`Client.CheckFirstWelcome` goes by the plain clock from the first update. Leave the gaps between updates out of that limit.

## Fix

No fix has been tried yet.

## Test

[`clients/csharp_stops_after_a_long_frame.mjs`](../../known-bugs/clients/csharp_stops_after_a_long_frame.mjs), which is expected to fail.
