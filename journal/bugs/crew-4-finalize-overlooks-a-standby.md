# crew-4: `finalize` overlooked a standby agent that was too old

**Status:** partly fixed

## How it showed

An independent tester of the operator's tools (a model) finalized an upgrade beside a standby agent of release 0.3. That ran on in silence, and exited when it should have taken over. A second location's agent was overlooked too.

## Cause

The directory knew an agent's release only from the latest report of any agent, and a standby sends none.

## Fix

Every agent keeps connections to the nodes, whose handshake names its release. `finalize` first asks each node whether a connected command is too old. It asks by an order to finalize the present version, which a node of release 0.3 can read too. The answer has the address that the command has connected from, since the node's id alone sent operators to the wrong machine.

For the same cause, `status` missed the death of one of two locations' agents. A node now remembers up to 16 locations, and its report names each whose agent ran beside another and has gone silent.

**Still open:** `finalize` overlooks an old gateway or edge that has been paused for some seconds. It exits when it wakes. Counting gateways' connections was tried and undone, because a node closes a connection that does not answer for 3 s. After that, a paused server looks like one whose machine is gone for good, which must not hold an upgrade up.

## Test

`upgrades::an_old_agent_that_reports_nothing_holds_a_finalizing_up` and `backup::operating::the_status_names_a_location_whose_agent_has_died_beside_another`. `upgrades::a_paused_old_gateway_holds_a_finalizing_up` and `a_paused_old_edge_holds_a_finalizing_up` are expected to fail.

## Cost

Any other old command that is running, such as `zonedb log --follow`, also holds `finalize` up. A silent node delays it by up to 3 s. A process that has no connection at that moment is still overlooked, and exits when it next works.

A location that is given up on purpose is named for a day too. The nodes' metric of the backup's age still follows the latest agent.
