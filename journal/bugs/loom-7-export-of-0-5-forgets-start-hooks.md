# loom-7: A move from an export of release 0.5 runs a removed start hook again

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester of publishes (a model).

**How it showed:** A world moved by files that release 0.5 had written. An earlier source then turned 4 chests into 8.

**Cause:** Such an export has no `spent.ndjson`, and a load took that to mean that nothing was spent.

**Fix:** Every export writes the file, even if it is empty. In a move, a load from an export's folder that lacks it is refused, and says to export with this release's command, which reads clusters and backups of 0.5 too.

**Cost:** An export by 0.5 needs `--ignore-spent` at the first load of a move, since nothing can tell what its world had. A move that release 0.5 has begun is finished without the list. So do exported lines outside their folder or from standard input, which the first fix let through, and which `a_move_forgets_no_migration_for_a_file_that_is_left_out_or_taken_elsewhere` tests. The test that counts an export's files expects one more.

**Test:** The second half of `a_move_knows_a_tick_by_its_text_and_needs_the_list_of_what_is_spent` in `crates/zonedb/tests/cluster/backup/moving.rs`. Without the fixes that test fails before it gets there. The finder's script takes the refusal for a failure of its setup, so a copy was run that accepts it and differs in nothing else, and that holds.
