# ledger-2: Passing a lull forces a whole backlog into one frame

**Status:** fixed

## How it showed

An independent tester that checked a record against every promise (a model) found it on real processes. A client that resumed within the retention, after 72 MB of changes, lost its subscription as too large.

## Cause

A fresh mirror was told of the lull in which its short past began. The stream passed that lull at once, which took the frame's time to the present.

## Fix

A mirror keeps a lull only if it asked for more of the past than the node had. Otherwise the stream fetches that past first. A replica that has just been rebuilt, and so has a short log, can still cause one long frame.

## Test

`a_lull_within_the_retention_does_not_force_a_backlog_into_one_frame` in the gateway's `cuts`.

## Cost

One more feed snapshot for such a resume.
