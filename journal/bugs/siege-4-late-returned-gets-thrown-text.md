# siege-4: A `.returned()` that is added late gets the thrown text

**Status:** open

## How it showed

An independent tester (a model) found it by reading. It has not been run.

## Cause

A failed message without a `.returned()` keeps the full text of its error, for its dead letter ([errors-for-callers.md](../errors-for-callers.md)). If a publish adds that hook while the message travels back, the hook gets the full text as its `reason`.

## What is left to try

Carry both texts with the message, and choose when it arrives.

## Test

None shows it.
