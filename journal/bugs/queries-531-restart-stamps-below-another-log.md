# queries-531: After a restart, a zone's logical timestamps can be below those that another zone has logged

**Status:** fixed

## How it showed

It is what the fix of [queries-150](queries-150-access-ends-by-the-clocks.md) left, with no partition. A cluster whose logical timestamps were 60 s ahead of its wall clocks was restarted. An idle zone got a writer before a zone that had written later, and its next transaction was stamped before that one's last.
So a line that a guild said after the restart could count as said before an expulsion. This broke R7.

## Cause

The nodes' clock was raised to a shard's last timestamp only when that shard got a writer.

## Fix

A node's clock never runs below the last timestamp of any log that the node has recovered, so its first packet with a reading raises its peers' clocks too.

## Test

`after_a_restart_no_zone_stamps_below_what_another_has_logged_that_has_no_writer_yet` in `crates/node/tests/node/stamps.rs`.

## Cost

None.
