# hooks-17: A long retention lets ordinary load fill a zone's log, and the zone then refuses calls

**Status:** open

## How it showed

With a retention of a day and a small limit on the log, six ordinary players had their calls refused. With a retention of a second they did not. At the default limit of 2 GiB, a day's retention is filled by 25 kB a second.

## Cause

`zonedb found --retention` takes any value, and `Replica::trim` never drops what is within the retention.

## Fix

One attempt had a replica keep only 60 s of a log that is over half full. It was not kept, for three reasons:

- The test still failed, with a call refused for its caller's share of the log.
- It resets streams that are within the retention, against S4 and S6.
- A gateway's mirror is trimmed only by age too. Today the full log stops its growth. With the attempt, a day of a busy zone would have to fit in every gateway that reads it.

A second attempt kept only one second of a log that is over an eighth full, which is before any caller's share applies. The test then passed. It was not kept either, because the other two reasons still hold:
it trades refused calls, which lose nothing, for resets within the retention and for gateways that run out of memory.

Refusing a long retention would not help the clusters that have one, and any retention is too long for some load.

The log is kept in memory, so a zone cannot keep both every change of a day and a bound on its size. Keeping both promises takes a log that is served from the disk, which is a new feature.

## Test

`ordinary_load_does_not_fill_a_log_with_a_retention_of_a_day`, which is expected to fail. `ordinary_load_does_not_fill_a_log_with_a_short_retention` is its control.

## Cost

None.
