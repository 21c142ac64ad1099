# record-6: A call that has committed is refused when it is sent again

**Status:** fixed

## How it showed

An independent tester who checked a record of clients' requests (a model) killed two nodes of three, and sent a committed call again. It was refused, although the last replica had its answer (C5).

## Cause

Only a writer with a majority looked in a row's record of calls.

## Fix

Any replica that would decline a call for lack of a writer first looks there, and repeats an answer that has committed. If no running replica has it, the gateway goes on asking, within the bounds of [calls-430](calls-430-resent-call-can-be-unknown.md).

## Test

`the_last_replica_of_a_stopped_zone_repeats_a_committed_answer_and_gives_no_other` in `crates/node/tests/node/stopped_zones.rs`.

## Cost

One lookup for each call that reaches a follower.
