# tenon-4: Calls that are sent again to a stopped zone can take a client's whole allowance of unanswered calls

**Status:** fixed

**Class:** broken promise

Found by an independent tester of calls and timers (a model). The bug came with the fix by births of [calls-430](calls-430-resent-call-can-be-unknown.md), and was never released.

## How it showed

It was the tester's lead, and a test of the gateway confirmed it. While a client's calls to a stopped zone were looked for, for ten seconds, its new calls to running zones were refused as `Limit` (L3). That took an allowance of at most 1,024 calls, where the default is 4,096, or calls that filled the allowance of bytes.

## Cause

A call that is looked for counts as unanswered, with its arguments, and as many could be looked for as the allowance has.

## Fix

Calls count as sent before only within half of each allowance.

## Test

`calls_that_are_sent_again_to_a_stopped_zone_do_not_keep_the_allowance_of_unanswered_calls` in `crates/gateway/tests/gateway/refusals.rs`. It was seen to fail without the fix. No test covers the allowance of bytes.

## Cost

Calls beyond that half are refused without an inquiry.
