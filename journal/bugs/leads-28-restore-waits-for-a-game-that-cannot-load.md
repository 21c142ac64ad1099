# leads-28: `restore` waits in silence for a game that cannot load

**Status:** open

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

HANG, with a game of 1f32755 that uses `new Function`, in 3 runs of 3. The command said nothing more for 50 s, while the status named the cause. In a probe it ended as soon as a corrected game was published.
`crates/zonedb/src/backup/restore.rs` waits for `READY_WITHIN`. Load the game first, and print what the wait is for.

## Test

`testing/known-bugs/leads/28_restore_waits_for_a_game_that_cannot_load.py` is expected to fail.
