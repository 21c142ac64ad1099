# replication-3: A node deleted the files that an operator had put back

**Status:** fixed

## How it showed

Files were put back under a running node, as the guide said. Of 35 committed calls 14 came back, and two log files were gone for good.

## Cause

The node wrote its own manifest over the returned one, and its next start deleted what that did not list.

## Fix

An intact manifest that the log did not write is never written over. A node that holds no data then leaves the files alone, for its next start. Any other moves them to `corrupt/` as it writes its own log again, and does the same with another folder's identity. A start deletes only the unlisted files that a crash can leave. The guide now says to stop the node first.

## Test

In `crates/storage/src/fault_tests`:

- `a_log_that_is_put_back_under_a_node_that_holds_nothing_is_there_at_its_next_start`
- `a_log_that_is_put_back_under_a_node_with_other_data_is_set_aside_whole`
- `a_start_deletes_no_log_file_that_an_older_manifest_lacks`

## Cost

A node that holds no data, and whose files are deleted, writes them again only once it has joined a cluster.

## Review

An independent review put the files back under a running node one at a time, 1.5 s apart, in both orders, by renaming and by copying. All four runs kept every committed call.
