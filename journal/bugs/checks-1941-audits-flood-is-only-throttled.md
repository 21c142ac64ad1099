# checks-1941: The full audit exited with 2, because its flood was throttled before it could overload a zone

**Status:** fixed

## How it showed

The project's audit, with seed 13501, ended with "it saw no calls refused as overloaded". Of the flood's 9,600 long calls, 9,349 were refused as `unavailable`, and the rest committed.

## Cause

Each of those calls runs for about 14 ms, so it is a [slow function](../../docs/game-api.md#slow-functions). Such a function is throttled to a quarter of the thread, and a call that has waited too long for it is refused as `unavailable`.
That rule is in release 0.2.0, but is newer than the trial. The flood thus overloads a zone only by chance, as on a busy host. The database did what its documents say.

## Fix

The old flood runs and is judged as before. When its zone has recovered, the same six players send 18,000 calls that each run for a thirtieth as long, which is too short to be throttled.
Those meet the same checks, and the zone must recover a second time. The audit still requires a refusal as `overloaded`.

## Test

With `testing/audit/run --only flood`, 15,638 of the quick calls were refused as `overloaded`, and the rest committed.

## Cost

The trial takes some seconds longer.

## Review

An independent reviewer found the trial stricter than before. In the reviewer's run of this trial and that of checks-1940, on busy cores, 15,685 calls were refused as `overloaded` and no promise was broken.
That run exited with 2, because the unchanged burst before the flood had no call refused as `limit`. The busy host most likely sent it too slowly.
