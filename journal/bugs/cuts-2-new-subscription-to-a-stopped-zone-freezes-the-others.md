# cuts-2: A new subscription to a stopped zone freezes the connection's other queries for the whole outage

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. Three seconds after its gateway had reported a zone as stalled, a client subscribed to it. The client's own write to a healthy zone had not come after 20 s.

## Cause

The stopped zone's mirror was no earlier than the stream's time, so the snapshot needed no closing. It was sent, and the zone joined the frontier.

## Fix

A snapshot that would bring a late zone into the frontier is held back by itself, if the connection has any other subscription. The gateway asks that zone for a commit, and tries the snapshot again when one comes, and at each upkeep.

A subscription that comes before the gateway has noticed the stop can still be served from the mirror. It is then like one that came just before the stop.

## Test

`a_stopped_zone_whose_mirror_is_far_enough_for_a_snapshot_does_not_join_the_frontier` and `a_new_subscription_to_a_stopped_zone_holds_up_no_earlier_or_later_one` in the gateway's `cuts`.

## Cost

A client with other subscriptions no longer gets a stopped zone's last rows. A snapshot within 1.5 s of a feed's failure can cost that zone one more commit.
