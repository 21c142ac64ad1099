# backup-890: An `origin` that could not be read let a staging copy take the backup

**Status:** fixed

## How it showed

An independent tester found it on real processes. An unreleased commit had written a backup's `origin` in an earlier form. The agent of a staging copy was not refused, and the live backup then restored the copy's rows (B1).
A damaged `origin` had the same effect.

## Cause

The check of [backup-11](backup-11-copy-takes-the-backup.md) took an object that did not decode for one that was absent.

## Fix

An agent that starts stops with an error if the object is there and cannot be read. An agent that is running has already been accepted, and writes the object again within a minute.

## Test

`a_damaged_origin_lets_no_agent_start_and_is_replaced_by_the_one_that_is_running`, in `crates/backup/tests/moments`.

## Cost

If the object is damaged while no agent runs, the live world's agent is refused too, until the operator deletes it. The error says so.

## Review

An independent tester damaged `origin`, `cluster` or `newest` in 20 ways, and each time the agent of a staging copy was refused. `zonedb backup verify` did not report a damaged `origin` ([backup-1140](backup-1140-verify-ignores-damaged-origin.md)). A store that has lost that object accepts any agent of its cluster.
