# storage-4: A flipped bit in the newest log file was taken for a torn write

**Status:** fixed

## How it showed

One bit flipped after a clean stop. The node cut off the 190 intact batches behind it, and served the older world in silence.

## Cause

The manifest gave the newest file no length, so raft-engine could cut it anywhere.

## Fix

Only the last batch can be torn, so `disk/tail.rs` takes an unreadable batch that another follows for damage. The log is then set aside and reported. A player's bytes could be made to look like a later batch, so each batch now ends with a seal that no player knows. The manifest records the newest file's length whenever it is written, and at a clean stop.

After a crash, damage to the very last batch cannot be told from a torn write. Nor can damage that takes both the frame and the seal of the batch before it. The file is cut there, with a warning.

## Test

In `crates/zonedb/src/disk/fault_tests`:

- `damage_before_the_last_batch_is_not_taken_for_a_torn_write`
- `nor_is_damage_to_the_last_batch_after_a_clean_stop`
- `a_torn_batch_whose_records_look_like_batches_is_only_torn`

`a_stop_records_how_much_of_the_log_is_synced`, in `crates/zonedb/tests/cluster/disks.rs`.

## Cost

Each batch is 25 bytes longer. Release 0.2.0 ignores the seal. A node with such damage copies all its replicas from other nodes, where it used to catch up from the cut.
