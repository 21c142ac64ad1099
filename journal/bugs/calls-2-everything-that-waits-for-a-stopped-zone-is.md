# calls-2: Everything that waits for a stopped zone is sent to it again every few tens of milliseconds, which takes over healthy nodes

**Status:** fixed

## How it showed

Eight players who each owned 30 MB stepped into a stopped zone. One healthy node then took a whole core, and the p99 of bystanders in other zones rose from 5 ms to about 140 ms (L3).
With 2,000 NPCs whose home had stopped, the healthy nodes' load tripled within a minute.

## Cause

The zone's surviving replica answered each window of envelopes with `Redirect`, and the courier sent the whole window again 40 ms later, for ever.

## Fix

A courier that has to send again first asks for the writer with a few bytes, and sends its window only to a node that has said that it writes. It pauses for a sixteenth of the time for which it has been asking, and for 500 ms at most.

## Test

`what_waits_for_a_stopped_zone_is_not_sent_again_until_that_zone_is_back`, in `crates/node/tests/node/stopped_zones.rs`. Before the fix, a waiting move of 500 kB cost 13.5 MB in five seconds.

## Cost

Two new items between nodes. Sending again takes one more round trip, and after a long stop moves resume up to about a second later.

## Review

An independent review read the fix. Envelopes were sent again in 490 of 500 new seeds, and all passed.
