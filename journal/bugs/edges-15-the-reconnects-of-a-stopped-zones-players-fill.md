# edges-15: The reconnects of a stopped zone's players filled a gateway, which then turned away the players of every zone

**Status:** fixed

## How it showed

In a game with hooks, one zone was stopped and its players connected 200,000 times. Then 9 of 40 players of a healthy zone were turned away with `Overloaded` (L3).

## Cause

A gateway owed the stopped zone the closing of a lease for every connection, and after the fix of access-10 for every session. It takes no connections while it owes 200,000.

## Fix

A gateway counts the requests that may have opened each lease. If the zone has refused them all, there is no lease, and nothing is owed. So a stopped zone is owed only the leases that it had when it stopped.
Arrivals of connections that have closed no longer take turns in the queue of retries either.

## Test

In the gateway's tests: `the_reconnects_of_a_stopped_zone_s_player_do_not_fill_the_gateway` (one session), `nor_do_they_if_each_has_a_new_session`, and `a_lease_that_only_a_refused_call_can_have_opened_is_closed`.
The players of `news_that_cannot_be_delivered_is_bounded_and_none_is_lost` now get their leases, since nothing would be owed for them otherwise.

## Cost

None.

## Review

An independent review read the counting of openings. A request is uncounted only if every attempt was declined, and none as early, so no open lease is left unclosed. The changed test is as strict.
