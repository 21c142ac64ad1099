# logic-25: A run could not write the 8 MiB that it is allowed, nor read 100 large rows

**Status:** fixed

## How it showed

Writing 100 rows of 60 KB was rejected for too many steps. So was one `ctx.all` that found them.

## Cause

A row cost a step for every four bytes, so a run ended at about 4 MB.

## Fix

A row costs a step for every 16 bytes, and the reference says so.

## Test

`a_run_has_the_steps_to_write_8_mib_and_to_read_it`.

## Cost

A run that handles large rows can take up to four times as long, within the same 250 ms.

## Review

An independent review let one player keep 16 calls of an endless function waiting, on a busy host. A loop with nine branches took about 0.3 s a run, and a loop that reads a list of 20,000 empty structs reached the limit of 250 ms.
None of the other players' calls was refused. Their median answer stayed under 15 ms, but the slowest took 0.4 to 2.5 s, and in one of two runs the zone changed its writer. Release 0.2 did no better: up to 3.6 s, and a new writer too.
