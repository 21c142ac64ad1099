# access-10: A client can make itself offline while it goes on playing

**Status:** fixed

## How it showed

A client made two connections of one session, with the numbers 9 and 1, and closed the first. `onDisconnect` ran, and its calls went on committing.

## Cause

A session had one lease, which belonged to the connection with the highest number. The client chooses those numbers.

## Fix

A lease belongs to one session at one gateway, and only that gateway's news changes it. The gateway counts the connections that need the lease, and closes it ten seconds after the last. The client's numbers play no part.

The first version let a half-open connection at another gateway keep its player online for over a minute, which the simulator found. So a node now also tells that gateway that the session has connected again, and the gateway closes a connection with a lower number. That is only a hint, on which nothing but the hook's punctuality depends.

## Test

- `a_session_s_connection_to_one_gateway_does_not_end_its_lease_at_another` (shard)
- `a_session_s_lease_is_closed_only_after_the_last_of_its_connections_whatever_their_numbers` (gateway)
- `a_gateway_is_told_when_one_of_its_sessions_arrives_through_another` (node) and `a_connection_is_closed_once_its_session_has_made_a_later_one_elsewhere` (gateway)
- `it_finds_a_connection_whose_end_closes_the_lease_of_another` (simulator). It replaces the test of an edge that does not raise the connection number, which no longer does harm

## Cost

A move between gateways takes two more small transactions, to close and remove the old lease. If the hint is lost, a half-open connection keeps its player online until its gateway closes it, after a minute of silence.

## Review

An independent review ran 400 new seeds each of the simulator's `--focus leases` and `--focus kicks`, and all passed. It broke the order of a gateway's news by taking the hooks away and bringing them back ([hooks-230](hooks-230-hooks-return-to-a-closed-lease.md)), which is fixed. The replaced planted bug and the changed tests are as strict as before.
