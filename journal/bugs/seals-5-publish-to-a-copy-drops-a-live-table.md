# seals-5: `publish --join` with one node of a staging copy drops a table of the live world

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause comes from reading.

- **Class:** LOST. **Takes:** the copy of 1c1af2f3's own tests: adopted folders, another secret, and the live admin token. `restore.md` forbids such a copy.
- **Promise:** K16, and that commit's "Keep a command at the staging nodes that it was pointed to".
- **Seen:** `publish --drop chest --join COPY` is run as the copy starts. The live world gets the game and loses the table. The command fails with "published as version 2, but node … does not" run it. With all three addresses in `--join` it went to the copy, in one run.
- **Cause:** the fix only keeps an open link to a seed. Every other node, such as the directory's writer, is dialled at the address on the copy's map (`Net::dial`), which is still the live one, and has the same cluster id.
- **ce8433c9:** yes. The fix is incomplete.

## Fix

Only the nodes can tell a copy from its original, so they tell the command. Before each `Pong`, a node names the addresses on its map that its cluster has left, or at which its secret was refused. A command or agent does not dial an address that all the nodes with the latest map have named, unless `--join` lists it.
The list is the existing message `Vacated`, which commands of release 0.3 ignore. This replaces the rule that a command keeps to its seed, which caused [seals-7](seals-7-commands-keep-to-a-replaced-process.md).

Two other rules were rejected. Giving no map until it has the new addresses would leave no way to run `stop-waiting` after a move. Trusting any map that lists a seed fails while a copy's map has only some of its new addresses.

A copy that has the live secret as well, and lacks a node, takes that live node for its own. Nothing can tell that from a move of the other nodes, and `zonedb adopt` declares that it is one.

## Test

`a_command_that_is_pointed_at_a_copy_never_reaches_a_live_node`, in `crates/zonedb/tests/cluster/fencing.rs`.

## Cost

A node that was started with a wrong secret shows as silent in the status, unless it is a seed.
