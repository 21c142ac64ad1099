# stress-10: One rebuilt replica could get clients reset within the retention

**Status:** fixed

## How it showed

An independent tester of load (a model) listed it as a lead, from reading. A test on the gateway's core then showed it. It was not tried on real processes.

## Cause

A gateway gave up a zone's past after as many short feed snapshots as there are replicas. If the other replicas answered `Busy`, it asked the rebuilt one again, and counted each of its answers (S6).

## Fix

The gateway remembers which nodes lack the past. It turns to the others first, and waits for one that is busy.

A replica that is silent, or has no leader, is still passed over. It may be gone for good, and a client whose token has really expired must get its reset.

## Test

`the_past_is_not_given_up_while_a_replica_that_may_have_it_is_only_busy` in `crates/gateway/src/feeds/tests.rs`.

## Cost

The reset of an expired token waits until every replica that answers has had room for a feed snapshot.
