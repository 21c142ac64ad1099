# backup-240: One shard without a writer makes a gap in the backup of the whole world

**Status:** fixed

## How it showed

While one zone had no writer for 20 s, no moment could be restored, although the other zone committed. After 8 s without a writer no gap was reported,
and `--at` gave a moment from before the outage. Both fall short of "restore to any second".

## Cause

A moment needs a confirmed position of every shard, and the agent cannot tell a shard without a writer from one whose writer it cannot reach. A period of up to 10 s without moments is not called a gap.

## Fix

The agent keeps the last 600 surveys that could not confirm some shard. If that shard is then confirmed at the position that it had, it has committed nothing meanwhile, and those surveys become moments.
So the outage of an idle shard leaves no gap once it is over.

A writer also tells the agent where it took over, and how long ago by its steady clock. If that is the position that was in doubt, the moments before the takeover are filled in, whatever the shard has committed since.

Both arguments are about one shard at a time, so they now also serve when every shard lacks a writer, or no node answers. A survey without answers is taken to have the game that the agent knows, and is dropped if that has changed by the end of the outage.

Holes of under 10 s were at first not reported, because `--at` then refuses the seconds around every slow election. [record-5](record-5-short-hole-in-a-backup-is-no-gap.md) ended that.

## A commit in doubt

A shard whose next writer found transactions that the agent had not seen committed still left a gap, since no server knows when those were committed.
They are now [dated by when they ran](../calls-in-doubt.md). The tests are in `crates/backup/tests/moments/outages.rs`.

## Test

`the_outage_of_an_idle_zone_leaves_no_gap`, `the_outage_of_every_zone_of_an_idle_world_leaves_no_gap`, `the_outage_of_a_zone_whose_next_writer_is_busy_at_once_leaves_no_gap` and `an_outage_is_filled_in_only_up_to_the_time_when_a_writer_out_of_reach_took_over`, in `crates/backup/tests/moments`.

## Cost

After such an outage the agent stores one segment for each of those moments before the newest. A writer's answer to a survey is about 20 bytes longer.

## Review

An independent tester ran five outages on real processes, and the 39 moments that it checked met B2. It found that the documents omitted the outage of every shard at once.

Another independent tester ran 12 outages of every shard of an idle world on real processes, and none left a gap. About 1,100 moments that it exported matched the 9,300 calls that it had recorded.
It read the tests that the fix changed, and found each at least as strict as before.
