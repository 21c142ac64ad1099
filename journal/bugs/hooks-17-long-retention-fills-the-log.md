# hooks-17: A long retention lets ordinary load fill a zone's log, and the zone then refuses calls

**Status:** open

## How it showed

With a retention of a day and a small limit on the log, six ordinary players had their calls refused. With a retention of a second they did not. At the default limit of 2 GiB, a day's retention is filled by 25 kB a second.

## Cause

`zonedb found --retention` takes any value, and `Replica::trim` never drops what is within the retention.

## Fix

None has been tried, because each of the two that were considered gives up something that is promised:

- Trimming by size would reset streams that are within the retention, against S4 and S6.
- Refusing a long retention would not help the clusters that have one, and any retention is too long for some load.

The log is kept in memory, so a zone cannot keep both every change of a day and a bound on its size. Keeping both promises takes a log that is served from the disk, which is a new feature.

## Test

`ordinary_load_does_not_fill_a_log_with_a_retention_of_a_day`, which is expected to fail. `ordinary_load_does_not_fill_a_log_with_a_short_retention` is its control.

## Cost

None.
