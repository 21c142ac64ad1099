# checks-15: The check of A3 had no clock, and missed a kicked session that came back

**Status:** fixed

## How it showed

A planted bug that admits kicked sessions again failed only 4 of 200 seeds. A kick that took 20 s passed.

## Cause

`a3_kicks` looked only at the connections that were still open when a run ended.

## Fix

A session that a kick has stopped must not be welcomed again within ten seconds. In a run whose outages are all recorded, a kick that meets none must end each connection within a second, unless the client reads slowly.
`--focus timed-kicks` makes such runs.

## Test

`a3_is_broken_by_a_kicked_session_that_is_welcomed_again_within_ten_seconds`, `a3_is_broken_by_a_kick_that_takes_twenty_seconds_while_nothing_has_failed`, `a3_allows_a_kick_a_second_and_more_only_during_an_outage`, and the simulator's `kicks_are_on_time`.

## Cost

None.

## Review

An independent review found that the new check only adds to the old one. 120 new seeds with kicks passed it.
