# backup-24: A standby agent served a frozen age, which kept an alert from firing

**Status:** fixed

## How it showed

35 s after the last restorable moment, the two agents gave its age as 35.7 s and 1.9 s.

## Cause

The gauge kept its last value while the agent was not copying.

## Fix

The agent does not serve the gauge while it stands by, looks for the cluster or opens the store.

## Test

`an_agent_that_stands_by_serves_no_age`

## Cost

None.

## Review

An independent review reran the first case on real processes, and it held. It tried no variant.
