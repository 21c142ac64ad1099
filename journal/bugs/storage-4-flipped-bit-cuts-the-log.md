# storage-4: A flipped bit in the newest log file was taken for a torn write

**Status:** partly fixed

## How it showed

One bit flipped after a clean stop. The node cut off the 190 intact batches behind it, and served the older world in silence.

## Cause

The manifest gave the newest file no length, so raft-engine could cut it anywhere.

## Fix

Only the last batch can be torn, so `disk/tail.rs` takes an unreadable batch that another follows for damage. The log is then set aside and reported. A player's bytes could be made to look like a later batch, so each batch now ends with a seal that no player knows. The manifest records the newest file's length whenever it is written, and at a clean stop.

After a crash, damage to the very last batch cannot be told from a torn write. Nor can damage that takes both the frame and the seal of the batch before it. The file is cut there, with a warning unless only zeros are left. The same goes for damage to the frame of the first batch in a file that has no seals, as in the newest file of an earlier release, and that cuts the whole file.

This is what remains open. With three replicas it is the one disk that may be lost. With one, the calls in those batches are lost. Telling the two apart would take a second sync for every batch. Guessing from the shape of the damage would risk setting every node's log aside after a power cut (storage-220).

## Test

In `crates/zonedb/src/disk/fault_tests`:

- `damage_before_the_last_batch_is_not_taken_for_a_torn_write`
- `nor_is_damage_to_the_last_batch_after_a_clean_stop`
- `a_torn_batch_whose_records_look_like_batches_is_only_torn`
- `nor_is_damage_to_the_last_batch_after_a_crash`, which is expected to fail

`a_stop_records_how_much_of_the_log_is_synced`, in `crates/zonedb/tests/cluster/disks.rs`.

## Cost

Each batch is 25 bytes longer. Release 0.2.0 ignores the seal. A node with such damage copies all its replicas from other nodes, where it used to catch up from the cut.

## Review

An independent review left one of three nodes behind, killed the other two, and damaged the last batches of one of them with a flipped bit, with zeros and with random bytes. That node and the one behind refused calls until the third was back, and no call was lost, in 5 rounds of 5. A node whose log was cut therefore does not vote with less than it acknowledged.

Power cuts of three nodes in mid-write, with pages or sectors lost at random, were never taken for damage. One that showed a deleted file's bytes was: see storage-220. By reading, a player's bytes can still pass for a later batch in a file without this disk's seals. That takes a power cut during that player's write, followed directly by an upgrade or a change of address.
