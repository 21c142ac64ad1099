# backup-6: `--at` ignored the time zone of a time with milliseconds

**Status:** fixed

## How it showed

`--at 2027-01-05T12:45:37.742+02:00` restored 12:45:37.742 UTC.

## Cause

The lenient parser skips whatever follows a fraction.

## Fix

The offset is split off and applied. Any ending other than none, `Z`, `+HH:MM` or `-HH:MM` is refused.

## Test

`a_time_is_read_in_its_own_zone`

## Cost

None.

## Review

An independent review tried ten extreme or malformed times, and exported 16 moments that were named in another time zone. Each was read correctly or refused.
