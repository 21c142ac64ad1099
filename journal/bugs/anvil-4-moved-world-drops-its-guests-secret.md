# anvil-4: The gateway of a moved world drops the guests' signing secret unasked

**Status:** fixed

**Class:** other broken promise

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** The new cluster had secrets of its own. Every step of the move succeeded, and each guest was told that its credential was from another cluster.

**Cause:** An export lacked shard 0's record of the signing secret, so the new world's first gateway made its own.

**Fix:** `spent.ndjson` has the secret's id, and a load in a move records it. A gateway that lacks the secret then stops, as after a restore.

**Cost:** A move onto other secrets needs `--abandon-guests`. If the new world has had guests under another secret before its first load, its record stays, since replacing it would lock those out, and the load warns. An export by release 0.5 has no id.

**Test:** `a_gateway_of_a_moved_world_stops_if_it_lacks_the_guests_secret` in `crates/zonedb/tests/cluster/backup/moving.rs`. Each test named here was seen to fail without the fix. The finder's script holds unchanged.
