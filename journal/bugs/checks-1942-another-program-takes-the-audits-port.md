# checks-1942: The audit reports a broken promise if another program takes a stopped server's port

**Status:** fixed

## How it showed

The project's audit, with seed 13502, ended with "recovers: ['node0'] stopped by themselves". That node had been wiped and started again, and exited with "Address already in use".

## Cause

The audit chose its ports from all of 10,000 to 32,000, on a host that also ran other clusters. One of those started a node on port 12043 while the audit's was down.
The other nodes' logs show it: "node 5 is at that address now", where no node of the audit has that id, and "the cluster's secret is wrong or missing". The database did nothing wrong.

## Fix

`AUDIT_PORTS` confines the audit to a range of ports. The check is unchanged, so a server that cannot listen still fails the run.

## Test

`test_ports_come_from_the_given_range` in [audit/tests.py](../../testing/audit/tests.py) fails if the variable is ignored.

## Cost

None. Without that variable, a run on a shared host can still fail in this way.

## Review

An independent reviewer confirmed that no check, limit or workload has changed.
