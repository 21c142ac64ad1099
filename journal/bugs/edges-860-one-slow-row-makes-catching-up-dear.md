# edges-860: After one row has waited for a stopped zone, a crowd that is behind never catches up

**Status:** fixed

## How it showed

An independent tester of the fix of [edges-483](edges-483-world-falls-behind.md) found it on real processes. About 2,000 rows a second left a healthy zone for another. A third zone was stopped for 40 s, and one row set out for it.
1,500 players with a nearest 5 were away meanwhile, and then resumed. They fell further behind until over 1,100 were reset (L1, S4), and a player of a quiet zone waited up to 7.2 s to see its call (L2).
If that one row stayed at home, they caught up in 10 s. No row was wrong, and the code before the fix of edges-483 failed alike.

## Cause

A mirror found the rows that were in transit at an old position in one range of its releases, which ended at the last release of a row that had departed by then.
One row that departed early and was released late stretched that range over the whole outage, and each search, limit and seal of each frame walked all of it.
The entries that it passed over were not counted as work, so such turns overran their slices.

## Fix

A mirror lists its released rows in classes, by how long they were in transit. A read looks in each class only as far ahead as a row of that class can take, so a slow row is looked for only among rows that were about as slow.
The entries that a read passes over count as work.

If very many rows wait for the stopped zone, a read still passes over those that set out after its position. They are at most as many as were waiting when the zone came back.

## Test

`a_row_that_was_long_in_transit_does_not_make_a_read_look_at_all_that_left_meanwhile` in `crates/gateway/src/mirror/tests.rs`. With all rows in one class, a read counts 166 µs where the test allows 2 µs.

The tester's script then ran once each on the code before and after the fix, side by side on a busy machine. Before, 1,150 streams were reset, and a player who had stayed fell 17 s behind.
After, all caught up within 15 s, none was reset, and that player was 0.4 s behind at most.

## Cost

16 more bytes for each row that has left a zone within the retention. A read at an old position makes one lookup for each class that has a candidate, where it made one in all.
