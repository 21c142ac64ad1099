# queries-580: A frame whose survey took several turns could leave out an owner's changes

**Status:** fixed

## How it showed

A client with an inventory and 2,000 followed keys resumed just as its gateway stopped mirroring the inventory's table. The gateway fetched the table again, and sent a frame that passed the insert of an item without it (S2). This was found by reading the fix of queries-5, which caused it, and then shown in a test.

## Cause

A survey checks in its last turn that the mirrors have the tables that it reads. Since the fix of queries-5 it remembers from earlier turns that nothing happened to an owner's rows. If the wider mirror came in between, the check passed, and the finding from the narrower one was kept. The search for the pivots of limits keeps its findings in the same way.

## Fix

A survey notes what each mirror had in each of its turns, and starts again if any of those lacked what the frame reads (`Attempt::earlier_sieves`).

## Test

`a_survey_that_began_with_a_narrower_mirror_misses_no_change` in `crates/gateway/tests/gateway/long_work.rs`.

## Cost

Such a survey is made twice.
