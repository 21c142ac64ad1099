# season-9: A paused world confirms calls after its export, and the moved world lacks them

**Status:** fixed

**Class:** lost data

**Found by:** An independent tester (a model) who ran a game through a season of publishes and repairs.

**How it showed:** With a gateway left running, 11 calls were confirmed, and the moved world had 1.

**Cause:** A pause held only timers and ticks, and an export changed nothing.

**Fix:** A whole export of a paused world first publishes the phase `Exported`, in which every call is rejected, and takes only a moment at which every shard has that game. See [The world's phase](../phases-of-a-world.md).

**Cost:** Such an export stops a paused live world's calls until the next plain publish, also if it is then refused. It says so. The export of a world that is not paused, and the old world after a restore, stop nothing.

**Test:** `every_command_that_writes_does_what_its_phase_allows` in `crates/zonedb/tests/cluster/backup/phases.rs`. With the fix taken out, the tests in Rust were seen to fail. The finder's script failed before, and holds unchanged.
