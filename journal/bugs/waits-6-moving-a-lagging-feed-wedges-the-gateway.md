# waits-6: Moving a lagging feed wedges the gateway, which then sends all its clients away

**Status:** fixed

## How it showed

An independent tester of the fixes of streams (a model) found it on real processes. After a burst of 6 s over links of 400 kB a second, a view never caught up, and every client was told that the gateway was cut off.

## Cause

The fix of [ledger-8](ledger-8-late-zone-is-not-reported.md) moved a feed that fell behind to another replica. Each replica then sent the backlog again, and the answers to pings waited behind it on every link.

## Fix

That part of the fix is undone. Such a feed is reported, and stays where it is unless it fails.

## Test

`a_feed_that_merely_falls_behind_stays_where_it_is` in the gateway's `feeds`.

## Cost

A stream of one zone stays behind while its one link is too narrow, although another replica might serve it better.
