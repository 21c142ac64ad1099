# checks-13: The audit allowed a guest four connections for each thread of a gateway

**Status:** fixed

## How it showed

It was found by reading. The audit would have passed a gateway that counted a guest's connections by thread.

## Cause

The audit was loosened while that limit was by thread, and was not put back with it.

## Fix

It opens five connections, and demands that the oldest is closed and the other four are served. At an edge they have one session, so that they reach one gateway.

## Test

`one_connection_too_many` in `audit/play/door.py`, which every run of the audit has.

## Cost

None.
