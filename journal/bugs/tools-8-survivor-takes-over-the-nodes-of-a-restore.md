# tools-8: A surviving old node takes over the new nodes of a restore

**Status:** open

## How it showed

An independent tester of the operator's tools (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** PROMISE. **Takes:** two lost disks, and new nodes at those two addresses.
- **Promise:** OP17. "Restore from a backup" asks only that `join` list new nodes, says to keep the secrets, and never says to stop the old nodes.
- **Seen:** The restore is refused: "the node at ... is of a cluster already".
- **Cause:** A node without a map takes one from any peer that dials it with the secret. **Siblings:** Drained nodes' addresses stay on the map for good, so a healthy old cluster should do the same.

## Test

`testing/known-bugs/tools/8_survivor_takes_over_the_nodes_of_a_restore.py` is expected to fail.
