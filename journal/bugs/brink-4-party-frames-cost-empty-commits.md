# brink-4: Following three friends makes nodes commit nine empty transactions for each call

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of overload (a model) found it on real processes. 1,800 calls a second made 17,100 to 21,700 transactions, and the median view took 82 to 113 ms. Without friends it was 4,300 and 24 ms.

## Cause

Every frame ends at one time, so each change that a client sees needs a closing of each of its other zones. With three friends in three zones, that is about 15 for each call, less those that are merged.
Streams that followed rows also asked for closings for changes that they could not see.

## What has been done

No stream asks for [a closing that it does not need](../needless-closings.md). The median view fell from 70 to 45 ms, but 11 to 13 transactions a call remain, against 13.8 before on the same machine.
That entry has the options that would meet the script's bound of five. Pacing costs a view 25 ms, and promises without a commit need a new protocol among the nodes.

## Test

[`brink/4_party_frames_cost_nine_empty_commits_a_call.py`](../../testing/known-bugs/brink/4_party_frames_cost_nine_empty_commits_a_call.py) is expected to fail.
