# tools-13: A restore waits for a founding that a power cut has undone, and then says that the world is restored

**Status:** open

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** HANG. **Takes:** one fault: a power cut within about one sync of the founding. The script cuts all nodes. In probes, a power cut or a lost disk of one node did it too.
- **Promise:** K14, BK8.
- **Seen:** The nodes are back in a second, with no cluster. The command is silent for 300 s, and then says "the world is restored but not ready", and to run `zonedb found`, which would make an empty world.
- **Cause:** `on_found` (crates/node/src/node/cluster.rs) answers `Done` before any node has stored the map. `wait_ready` takes `NotFounded` for a passing state. **Sibling:** `zonedb found`.
- **Direction:** Go back to `found_restored` while every seed says that it has no map.

## Test

`testing/known-bugs/tools/13_restore_waits_for_a_founding_that_a_power_cut_undid.py` is expected to fail.
