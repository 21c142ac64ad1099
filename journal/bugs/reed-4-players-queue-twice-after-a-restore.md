# reed-4: After a restore, every returning player goes through the queue of logins twice

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of the client libraries (a model) found it on real processes. A client of a restored, full world waited its turn and was welcomed. It then went to the back, and all 1,400 who had come later were in before it.

## Cause

A library that is welcomed to another history closes its connection and dials again, as the protocol demands. Its token is of the old history, so it cannot skip the queue.

## A fix to try

Tell a waiting client the history before it queues, or put a ticket into the `Welcome`.

## Test

None yet. The finder's script needs a harness that is not in this repository.
