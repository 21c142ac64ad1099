# access-10: A client can make itself offline while it goes on playing

**Status:** fixed

## How it showed

A client made two connections of one session, with the numbers 9 and 1, and closed the first. `onDisconnect` ran, and its calls went on committing.

## Cause

A session had one lease, which belonged to the connection with the highest number. The client chooses those numbers.

## Fix

A lease belongs to one session at one gateway, and only that gateway's news changes it. The gateway counts the connections that need the lease, and closes it ten seconds after the last. The client's numbers play no part. Ending the superseded connection was rejected, because that news can be late too.

## Test

- `a_session_s_connection_to_one_gateway_does_not_end_its_lease_at_another` (shard)
- `a_session_s_lease_is_closed_only_after_the_last_of_its_connections_whatever_their_numbers` (gateway)
- `it_finds_a_connection_whose_end_closes_the_lease_of_another` (simulator). It replaces the test of an edge that does not raise the connection number, which no longer does harm

## Cost

A move between gateways takes two more small transactions, to close and remove the old lease. A half-open connection at another gateway now keeps its player online until that gateway closes it, after a minute of silence.
