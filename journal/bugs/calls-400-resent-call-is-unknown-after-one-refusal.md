# calls-400: A call that has run is answered *unknown* if its edge sends it again and that attempt is refused

**Status:** fixed

## How it showed

The record check ran with no faults, on one core that it shared with 40 busy loops (seed 7122). Of 77 calls that ended *unknown*, 73 came through edges, and 13 of those had already run when their client sent them again.
Those 13 ended after 3 to 4 s. No call ran twice. An earlier run, on a debug build and a machine with a load average of 150, had also ended three calls so after 3 s.
This is the first part of exception W7 to C5, in [the audit's list](../../testing/audit/promises.md).

## Cause

An edge takes a gateway that is silent for 300 ms for dead, and sends its unanswered calls to another. That gateway refuses a call that finds no writer within 1.5 s.
A refusal says nothing of the first attempt, so the edge turns it into *unknown* (`Calls::on_answer`). A client must not send an answered call again, so it never learns the outcome, although the row still has it.

The record cannot show what passed between the servers. So this cause is from reading the code, and the test shows only that the edge behaves so.

## Fix

The edge keeps such a call, and asks its gateway for the first answer. That is an *inquiry*, which never runs, so the session's later calls need not wait for it. The gateway does not refuse it for load or for a slow zone,
and tries for ten seconds, as it does for any call that may have run. A call that was moved thus fares like one that stayed. [calls-430](calls-430-resent-call-can-be-unknown.md) has what is left of W7.

## Test

`a_call_that_is_refused_after_a_failover_still_gets_its_first_answer` (edge) and `an_edge_s_inquiry_outlasts_an_outage_and_holds_up_no_other_call` (gateway).

## Cost

Such a call is answered up to ten seconds later while its zone is stopped. Protocol between servers: one new record from edge to gateway.

## Review

An independent review found [calls-570](calls-570-deposed-writer-denies-a-call.md). The edge still turns every refusal of a call that may have run into *unknown*, so an inquiry cannot make a client say *refused* wrongly.
