# replication-14: An error from the sync of a folder ended the process

**Status:** fixed

## How it showed

With three in ten such syncs failing, the node aborted within 25 s.

## Cause

raft-engine opened and synced the folder itself at each new file, and panicked on an error.

## Fix

The project has its own copy of raft-engine, in `vendor/`, which leaves that sync to our file layer. No setting of the published crate avoids it.

## Test

In `crates/storage/src/fault_tests`:

- `an_error_in_the_sync_of_a_folder_does_not_end_the_process`
- The sweeps `loses_nothing_for_want_of_descriptors`

## Cost

A copy of raft-engine has to be kept up to date.

## Review

An independent review compared `vendor/raft-engine` with release 0.4.2. The licence and the copyright lines are unchanged, and every file with added lines is marked and listed in its README. `packaging/release --binary` packages a build that uses it.
