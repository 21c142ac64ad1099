# backup-242: The restore of a world that had lost transactions lost more

**Status:** fixed

## How it showed

It was found by attacking the fix of backup-3. On real processes, a zone went back and eight doubled players played on. The restore dropped all later play of four of them. On the cores:

- Rows and messages that a zone had sent under a number which it had used before were dropped, without a warning if the numbers had caught up.
- Once the queues agreed again there was no warning, and the key of a lost row could never be used.
- The rows of a dropped copy of an owner stayed behind, and a row whose envelope was delivered again could be made a second time.
- Every large owner in mid-move was shown before its rows had come, also between sound zones.
- Ordered messages waited for a lost one for ever, and so did a call whose request was lost.

## Cause

`Shard::mend` compared only the numbers at the ends of queues, kept the copy that had travelled furthest, and knew nothing of what waits for a message.

## Fix

An envelope that is later than the taking of its number counts as not taken. A home's pointer that leads nowhere, or a row to which none leads, is a disagreement.
Of two copies, the one that was called last is kept, then the one to which the home leads, then the one that has travelled furthest. Rows follow the copy of their owner that is kept.
Withheld owners are counted afresh, ordered messages are chained afresh, and an exchange without a message is forgotten.

If both copies of a row were played, the play of one is lost. A message that the running world dropped leaves no trace, and so gives no warning.

## Test

`crates/shard/tests/shard/mending.rs`, and three random tests in `properties.rs`: `after_a_zone_has_gone_back_a_restore_leaves_every_row_where_it_belongs`,
`mending_one_loss_neither_loses_nor_doubles_anything_else` and `a_restore_finds_nothing_to_mend_in_a_sound_world`.

## Cost

A restore makes one more pass over the keys.

## Review

An independent review read the mending, and looked for a sound world that it would take for damaged. All 13 moments of a backup that was taken during loads and failovers were restored without a warning. It made no new case of lost transactions.
