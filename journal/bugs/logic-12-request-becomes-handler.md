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

## Review

An independent review tried to drop each part of a request that has two names, to turn one of those names into a handler, and to turn one into a call. Each publish was refused. The test `only_a_game_with_requests_needs_the_second_protocol_and_a_request_cannot_be_dropped` had accepted the loss of a `.returned()`, which is this bug. Its changed game is right, and its assertions are the same.
