# backup-1840: An object that could not be read stopped every restore, and the status said that the backup was current

**Status:** fixed

## How it showed

An independent tester made the reads of one file in a backup's folder fail with `EIO`, as they do when a disk has a bad sector. After 75 s, `zonedb status` still said that the backup was current and had no gap. A restore failed with the store's error and named no moment. That lasted until the next snapshots, which by default is up to an hour. If the file was the newest snapshot, the restore did not use the one before it.

## Cause

Every failed read was taken for an outage of the store. The agent only logged it, and a restore gave up.

## Fix

A segment, a snapshot or a game is *unreadable* if three reads of it fail, and the object `cluster` can be read after each. More than 16 such objects count as a failure of the store. A reader remembers them, so that the steps of one search cannot disagree. A failed read says nothing of an object's contents, so these rules hold.

- A restore works around an unreadable object as it does around a damaged one, and always prints the store's error. It uses the snapshot before, or refuses and names the newest moment that can be restored. `--before-publish` refuses where after damage it would take the moment before.
- The agent starts over and reports a gap, which deletes nothing. If objects of the new snapshots or their log cannot be read either, it does not start over again until it has read a whole set back.
- The retention can only delete less, since it first reads back the moment that it keeps.
- No agent starts while the last segment cannot be read, because that says which transactions the world must have. A running agent does not stop for that segment until there is a later one.
- If two of the agent's looks at the store fail in a row, for whatever reason, `zonedb status` says why.

Calling every failed read damage was considered and rejected. An unreadable `oldest` would count as none, and a read that failed once could make an agent continue the log from an earlier catalog.

That left a backup that counted as current although restores failed, if starting over did not help, or more than 16 objects or one of `cluster`, `newest` and `oldest` could not be read.
So after two failed looks in a row, the status counts no moment since the first. The age rises, the backup is not current, and the agent looks again every 10 s until a look succeeds.
No gap is recorded, because the reads may fail only for the agent or only for a time, and a gap is never taken back. A failure to delete what has expired, or to list older moments, is only a trouble, and no longer prevents the look.

## Test

`crates/backup/tests/moments/unreadable.rs`. Five of its first six tests fail without the fix. The sixth guards the rule about the last segment.
`a_backup_whose_snapshots_stay_unreadable_is_not_current`, in the same file, was expected to fail until the age rose. `a_backup_stays_current_after_one_failed_look_and_while_it_only_cannot_be_tidied` guards against false alarms. On real processes with an unreadable `cluster`, the backup stayed current before that change. After it, it was behind until the object could be read again.

## Cost

A read that fails is made up to three times, with a read of `cluster` after each. An object that becomes readable again may have cost one set of snapshots, and a gap whose moments can be restored after all.

An unreadable `cluster`, `newest` or `oldest` still fails a restore, and an unreadable `origin` or last segment keeps an agent from starting. The error names the file, which can be deleted. If one of those, or more than 16 objects, keep the agent from checking the backup, the status says so and the age rises, even if others can restore it. With the default flags that begins after two minutes, and again two minutes after a new agent starts.

## Review

An independent tester ran the script that first showed this bug against the fix, on real processes, and the fix held. In 2,500 exports with objects that were unreadable, always or now and then, none chose a wrong moment. Two agents on a store that failed 80% of reads left a backup that verified.

The tester found [backup-2060](backup-2060-partial-outage-loses-the-buffer.md), which this fix had caused, and [backup-2061](backup-2061-unreadable-game-is-not-reported.md), which it had left. A suspicion of the tester's led to [backup-2064](backup-2064-unreadable-segment-hides-used-keys.md), which it had also caused.

An independent tester of the rising age made snapshots unreadable on real processes. The backup was then no longer reported as current, and it recovered.
