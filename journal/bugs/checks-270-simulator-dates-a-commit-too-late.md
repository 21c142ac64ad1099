# checks-270: The simulator dates a commit too late, and so reports a reset that was allowed

**Status:** fixed

## How it showed

One of about 2,000 seeds with `--churn` broke S4 and S6: "a good token got a snapshot, though all that it lacked was within retention".
It was seed 930291, in a build that was never committed. That seed takes another course in later builds, and passes there with or without this fix.

## Cause

The gateway was right. The retention was 0.5 s. The transaction that the client lacked had been committed and fed to another of the gateway's threads at 6.9 s, and the reset came at 11.9 s.

The simulator took a commit's time to be when its own auditor was first fed it. The auditor opens its feeds now and then, and only where a node's map places a replica.
Here a new writer fed the gateway and crashed 21 ms later, and no replica fed that transaction to a gateway again until 24.4 s. So the checker took a transaction that was 5 s old for one within the retention.

## Fix

A commit's time is the first moment at which any node feeds it to anybody. A node feeds only what is committed, so that is still never before the true commit, and no reset within the retention is excused.
The checks themselves have not changed.

## Test

`a_batch_counts_as_committed_when_anybody_is_first_fed_it` in `testing/sim/src/auditor.rs`.

## Cost

None.

## Review

An independent review agrees by reading. Only committed batches are fed, so the new time is never before the commit.
