# waits-5: Answers that a stopped zone repeats put off the refusal of new calls

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. While members of a guild sent old calls again to a zone without a majority, a new call to the guild was not refused within two seconds (C8).

## Cause

Since the fix of [record-6](record-6-resent-call-is-refused-although-it-ran.md), any replica repeats a first answer. The gateway took each for a sign that the row's calls were getting through.

## Fix

Once an attempt has found no writer, an answer that may be a repeat is no such sign.

## Test

`answers_that_a_stopped_zone_repeats_put_off_no_refusal` in `crates/gateway/src/router/tests.rs`.

## Cost

The answer of a call that has sent rows looks like a repeat. So just after a failover, calls that have waited for 1.5 s behind many gifts can be refused.
