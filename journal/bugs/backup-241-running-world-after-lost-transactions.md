# backup-241: After a zone has lost transactions, its queues in the running world stall or drop what is sent

**Status:** fixed

## How it showed

A zone was taken back, as `stop-waiting --accept-data-loss` or an old copy of its only disk may do. Nothing more reached it from a zone whose envelopes it had forgotten taking.
What it sent to a zone under the numbers that it had used before was dropped, rows included.

## Cause

Each end of a queue counts by itself, and a sender forgets what was acknowledged. The receiver waits for a number that no longer exists, or takes a new envelope for a repeat.

## Fix

A receiver no longer finds the next envelope by counting. An envelope counts as taken only if its number is covered and its logical timestamp is older than the taking, and an acknowledgement releases only such envelopes.
The sender says whether an envelope has a predecessor that is not yet acknowledged, and the receiver takes the first that has none waiting. So numbers may jump or fall, and nothing is dropped or taken twice. It needs no new record in the log.
A zone that has gone back must by then have later timestamps than the other had when it took the lost envelopes, which holds unless clocks are wrong by more than the outage.

That left three cases, which a later change closed.

- **A doubled row** waited at the zone that had its other copy, with all that was behind it in that queue. The zone now keeps the copy that was called last, as a restore does, and the rows that either copy owns stay with the key.
  The shard logs that as an update of every column, so the logs have both copies, and the node's own log names the row.
  A deletion and an arrival were tried first. On real processes a subscriber then lost the row, because a stream that has seen a departure passes over its arrival.
- **A row whose departure was lost** could not come back until the zone had reached that position again, because a deposed writer sees the same. The writer now makes one empty transaction. If that commits, it has not been deposed, and takes the row.
- **A restore compared only the numbers** at the two ends of a queue. If a survey found the receiver just before it took a number that was used again, and the sender just after, that moment lacked the message.
  The cut now also needs a taking that is later than each envelope which the sender has forgotten. This case was found by reading.

What the zone lost stays lost, and so does what was done only to the copy that is dropped. A key or an ordered message that waits for something lost still needs a restore, which sees all zones.
New snapshots of a subscription can also stall after a loss, until the zone has regained the position that it had.
If a gift was lost on its way, the giving zone never hears of its landing ([queries-530](queries-530-snapshot-lacks-gift-on-its-way.md)). The giver's session then gets no new snapshot of that owner's rows, and an exchange that made the gift never ends.
No promise covers the time after two of a shard's three disks are lost.

**Still open:** two rows with one minted key need not be copies ([backup-891](backup-891-key-minted-again-loses-a-row.md)). Unless they are alike and belong to copies of one owner, the one that comes waits until the other has left, and its queue waits with it.

## Test

In `crates/shard/tests/shard/mending.rs`: `a_running_world_delivers_messages_to_a_zone_that_has_gone_back`, `a_running_world_keeps_a_row_that_leaves_a_zone_which_has_gone_back`,
`a_running_world_takes_what_is_sent_under_used_numbers_once_and_in_order`, `a_running_world_delivers_what_is_behind_a_doubled_row`,
`a_running_world_keeps_the_copy_of_a_doubled_player_that_was_played_with_the_rows_of_both` and `a_running_world_takes_back_a_row_whose_departure_it_has_lost`.
In `crates/backup/tests/moments`: `no_moment_lacks_a_message_that_was_sent_and_acknowledged_under_a_used_number`.
`a_running_world_delivers_a_row_whose_key_was_minted_again`, in `mending.rs`, is expected to fail. So is `a_running_world_leaves_nothing_waiting_for_a_gift_that_was_lost`, in `gifts.rs` beside it.

Two tests changed with the behaviour. `a_deposed_writer_does_not_take_a_row_that_left_under_its_successor` allows the one empty transaction.
`a_running_world_survives_the_meeting_of_two_copies_of_a_row` expects a restore to warn only if the copies have not yet met.

## Cost

Each message of envelopes between nodes has one more timestamp. `backup verify` decodes the notes of each batch twice.

## Review

An independent review sent envelopes and acknowledgements again at random later times, under clocks that jumped both ways (`a_sound_world_takes_each_envelope_once_and_in_order_whatever_its_clocks_read`). Each was taken once and in order.
Release 0.1 also made every taking later than its envelope, so its queues fit the new rule. Worlds of release 0.1 and of commit 501c02f, with one replica and with three, were killed while gold and players crossed a border, and went on with all their gold.

## How it ended

The sections above describe release 23e19fe7. The override is gone, so no command makes a running world lose transactions, and a world that has lost disks goes on only by a restore, under a new id ([salvage](../salvage.md)).
The repairs were deleted. A zone that meets a doubled row or a broken queue all the same now stops as `HISTORY LOST`, and a restore mends it.
The tests are those that call `assert_stops` in `crates/shard/tests/shard/mending.rs`, and `a_zone_that_meets_a_loss_stops_until_the_world_is_restored_from_its_folders` on real processes.
