# leads-17: With one replica, a drain to a slow disk does not end

**Status:** open

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

HANG, with syncs of 300 ms, in 3 runs of 3. The drain should return "when the node is empty". After 50 s no writer had moved, and the check said only that "the directory is moving". Calls went on.
By reading, `flee` in `crates/node/src/replica/reshape.rs` skips an `Unwell` node. Let a writer that must leave take its only successor, or name the reason.

## Test

`testing/known-bugs/leads/17_drain_to_a_slow_disk_never_ends.py` is expected to fail.
