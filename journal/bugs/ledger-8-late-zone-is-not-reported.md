# ledger-8: A stream falls far behind over one slow link, and is never told

**Status:** partly fixed

## How it showed

An independent tester that checked a record against every promise (a model) found it on real processes. A view of one zone came to be up to 24 s old, with no `Stalled`.

## Cause

A zone counted as late only if another mirror of the same stream had a later stamp.

## Fix

A gateway holds each batch's stamp against its own clock. If batches take 2 s longer than the quickest did, for a second, it reports a stall. Our first version also tried another replica, which caused [waits-6](waits-6-moving-a-lagging-feed-wedges-the-gateway.md).

A lag that has not grown for 10 s is taken for a step of a clock, and no longer reported. A link that is equally slow from the start is not noticed.

The view still stays behind. A gateway cannot tell one narrow link from three until it has tried another. That link then gets the whole backlog ahead of its answers to pings, and counts as silent. A safe move needs flow control on feeds, which has not been built.

## Test

`a_stream_of_one_zone_is_told_while_its_feed_falls_behind` in the gateway's `cuts`. `a_feed_whose_one_link_is_too_narrow_finds_a_better_one` in its `feeds` is expected to fail.

## Cost

A zone whose commits take over 2 s, or a gateway that is that far behind with its feeds, is also reported as stalled.
