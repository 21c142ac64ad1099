# checks-2621: The test of a kick failed if the higher connection closed the lower first

**Status:** fixed

## How it showed

In a run of `./test`, `a_client_cannot_hide_from_a_kick_behind_an_old_connection_number` got `Unavailable` instead of `Forbidden`. With 40 copies at once, it did so in 53 runs of 600.

## Cause

Each of those had the message "this session has connected again". The protocol lets a session's higher connection close a lower one on another gateway, and that can happen before the kick. The server did nothing wrong.

## Fix

After exactly that goodbye to the lower connection, the test sets its scene again with another player. It passes only once the kick has closed both connections as `Forbidden`, and any other goodbye, or none, still fails it.

## Test

The test itself.

## Cost

None.
