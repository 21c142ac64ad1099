# leads-9: A moment of failed writes stopped the world while another node was away

**Status:** fixed

## How it showed

An independent tester who followed up other testers' leads (a model) killed one node, and made writes fail on a second for under a second. No shard had a writer for 40 s, and the status said that the second had restarted.

## Cause

After a failure the process makes a new core from its disk, and that core waited for every voter like any start.

## Fix

The process has checked that the disk holds all that it had synced, so that disk cannot have gone back. A replica that was sound, and whose stored log reaches its old floor, therefore waits for no voter that is away or doubted.

The new core also keeps the old one's incarnation, and all the incarnations that it knew. With a new one it could outdo a clone that had superseded it, without hearing the voter that the clone had committed with (reasoned). The simulator now hands a failed core's knowledge on as the server does.

## Test

`a_moment_of_failed_writes_does_not_make_a_node_wait_for_one_that_is_away` and `failed_writes_do_not_let_a_process_outdo_a_later_one`, in `crates/node/tests/node/bad_disks.rs`. `failed_writes_do_not_end_the_wait_of_a_restarted_node` guards the rule for restarts.

## Cost

None.
