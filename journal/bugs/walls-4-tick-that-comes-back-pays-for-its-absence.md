# walls-4: A tick that is removed and brought back pays for its absence, in quiet zones only

**Status:** fixed

**Class:** wrong answer

**Found by:** An independent tester of rooms, ticks and timers (a model).

**How it showed:** After 10 s without a tick, a row in a busy zone was paid for 1.7 s, and one in a quiet zone for 12.2 s.

**Cause:** A zone forgot a tick's last turns only if it ran under a game that lacked the tick. Quiet and stopped zones, and rows in transit, missed that game.

**Fix:** The game records which publish introduced each tick, and last turns are stored under the name together with that number. See [The identity of functions](../identity-of-functions.md).

**Cost:** The number takes cluster version 4. Before `finalize`, a zone or row that misses the whole game in between still keeps its turns.

**Test:** `a_tick_that_comes_back_is_owed_nothing_where_the_game_in_between_was_missed` in `crates/shard/tests/shard/elapsed.rs`, and the simulator's focus `pauses`, of which both were seen to fail without the fix. The finder's script failed before, and holds unchanged.
