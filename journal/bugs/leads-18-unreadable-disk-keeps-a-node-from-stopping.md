# leads-18: A node whose reads fail does not obey SIGTERM

**Status:** open

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

HANG, with one ordinary fault, in 3 runs of 3. `docs/operating/repair.md` has only a `DAMAGED` node wait, and this one passed `status --check`. It still ran after 45 s, and the systemd unit has no limit. In a probe it exited as soon as reads worked.
`has_lost_files` in `crates/storage/src/lib.rs` takes an error for a loss. Bound `repair_before_exit` where other replicas have everything.

## Test

`testing/known-bugs/leads/18_unreadable_disk_keeps_a_node_from_stopping.py` is expected to fail.
