# leads-9: A moment of failed writes stops the world, while another node is away

**Status:** open

## How it showed

An independent tester who followed up other testers' leads (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

**Class:** HANG. **Takes:** two ordinary faults.

**Promise.** L1, though the first fault lasts. `docs/operating/repair.md` asks only that one "make room".

**Seen.** Node 3 is dead. Writes on node 1 fail for under a second, and its process keeps running. No shard had a writer for 40 s, in 3 runs of 3. The status says that "node 1 has restarted". In a probe `stop-waiting 3` ended the wait. A real restart by SIGTERM costs nothing.

**Cause.** `restart_if_reopened` in `crates/server/src/node/driver.rs` makes a new core, which asks every voter about its disk.

**Direction.** Hand the old core's version of the disk to the new one, which can then check the disk itself.

## Test

`testing/known-bugs/leads/9_failed_write_stops_the_world.py` is expected to fail.
