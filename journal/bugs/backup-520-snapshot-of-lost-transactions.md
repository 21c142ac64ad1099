# backup-520: A snapshot with lost transactions was continued by the log that had replaced them

**Status:** fixed

## How it showed

The agent stored a snapshot of a zone while its copy of the zone's log was behind. The zone then lost a transaction that the snapshot had, and committed two others before the next survey.
Every later moment of that set of snapshots had the lost row, and lacked the first of the new ones. There was no warning. A test for backup-3 found it.

## Cause

The agent noticed a loss only if the copied log could not be continued, or if a survey found the shard behind. A restore skips the batches up to a snapshot's position, and takes them to be those that the snapshot has.

## Fix

A set of snapshots counts only once the copied log has passed through each snapshot's last transaction, with the same logical timestamp. If it has another there, or a survey finds the shard behind its snapshot, the agent starts over.

## Test

`a_snapshot_with_lost_transactions_is_not_continued_by_the_log_that_replaced_them`, in `crates/backup/tests/moments`.

## Cost

A later set of snapshots comes into use up to one interval later. The first is not delayed.

## Review

An independent review took zones back at random in 9,000 runs, with frequent snapshots, withheld logs, outages and restarts of the agent. No moment had both a lost row and one that replaced it.
`no_moment_has_a_later_row_or_both_a_lost_row_and_one_that_replaced_it` keeps 200 of those runs.
