# logic-9: Renaming a handler back to an earlier name ended its timers

**Status:** fixed

## How it showed

`regen` was renamed to `heal` and back, by the documented steps. Its repeating timers never ran again.

## Cause

The newer name was the one that had first been published later, so timers kept the name that was being retired.

## Fix

A publish moves each handler's name that the previous game lacks to the end of the stored signatures. The format is unchanged.

## Test

`a_repeating_timer_follows_its_handler_back_to_an_earlier_name`.

## Cost

A publish loads the previous game once more, in the command.

## Review

An independent review renamed a handler among three names in ten publishes, twice back to an earlier name and once with all three exported. Its timer never stopped.
