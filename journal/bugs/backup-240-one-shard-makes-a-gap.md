# backup-240: One shard without a writer makes a gap in the backup of the whole world

**Status:** open

## How it showed

While one zone had no writer for 20 s, no moment could be restored, although the other zone committed. After 8 s without a writer no gap was reported,
and `--at` gave a moment from before the outage. Both fall short of "restore to any second".

## Cause

A moment needs a confirmed position of every shard, and the agent cannot tell a shard without a writer from one whose writer it cannot reach. A period of up to 10 s without moments is not called a gap.

## Fix

None has been tried. The agent could keep the incomplete surveys, and make moments of them once the shard is confirmed again at the position that it had before.
A new writer usually commits before the next survey, so the agent would also have to learn which of its transactions came after the outage.

## Test

`the_other_zones_are_backed_up_while_one_has_no_writer` and `a_short_period_without_moments_is_reported`, in `crates/backup/tests/moments/open_bugs.rs`, are expected to fail.

## Cost

None.
