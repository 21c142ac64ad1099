# chimes-2: The new dead letters make a writer of release 0.5 stop their senders

**Status:** fixed

**Class:** hang or crash

## How it showed

An independent tester of ticks and timers (a model) found it on real processes. A world of release 0.5 was upgraded and not finalized, and its unawaited requests failed as a matter of course. Once a node of 0.5 wrote the zone again, none of five attacks ran, and calls that ask were rejected. No release had this bug.

## Cause

The fix of [k-dead-letters](k-dead-letters-failed-request-leaves-no-dead-letter.md) gave those failures 64 MiB of their own at any cluster version. Release 0.5 counts them against its one quota of that size.

## Fix

The node tells each writer the cluster version. Below the fourth, such a failure is kept only while all of the zone's dead letters take under a sixteenth of the quota, which is the rule of release 0.5. No handler has a reserve then, since many reserves could fill the quota too. The rest are still counted, logged and shown.

## Cost

Until `finalize`, a zone keeps 4 MiB of these failures, as release 0.5 does.

## Test

`failed_requests_leave_a_writer_of_release_0_5_its_room_until_the_upgrade_is_finalized` in `crates/shard/tests/shard/every_limit.rs`. It has the bound of under ten letters that the test of logics-3 had lost, and a tighter one on their bytes. It was seen to fail without the fix. The finder's script failed before the fix, and holds with it.
