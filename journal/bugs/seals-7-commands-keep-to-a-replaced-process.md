# seals-7: Commands talk to a replaced node's old process again, so the runbook's check never passes

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** HANG. **Takes:** one fault: a node is cut off from the other nodes only, and is replaced.
- **Promise:** "Replace a machine": "You need not be sure that the old machine is dead". Its step 2 waits for `status --check` before step 3 takes the old address out of `join`.
- **Seen:** the cluster is whole, and calls commit. `load` fails after 30 s with "the directory has no writer: start a majority of its nodes". No `status --check` of five passes. With the new address in `join`, the check does.
- **Cause:** 1c1af2f3 keeps a command at a seed that it has not seen the node leave, which a new command never has. The journal admits that, but has disks-12 as fixed, and neither "Known issues" nor the runbook says so. Swapping steps 2 and 3 would avoid it.
- **ce8433c9:** the scene cannot be set, since its gateway has disks-12. With 8b28c4a7 the load passes, so that is a regression of 1c1af2f3. The check failed there too.

## Fix

A command goes to a node's listed address again, as a gateway does. [The fix of seals-5](seals-5-publish-to-a-copy-drops-a-live-table.md) keeps it from the original of a copy. Its messages wait until that address has answered or failed, and the status is asked for again if a later map shows that a node has moved.

## Test

`messages_go_to_the_process_at_a_nodes_listed_address_although_an_older_one_still_answers`, in `crates/net/tests/links.rs`, now has a new command too. The test that demanded the opposite now demands it where the listed address is foreign.

## Cost

A command waits up to half a second once if its seed leads to a node whose listed address does not answer, as through a tunnel.
