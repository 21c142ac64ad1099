# storage-4: A flipped bit in the newest log file was taken for a torn write

**Status:** partly fixed

## How it showed

One bit flipped after a clean stop. The node cut off the 190 intact batches behind it, and served the older world in silence.

## Cause

The manifest gave the newest file no length, so raft-engine could cut it anywhere.

## Fix

Only the last batch can be torn, so `disk/tail.rs` takes an unreadable batch that another follows for damage. The log is then set aside and reported. A player's bytes could be made to look like a later batch, so each batch ends with a seal that no player knows. In a file of an earlier release, which has no seals, any later batch counts. The manifest records the newest file's length whenever it is written, and at a clean stop.

The log alone cannot show that its last batch was synced: a page that is lost later leaves the same bytes as a power cut during the write. So something else must say so before the batch is acknowledged.

- A replica with peers asks them at every start, and does not vote with less than it acknowledged. A cut batch is copied again, and nothing is lost.
- A node that holds a shard's only replica writes a mark of the synced length to a file of its own, and syncs that too (`disk/mark.rs`). Damage to anything that it has acknowledged is then reported as damage.

Guessing from the shape of the damage was rejected, because it would risk setting every node's log aside after a power cut (storage-220). So was an empty batch after each one, which the same bad sector would take with it.

## Test

In `crates/storage/src/fault_tests`:

- `damage_before_the_last_batch_is_not_taken_for_a_torn_write`
- `nor_is_damage_to_the_last_batch_after_a_clean_stop`
- `a_torn_batch_whose_records_look_like_batches_is_only_torn`
- `nor_is_it_in_a_file_without_seals`
- `nor_is_damage_to_the_last_batch_of_the_only_copy_after_a_crash`
- `a_node_that_marks_its_syncs_loses_nothing_in_a_power_cut_or_to_a_failed_change`

`a_torn_batch_whose_records_look_like_batches_is_only_torn_in_a_file_without_seals` shows what is open, and is expected to fail. A file of release 0.2 has no secret, so a player's records can be the very bytes of later batches.
If the power cut takes the page with their frame, the file is the same as one in which damage has taken that page before real batches. Cutting it would lose confirmed calls in the second case, so the log is set aside in both.

`a_stop_records_how_much_of_the_log_is_synced`, in `crates/zonedb/tests/cluster/disks.rs`.

## Cost

Each batch is 25 bytes longer. Release 0.2.0 ignores the seal. A node with such damage copies all its replicas from other nodes, where it used to catch up from the cut. With one replica, as in `zonedb dev`, each commit takes two syncs instead of one.
A copy of such a node's folder that is made while it writes may have a later mark than log. At the same address it is then taken for damaged, and opens only once `log/synced` is deleted.

## Review

An independent review left one of three nodes behind, killed the other two, and damaged the last batches of one of them with a flipped bit, with zeros and with random bytes. That node and the one behind refused calls until the third was back, and no call was lost, in 5 rounds of 5. A node whose log was cut therefore does not vote with less than it acknowledged.

Power cuts of three nodes in mid-write, with pages or sectors lost at random, were never taken for damage. One that showed a deleted file's bytes was: see storage-220. By reading, a player's bytes can still pass for a later batch in a file of an earlier release. That takes a power cut during that player's write, followed directly by the upgrade, and the log is then set aside whole.

A second review copied the folder of a one-replica node with `cp` under load, and started it in the original's place. One copy of eight was set aside, because its mark was ahead of its log. It does lack acknowledged calls, and the guide asks for a frozen node, so the guide now says how to open it. That was tried, and gave a whole world.
