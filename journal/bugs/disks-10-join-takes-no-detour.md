# disks-10: A new node could not join while its link to the directory's writer was cut

**Status:** fixed

## How it showed

An independent tester of disks and clocks (a model) cut that one link. The node logged that it had a detour, and had not joined after 25 s.

## Cause

No message about incarnations took a detour, and a join is one.

## Fix

Only those that are meant for one of two processes with the same id stay on the direct link. Joins and news of addresses take the detour.

## Test

`a_node_joins_while_its_link_to_the_directorys_writer_is_cut`, in `crates/node/tests/node/fencing.rs`.

## Cost

None.
