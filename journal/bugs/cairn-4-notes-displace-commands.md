# cairn-4: Backup agents' notes displaced every other recorded command

**Status:** fixed
**Class:** wrong answer

## How it showed

An independent tester of backups (a model) suspected it from the code, and a test of the directory confirmed it. No release has it.

## Cause

Since [shift-3](shift-3-status-forgets-a-dead-agent.md), agents of two locations record 48 notes a day, and the directory keeps 4,096 commands. After 85 days it would have had only notes. The lost commands say which cluster a world was restored from, which guards its loads, and what each location has held.

## Fix

A note replaces the earlier one of its kind for its location. Only the latest was ever read.

## Test

`the_hourly_notes_of_backup_agents_do_not_displace_other_commands`, in `crates/directory/tests/plans/orders.rs`, was seen to fail without the fix.

## Cost

A replica of release 0.5 keeps every note, so during an upgrade the replicas' lists can differ by old notes. The map does not depend on them. A backup still stores each note that its agent sees.
