# cuts-2: A new subscription to a stopped zone freezes the connection's other queries for the whole outage

**Status:** open

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. This is that report, whose cause and direction for a fix come from reading.

- **Class:** HANG. **Takes:** one fault with one replica, or a lost majority with three.
- **Promise:** the new sentence of `guarantees.md`: "A new subscription to such a zone holds up the others for at most that second."
- **Seen:** 3 s after the gateway has reported the zone as stalled, the client subscribes to it. Its own write to a healthy zone has not come after 20 s.
- **Cause:** the gateway still has the zone's mirror, whose head is no earlier than the stream's time. `Cut::latest` then needs no closing, so the snapshot is sent and the stopped zone joins the frontier. `is_late` is asked only about a `Wait::Closing` (`advance.rs`). It takes a stream whose zones have been quiet since the stop, or a subscription just after it.
- **Last release:** no. It is a regression of 5513f5ed.

## Test

`testing/known-bugs/cuts/2_new_subscription_to_a_stopped_zone_freezes_the_others.py` is expected to fail.
