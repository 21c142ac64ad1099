# backup-3: After a shard had lost transactions, no later moment could be restored, and the retention deleted the earlier ones

**Status:** fixed

## How it showed

One zone forgot five messages that another had seen acknowledged. With `--keep 8s`, `zonedb status` named a moment of 2 s ago, and `export --from` said that no moment could be restored.

## Cause

A restore rolls shards forward until the ends of all queues agree. In such a world they never do, so it ran out of log. The retention looked only at the catalog.

## Fix

The stored log reaches past a state that the world really had, so a dependency that the log does not meet was not met in the world either. A restore now passes over it,
and `Shard::mend` makes the world whole: queues are renumbered, a shard that went back is given the position that others need, one of two copies of a row is kept, and pointers are rebuilt.
The restore and `verify` warn. So every moment whose objects are intact can be restored, also in a backup that an earlier release wrote.

The retention now reads every object of the oldest moment that it keeps, and deletes nothing unless they are intact. An agent that finds objects gone reports the last moment that is left, and a gap after it.

Counting such moments as a gap was rejected: the queues never agree again, so the world would have had no backup for ever.

A shard that has gone back uses positions and numbers again, so its later transactions could seem to meet such a dependency, and be taken into an earlier moment. But whatever a batch depends on was committed before it.
So a dependency of a batch that was copied before a moment's survey, and that the survey's positions do not meet, is on a lost transaction, and is passed over too.

That left the one moment on each side of a loss. Its stored objects were the same as those of a sound world in which the later transaction had committed during the survey, and going by the nodes' clocks would break sound worlds whose clocks are wrong.
So each moment now takes a second survey, directly after the first, and its time is the end of that. All that the first survey's positions depend on had committed before the second began, so a restore never goes beyond the second's answers.
Those include each shard's logical timestamp, which also keeps out transactions that were given the positions of lost ones before the agent had copied them. Moments that an earlier release stored have no such limits, and are restored as before.

## Test

`a_world_in_which_a_zone_has_forgotten_what_it_took_is_restored_with_a_warning_and_works`, `a_row_that_was_doubled_because_a_zone_forgot_sending_it_is_restored_once`,
`no_moment_has_later_transactions_of_a_zone_that_has_gone_back`, `the_first_moment_after_an_unseen_loss_has_no_later_transactions`, `the_last_moment_before_an_unseen_loss_has_no_later_transactions`,
`each_moment_of_a_busy_world_has_all_from_before_the_last_and_nothing_from_after_its_time`, `the_retention_keeps_old_moments_while_the_later_ones_cannot_be_restored` and `moments_whose_segments_the_store_has_lost_become_a_gap`, in `crates/backup/tests/moments`. The simulator and the tests of real clusters fail on any warning.
The simulator used to require all that had committed one second before a moment's time, which was the longest that its survey could take. It now requires all that had committed when the moment's first survey began, and allows two seconds at most for both.

## Cost

The agent reads each set of snapshots back once, before the ones before it expire. A restore makes one more pass over the keys, to find doubled rows.

Backups have format 2, which earlier releases cannot read. Format 1 is still read and continued. Nodes answer twice as many surveys, and each segment with a moment has about 12 more bytes for each shard.
A moment is lost if either survey fails. While a node does not answer and a shard has no writer, the moments that may be filled in later are 2 s apart instead of 1 s.

## Review

An independent review took zones back at random points of random games, and mended them. It found that mending lost data, which is [backup-242](backup-242-mending-loses-data.md),
and that the running world stays broken, which is [backup-241](backup-241-running-world-after-lost-transactions.md).
That `verify` warns instead of failing is right, because such a moment can be restored. A random test now shows that a sound world is never mended.
A backup that commit 501c02f wrote under load verified, gave the same rows at each of its 14 moments, and was continued by the new agent.

A second independent review examined the two surveys. The simulator's old limit of one second was the length of one survey, and is no part of B2, so it was right to replace it.
But neither that check nor its replacement compared a cut with the previous moment's time. The simulator now does that too, and a direct test of it found [backup-610](backup-610-a-moment-begins-before-the-last-ones-time.md).
Random losses, outages and restarts found [backup-611](backup-611-moments-of-an-outage-have-later-transactions.md) and [backup-612](backup-612-a-loss-during-another-shards-outage-stalls-the-backup.md). Those runs had no rows that cross a border.
A backup of commit 501c02f was continued in format 2 from its old snapshots, and all its moments verified. That commit refuses the result with a clear message.
