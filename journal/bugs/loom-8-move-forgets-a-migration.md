# loom-8: A move forgets a migration that its game leaves out, and it then runs on every row

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester of publishes (a model).

**How it showed:** The old game still exported a finished migration of an empty table, and the game for the move did not. The earlier source later turned a price of 500 into 50,000. With rows and `--ignore-migrations`, the same text ran under another name.

**Cause:** `spent.ndjson` listed only what the old game lacked. The rest travelled on rows' lines, which an empty table has none of, and without checksums.

**Fix:** The file lists every migration with its checksum. The new world records all the checksums, and takes each migration as spent, except one that the old game exports for a table with rows. The load of those rows still asks for `--ignore-migrations`, which records it, since the new game may be an older source that expects the rows as they were.

**Cost:** If the operator never loads the rows of such a table, nothing says in which form its later rows are. So after the move, a publish that brings the migration back is refused unless `--new-migrations` names it. The first fix let it run, and `a_move_forgets_no_migration_for_a_file_that_is_left_out_or_taken_elsewhere` tests that.

**Test:** `a_migration_that_the_moves_game_leaves_out_stays_spent` in `crates/zonedb/tests/cluster/backup/moving.rs`, which was seen to fail without the fix. The finder's script holds unchanged, also with `--renamed`.
