# hooks-11: One gateway that cannot reach one node stops `onDisconnect` in all its zones

**Status:** fixed

## How it showed

With one idle gateway's link to a node down, a player of another gateway had no `onDisconnect` in 70 s.

## Cause

The node waits for a report from every gateway, and reports went only by the gateway's own link.

## Fix

A gateway also sends its report through another node, whenever a node has missed one. The closings of leases that it could not deliver go along, so its own players go offline too.

## Test

- `a_gateway_that_cannot_reach_a_node_sees_its_players_off_through_another` (node)
- `a_node_that_does_not_answer_is_sent_its_reports_and_the_overdue_closings_through_one_that_does` (gateway)
- `faults_that_are_lined_up_with_the_ends_of_leases_pass` (simulator)

## Cost

Each gateway sends two more messages a second for each node that does not answer it. Messages between servers have changed.

## Review

An independent review read the relaying of reports and closings, and ran 100 new seeds of `--focus leases`. It found no fault in this fix.
