# clients-17: `zonedb subscribe` succeeded when it could not write

**Status:** fixed

## How it showed

With its output on a full disk, it wrote nothing and exited with 0.

## Cause

Every error in writing was taken for a reader that had had enough.

## Fix

Only a closed pipe is excused.

## Test

`subscribe_fails_if_it_cannot_write_its_rows`.

## Cost

None.

## Review

An independent review wrote to `/dev/full`, which gave an error and the status 1.
