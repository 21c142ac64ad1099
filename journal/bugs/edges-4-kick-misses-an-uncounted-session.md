# edges-4 = access-18: A kick misses a session that leaves out `connection`

**Status:** fixed

## How it showed

Such a client was kicked while its gateway was paused. Its edge moved it, and it played on.

## Cause

Each gateway made up a session for the lease of such a connection, so the kick did not name the one that came next.

## Fix

Every lease now has the client's own session ([access-10](access-10-offline-while-playing.md)).

## Test

- `the_end_of_a_connection_that_was_not_counted_does_not_close_the_lease_of_the_next` (gateway), which now also checks the session

## Cost

None.

## Review

An independent review reran the case that first showed the bug on real processes, and it held. It tried no new variant.
