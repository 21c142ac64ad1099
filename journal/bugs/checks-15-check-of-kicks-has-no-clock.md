# checks-15: The check of A3 has no clock, and missed a kicked session that came back

**Status:** partly fixed

## How it showed

A planted bug that admits kicked sessions again failed only 4 of 200 seeds. A kick that took 20 s passed.

## Cause

`a3_kicks` looked only at the connections that were still open when a run ended.

## Fix

A session that a kick has stopped must not be welcomed again within ten seconds. The promised second is still not judged, since a record does not say when a writer could reach the gateways.

## Test

`a3_is_broken_by_a_kicked_session_that_is_welcomed_again_within_ten_seconds`. What is left is shown by `a3_is_broken_by_a_kick_that_takes_twenty_seconds_while_nothing_has_failed`, which is expected to fail.

## Cost

None.

## Review

An independent review found that the new check only adds to the old one. 120 new seeds with kicks passed it.
