# crew-4: `finalize` overlooked a standby agent that was too old

**Status:** fixed

## How it showed

An independent tester of the operator's tools (a model) finalized an upgrade beside a standby agent of release 0.3. That ran on in silence, and exited when it should have taken over. A second location's agent was overlooked too.

## Cause

The directory knew an agent's release only from the latest report of any agent, and a standby sends none.

## Fix

Every agent keeps connections to the nodes, whose handshake names its release. `finalize` first asks each node whether a connected command is too old. It asks by an order to finalize the present version, which a node of release 0.3 can read too.

## Test

`upgrades::an_old_agent_that_reports_nothing_holds_a_finalizing_up`.

## Cost

Any other old command that is running, such as `zonedb log --follow`, also holds `finalize` up. A silent node delays it by up to 3 s. A process that has no connection at that moment is still overlooked, and exits when it next works.
