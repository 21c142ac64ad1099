# brink-4: Following three friends makes nodes commit nine empty transactions for each call

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of overload (a model) found it on real processes. 1,800 calls a second made 17,100 to 21,700 transactions, and the median view took 82 to 113 ms. Without friends it was 4,300 and 24 ms.

## Cause

A stream that follows rows is never parked, and `Stream::closing` has it close all its other zones for any change in one, even a change that it cannot see.

## What has been done

No stream asks for [a closing that it does not need](../needless-closings.md). That leaves 6.9 transactions a call.

## Test

[`brink/4_party_frames_cost_nine_empty_commits_a_call.py`](../../testing/known-bugs/brink/4_party_frames_cost_nine_empty_commits_a_call.py) is expected to fail.
