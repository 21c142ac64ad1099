# backup-891: After a loss of transactions, a row was deleted because another had the same minted key

**Status:** fixed

## How it showed

An independent tester found it on real processes, in the fix of [backup-241](backup-241-running-world-after-lost-transactions.md). No release had it.
A zone went back after it had made a sword for a player who then left. Another player joined after the loss, and made a shield. When the first player walked in again, the shield was gone.

## Cause

The zone's count of minted keys went back with its log, so the shield got the sword's key. The zone took any two rows with one key for copies, and kept one.

## Fix

Two rows with a minted key count as copies only if they are alike in every column, and their owner is doubled too and comes in the same envelope.
Otherwise the envelope waits until the row that is in the zone has left, as it did before that fix. A stalled queue is milder than a lost row.

Skipping keys after a loss was rejected, because a zone may mint before it learns that it has gone back.

Rows with a key that the game has chosen still count as copies, since the game names one thing by it. A restore still keeps only one of two rows with one key, and warns.

## Test

`a_row_is_not_taken_for_a_copy_of_another_whose_key_was_minted_again`, in `crates/shard/tests/shard/mending.rs`.

## Cost

A part of backup-241 is open again. True copies with a minted key also wait if they differ, have no owner, or travel apart from their owner.
Each arriving row with a minted key costs one more look-up.

## Review

An independent tester saw the queue resume once the bystander had left, and both players keep their items.
