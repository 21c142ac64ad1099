# hooks-230: `onDisconnect` runs for a connected player when a publish brings the hooks back

**Status:** fixed

## How it showed

A publish removed a game's hooks. Forty players each replaced their connection, and about 10 s later a publish brought the hooks back. Eight of them got `onDisconnect`, and stayed offline although they were connected. Moving the hooks to another table and back does the same.

## Cause

It came with the fix of [access-10](access-10-offline-while-playing.md). A gateway put its news of a lease in order by the time at which each connection was made. The new connection held no lease in that table, so the gateway closed the old one's lease, for all connections that had been made by then. When the hooks returned, the shard took the new connection's arrival for stale news, and confirmed it without opening a lease.

## Fix

News is ordered by the time at which the connection asked for the lease.

## Test

`a_connection_that_was_made_while_the_hooks_were_away_opens_the_lease_that_the_one_before_has_closed` (gateway)

## Cost

None.

## Review

An independent review read the fix for a connection with leases in two tables, and found that each closing still covers every earlier arrival. 80 new seeds whose publishes change the hooks passed.
