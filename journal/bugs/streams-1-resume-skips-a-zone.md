# streams-1: A client that resumes within the retention misses a zone's changes

**Status:** fixed

## How it showed

An independent tester of live queries (a model) kept a client away for 6 s, with no fault. Its player was moved to one border, where five events were emitted, and then to another. The client got none of those events, and no reset.

## Cause

A frame waited for a wider mirror, and was then cut short, but kept the zones that its longer draft had reached. One of them entered the frame's end at the start of its mirror, far beyond the frame's time. That became the client's floor, and the next frame read the zone only from there.

## Fix

Every frame is an [exact cut](../exact-cuts.md) at one time, up to which all its zones have been heard. A zone is read from the instant at which a select reaches it, whatever its floor. A draft that is cut shorter also forgets the zones that it had reached.

## Test

`a_frame_that_is_cut_short_does_not_pass_a_zone_that_only_a_later_frame_reaches` in `crates/gateway/tests/gateway/cuts.rs`. The tester's script now gets 5 of 5 events.

## Cost

Those of [exact cuts](../exact-cuts.md#costs).
