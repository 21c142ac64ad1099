# reed-4: After a restore, every returning player goes through the queue of logins twice

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of the client libraries (a model) found it on real processes. A client of a restored, full world waited its turn and was welcomed. It then went to the back, and all 1,400 who had come later were in before it.

## Cause

A library that is welcomed to another history closes its connection and dials again, as the protocol demands. Its token is of the old history, so it cannot skip the queue.

## Fix

A session now [keeps its place](k-queue-place.md) for half a minute after its turn. The client dials the same address with the same session, and so goes to the front.

## Test

`a_client_that_comes_back_long_after_its_turn_goes_to_the_back`, in the edge's `logins`, has one that comes back in time too. No test restores a full world, and the finder's script was not run again.
