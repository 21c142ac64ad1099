# hooks-17: A long retention lets ordinary load fill a zone's log, and the zone then refuses calls

**Status:** open

## How it showed

With a retention of a day and a small limit on the log, six ordinary players had their calls refused. With a retention of a second they did not. At the default limit of 2 GiB, a day's retention is filled by 25 kB a second.

## Cause

`zonedb found --retention` takes any value, and `Replica::trim` never drops what is within the retention.

## Fix

None has been tried. Trim by size as well and reset the streams that are further behind, or refuse such a retention.

## Test

`ordinary_load_does_not_fill_a_log_with_a_retention_of_a_day`, which is expected to fail. `ordinary_load_does_not_fill_a_log_with_a_short_retention` is its control.

## Cost

None.
