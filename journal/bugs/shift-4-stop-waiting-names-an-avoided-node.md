# shift-4: `stop-waiting` named a running node that the command had not dialled

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) cut one node off from its peers, in a world that had once been adopted. `zonedb stop-waiting` named it, although it answered operators.

## Cause

The first fix of [bolts-4](bolts-4-copy-leads-a-command-to-a-slow-original.md) had nodes name an unreachable peer as foreign. The command did not dial it, and took that for silence.

## Fix

An address stays proved when its link breaks. The command also asks each silent node that it is to name at its listed address, over a connection of its own that carries no order.

## Test

`fencing::stop_waiting_refuses_a_running_node_that_other_commands_do_not_dial`.

## Cost

The command takes 3 s longer for a node that neither answers nor refuses. In a partial copy of a world's folders, it refuses to name a node whose original answers.
