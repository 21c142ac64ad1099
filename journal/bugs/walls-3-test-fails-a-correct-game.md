# walls-3: `zonedb test` fails a correct game in a zone of about 7,000 rows or more

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of rooms and large zones (a model) found it on real processes. A call that reads `ctx.find(...)[0].ore` committed with the right value, and its test failed with an exception that a cluster never logs.

## Cause

By reading: the run is first made on a half-built index, throws and is given up, but the test's observer has been told by then. A request that waits for a room to be emptied does the same.

## A fix to try

Collect a test's exceptions in `Logic::on_fault`, which only runs that count reach.

## Test

[`walls/3_test_fails_a_correct_game_in_a_large_zone.py`](../../testing/known-bugs/walls/3_test_fails_a_correct_game_in_a_large_zone.py) is expected to fail.
