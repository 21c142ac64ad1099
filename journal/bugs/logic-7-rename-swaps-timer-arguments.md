# logic-7: Renaming a handler swapped the arguments of its repeating timers

**Status:** fixed

## How it showed

A timer that was set with gold 1 and damage 50 was given gold 50 and damage 1 after `export { upkeep, upkeep as poison }`, if the parameters had been reordered.

## Cause

Parameters and their fields are numbered for each exported name. The timer took the new name and kept its packed arguments.

## Fix

The arguments are packed again by name when the timer takes the new name, through structs, enums and lists. That also serves worlds whose names already have different numbers. A timer whose arguments were already swapped cannot be told from a correct one, and must be set again.

## Test

`a_repeating_timer_keeps_its_arguments_under_its_handlers_new_name`.

## Cost

None.

## Review

An independent review took a timer through ten publishes that renamed its handler among three names, and reordered, widened and added parameters and the fields of structs in a list. Its arguments never changed.
