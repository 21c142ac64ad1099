# proof-4: Calls were refused while their row kept crossing borders

**Status:** fixed

## How it showed

An independent tester of the core (a model) saw it in one record of real processes. A row that crossed about 25 borders a second outran a call for 2.4 s. The 24 calls behind it were refused, although every zone committed (L3).
That record was not reduced. The same refusal was shown on the gateway's router, with zones that answer by turns that the row has left and that it has yet to arrive.

## Cause

A gateway refuses a call once its row has answered nothing for 1.5 s. Since [calls-2900](calls-2900-slow-hops-use-up-a-calls-time.md), the wait for an answer that leads on does not count. But the gateway's own pauses between attempts did, and among fast nodes those are nearly all of a chase.

## Fix

The time between two moves that a request has followed does not count either, unless its last attempt found no writer. A second move shows that the zone between them has committed.

## Test

`a_request_is_refused_only_once_its_row_has_stopped_moving` in `crates/gateway/src/router/tests.rs`.

## Cost

A call that a moving row leads to a stopped zone is refused up to 1.5 s after the row's last move. A call that has not caught its row after 8.5 s is still refused.
