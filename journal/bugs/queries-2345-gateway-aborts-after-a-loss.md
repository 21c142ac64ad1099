# queries-2345: A gateway aborts after an accepted loss of data

**Status:** fixed

## How it showed

An independent tester accepted a loss of data while six players crossed borders. The gateway aborted with "needs never fall" in each of six runs.

## Cause

It appended a zone's new history to its mirror of the lost one, as in [queries-2346](queries-2346-gateway-joins-two-histories.md). The new history needed less of a neighbour than the lost one had.

## Fix

That of queries-2346. The assertion stays.

## Test

Those of queries-2346. The tester's case no longer stops the gateway.

## Cost

None beyond that of queries-2346.

## Review

An independent tester reopened over 8,000 feeds under faults, in upgraded, restored and quiet worlds, and saw no false alarm. A real loss was detected, and forged positions reset nobody else. The changed tests were judged as strict or stricter.
