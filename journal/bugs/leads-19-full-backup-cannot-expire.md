# leads-19: A backup on a full disk cannot expire anything

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) filled a backup's disk, and started the agent with `--keep 2s`. Nothing was freed.

## Cause

The agent had to write before it could delete: to test the store at its start, and to record the first segment that is kept.

## Fix

If the store says that it has no room for that record, the agent deletes first and records then. An agent that cannot start in a full store applies its retention there. A reserve file was rejected: it helps no existing backup, and other writers can take its room.

## Test

`a_full_store_gives_up_what_has_expired` and `room_is_made_in_a_store_that_is_too_full_for_an_agent_to_start`, in `crates/backup/tests/moments/retention.rs`.

## Cost

Between such a deletion and its record, `backup verify` reports the expired objects as missing.
