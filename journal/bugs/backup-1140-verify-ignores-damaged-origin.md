# backup-1140: `zonedb backup verify` passed a backup whose `origin` was damaged

**Status:** fixed

## How it showed

An independent tester of [backup-890](backup-890-damaged-origin-counts-as-none.md) found it on real processes. The command called the backup sound, although the next agent would refuse to start.

## Cause

It read only what a restore needs, and the commands.

## Fix

It fails if `origin` is there and cannot be read, and still names the newest moment that can be restored. A missing `origin` is no flaw, since earlier releases wrote none and an operator may delete it.

The objects `cluster`, `newest` and `oldest` are left as they were. Neither an agent nor a restore is refused for damage to one of them.

## Test

`a_verification_reports_a_damaged_origin`, in `crates/backup/tests/moments`.

The check also found that the golden files of format 2 had an `origin` in the earlier, unreleased form, which has no branch. That one file was written again with the default branch.

## Cost

None.

## Review

An independent tester damaged `origin` in five ways, and `zonedb backup verify` reported each. It read the tests that the fix changed, and found each at least as strict as before.
