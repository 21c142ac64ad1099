# waits-2: A subscription that a column aims into a stopped zone holds up every later one

**Status:** fixed

## How it showed

An independent tester of the newest fixes (a model) found it on real processes. A later subscription to a healthy zone had no snapshot after 20 s.

## Cause

A snapshot was held back only for a mirror that it lacked. One that waited for a search stayed due, and no other could become due.

## Fix

It is also held back if the search for a row that it names has been stuck for a second.

## Test

`a_subscription_that_a_column_aims_into_a_stopped_zone_holds_up_no_later_one` in the gateway's `cuts`.

## Cost

None.
