# leads-27: Repairs fill the disk for good

**Status:** open

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

HANG, with repeated damage on a small disk. Two repairs left about 70 MiB in `corrupt/` on a disk of 100 MiB, and the node took no more writes, in 3 runs of 3. With 150 MiB it showed in 1 run of 2. `docs/operating/repair.md` says that `DISK FULL` lasts "until half of its log has expired", and no page says to empty that folder.
`replace_log` in `crates/storage/src/rewrite.rs` keeps every old log whole. Keep only the damaged files, and delete those when room is short.

## Test

`testing/known-bugs/leads/27_repairs_fill_the_disk_for_good.py` is expected to fail.
