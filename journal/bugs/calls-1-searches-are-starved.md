# calls-1: While a zone was stopped, one player could lock out the players whose keys have their home there

**Status:** fixed

## How it showed

Forty players stood in healthy zones, and the homes of their keys were stopped. Another player made 900 calls a second, each to a new key of a stopped home. None of the forty committed a call in 20 s.

## Cause

A gateway asks the nodes for 64 rows every 100 ms, and took the lowest keys among those never asked for, whoever wanted them.

## Fix

Half of each round now goes to the connections by turns, one row each. The other half keeps the old order, so that a query of many rows is not held up by thousands of players who wait for a stopped zone.

## Test

`a_client_that_names_new_rows_all_the_time_keeps_no_other_clients_row_from_being_searched_for` in `gateway`.

## Cost

None.

## Review

An independent review read the choice of rows and ran the reproduction again, and found no fault.
