# backups-8: One cut link stops the whole backup, and the standby does not take over

**Status:** open

## How it showed

An independent tester of backups (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** HANG. **Takes:** one ordinary fault. **Script:** `8_one_cut_link_stops_the_backup.py`, which needs root and `nft`.
- **Promise:** The agent "adds a *moment* that you can restore every second" (`docs/operating/backup.md`). The nearest listed cause of a gap is "All the nodes were stopped, or the agent was not running or could not reach them". Here it reaches two of three, and a standby reaches all.
- **Seen:** 40 s after the link between the active agent and one node is cut, the newest moment is over 40 s old, while `status --check` passes. `status` does show the age, and says "no writer of shard 1 answers with a majority". It showed in 3 of 3 runs, and in none of 3 controls. The control kills that agent too, and the standby has the backup current again. So the agent that is partly cut off does more harm than a dead one.
- **Cause:** `judge` (`crates/backup/src/agent/survey.rs`) needs each writer's own answer, so no moment is confirmed. `Agent::poll` goes on sealing the other shards' logs into segments without a point. `stand_by` (`crates/zonedb/src/backup/run.rs`) watches only the number of the last segment.
- **Elsewhere (from reading):** An export of the present runs the same agent.
- **Fix:** Let the standby watch the newest moment, and have an agent that has confirmed none for some intervals stop storing, so that it loses the race. A lone agent would need its survey relayed by another node.

## Test

`testing/known-bugs/backups/8_one_cut_link_stops_the_backup.py` is expected to fail.
