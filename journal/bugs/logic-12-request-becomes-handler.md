# logic-12: A publish could turn a request into a handler while replies were under way

**Status:** fixed

## How it showed

The publish was accepted without a warning, and 20 gold that were on their way back were lost.

## Cause

A publish compared only handlers' names and parameters.

## Fix

It also needs `--break-handlers` if a request becomes a handler, or if either loses its `.replied()` or `.returned()`.

## Test

`a_request_keeps_its_kind_and_a_handler_its_parts`.

## Cost

None.
