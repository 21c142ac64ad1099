# storage-310: An older copy that was written over a running node's files went unnoticed

**Status:** fixed

## How it showed

An earlier copy of each node's folder was put over it with `cp -r` while the node ran. Nothing was logged, and `status --check` passed. After a clean restart all three logs were set aside, and 30 committed calls were gone.
An older checkpoint alone did the same to its shard. The guide says that a node notices copies within a second. An independent review of replication-4 found it.

## Cause

`cp` keeps the inode, and a log file is allocated ahead, so its older copy is just as long. Of a checkpoint, the check of each second asked only whether it was there. Only the scrub, every 10 minutes, read either.

## Fix

That check, which also runs before a node stops, now reads each checkpoint's label. It also reads what has been added to each log file since the last check, with the 64 bytes before that, and compares the file's checksum. An error in these reads is no evidence.

## Test

In `crates/storage/src/fault_tests`:

- `a_log_file_that_an_older_copy_is_written_over_is_noticed`
- `an_older_copy_of_a_checkpoint_is_noticed`

## Cost

Each second, a thread of low priority opens every log file and checkpoint, and reads the log's new bytes again from the kernel's cache. This has not been measured.
