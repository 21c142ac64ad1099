# checks-13: The audit allowed a guest four connections for each thread of a gateway

**Status:** fixed

## How it showed

It was found by reading. The audit would have passed a gateway that counted a guest's connections by thread.

## Cause

The audit was loosened while that limit was by thread, and was not put back with it.

## Fix

At a gateway it opens five connections, and demands that the oldest is closed and the other four are served. At an edge it counts by processes.

## Test

`one_connection_too_many` in `testing/audit/play/door.py`, which every run of the audit has.

## Cost

None.

## Review

An independent review found that five connections of one session need not reach one gateway, since an edge chooses among those that it can use at that moment. The audit could then have failed a sound system.
At an edge it now opens four connections for each gateway's process and one more, with different sessions.
