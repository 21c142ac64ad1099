# ledger-6: A row in transit keeps a stream tied to a stopped zone that it has unsubscribed from

**Status:** open

## How it showed

An independent tester that checked a record against every promise (a model) found it on real processes. A client's only remaining view lay within a healthy zone, and its write there had not come after 20 s.

## Cause

No frame can pass the stopped zone's last stamp. The row is in transit then, and in the view, so the frontier must keep that zone (R4).

## Fix

None was built, since each that we could think of breaks another promise. Leaving the zone at once makes the row leave and come again, against R4. Going on to the arrival needs the stopped zone closed, against R2. A new snapshot loses the view's events, against S6.
[The definition of a frame](../../testing/checker/frames.md) leaves no other way. A frame's end has every zone of the last frontier at one timestamp, and keeps a zone while a row from it is in transit in a view.
The gateway cannot know that the stopped zone has no transaction before the arrival, so no frame can reach that. A fix must change that definition.
No server can tell these two histories apart while the zone is stopped. In one it has nothing after the departure. In the other, a majority's disks hold a second departure into the view, stamped before the first one's arrival.
A frame that reaches the arrival is right in the first, and breaks S1 and S2 in the second.
A game can free itself by subscribing to the view again, as when its player has walked away from a stopped zone.

## Test

`a_stream_leaves_a_stopped_zone_from_which_a_row_was_on_its_way_into_a_view` in the gateway's `cuts` is expected to fail.

## Cost

None.

## Dropping the result instead

We also weighed dropping such a result after 3 s, as for a migration, and did not build it. That would add a cause of resets to S6, and would lose the events of every passer-by in an outage of a few seconds, which now loses none.
A [listener](x-manual-limits.md#events-go-on) does not help, since the events that are owed may be in the stopped zone.
