# access-7: Rejected calls to rows that do not exist take 600 MiB of a node's memory a minute

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

One signed-in Wolfmarch player made 2.4 million calls of `withdraw` in a minute, each with a new key. With the log gone, the node had grown by 620 MiB, against 20 MiB when the key stays the same. Any call with `.addressedTo()` will do, and every replica and checkpoint has the records.
This breaks "each caller has limits of its own" (`docs/guarantees.md`, under C5).
The quota in `Calls::is_over_quota` (`crates/shard/src/calls.rs`) is for each row. A record lasts ten minutes at least, and `prune_calls` in `chores.rs` then drops only 16,384 every 15 s in each zone, about 1,100 a second. So memory grows for as long as the player goes on.
Give each caller a quota of records for the whole shard, and prune as fast as records can be made.

## Fix

No fix has been tried yet.

## Test

[`access/absent_rows_fill_memory.py`](../../known-bugs/access/absent_rows_fill_memory.py), which is expected to fail.
