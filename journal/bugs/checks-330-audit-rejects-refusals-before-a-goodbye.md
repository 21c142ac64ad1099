# checks-330: The audit took refusals before a `Goodbye` for a malformed stream

**Status:** fixed

## How it showed

`testing/audit/run --short` failed with "the first message is a answer". Two connections to a gateway that could not confirm their players had got only refusals of their calls, and then a `Goodbye`.

## Cause

The protocol allows just that, and did so in release 0.2 (P1 in [the audit's list](../../testing/audit/promises.md)). The audit allowed nothing before a `Welcome` or a `Goodbye`, so it failed whenever a run reached this case.

## Fix

The audit now checks the rule as it is stated. Only refusals may come early, and a `Welcome` must not follow them. The refusals are held against the logs like any others.

## Test

The record of the failed run fails the old check and passes the new one. The project has no lasting test of this.

## Cost

None.

## Review

An independent review read the new check against P1. It allows only refusals before a `Goodbye`, and rejects a `Welcome` after them, so it is as strict as the promise.
