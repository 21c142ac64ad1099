# storage-2: One failed `stat` made a node empty its own log

**Status:** fixed

## How it showed

A single `EIO` from `stat` at a start turned 2 MB of log into 93 bytes, and nothing was logged.

## Cause

raft-engine left out a file whose `stat` had failed, and then created one of the same name.

## Fix

Our copy of raft-engine returns the error. `LogFiles::create` also refuses any name that exists.

## Test

`a_failed_stat_of_a_log_file_does_not_leave_it_out` and the sweeps `loses_nothing_to_a_failed_stat`, in `crates/storage/src/fault_tests`.

## Cost

The node exits with the error, and has to be started again.

## Review

An independent review traced an unexplained sighting to this bug, as far as its symptoms can show: after three `EMFILE` errors, a reopening and a clean restart, four zones had refused calls and nothing was logged. Failing one write and then two calls of `stat` on the log file gave just that with release 0.2.0, in 2 runs of 2, and the log had been emptied. This release lost nothing when the two errors were moved through every `stat` and every `open` of the reopening.
