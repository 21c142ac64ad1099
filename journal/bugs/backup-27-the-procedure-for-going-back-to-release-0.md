# backup-27 = replication-20: The procedure for going back to release 0.1 cannot be followed

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

As `backup-27`:

It says to go back one machine at a time and wait for `zonedb status --check` after each. The two releases refuse each other, so after the first machine that check never passes. Going back with all machines together works.
Broken: that paragraph of "Upgrade" in `docs/operations.md`. It also speaks of 0.1 reading files that the newer release wrote, which it cannot.
Cause: the paragraph is older than format 3 and the new protocol between servers.
Fix: say to stop all servers and put back the copied folders, and that everything since the copy is lost.

As `replication-20`:

`docs/operations.md` says to "go back one machine at a time, and wait for `zonedb status --check` after each". Release 0.1 refuses a folder of format 3. With a folder from before the upgrade it exits as well, because it cannot talk to 0.2.
The only way back is to stop every node and return all the old folders, which loses everything since the upgrade. The guide should say so.

## Fix

No fix has been tried yet.

## Test

[`backup/going_back_never_whole.py`](../../known-bugs/backup/going_back_never_whole.py) and [`replication/going_back_one_machine_at_a_time.py`](../../known-bugs/replication/going_back_one_machine_at_a_time.py), which is expected to fail.
