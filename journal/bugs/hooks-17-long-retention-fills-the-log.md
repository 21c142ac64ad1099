# hooks-17: A long retention lets ordinary load fill a zone's log, and the zone then refuses calls

**Status:** fixed

## How it showed

With a retention of a day and a small limit on the log, six ordinary players had their calls refused. With a retention of a second they did not. At the default limit of 2 GiB, a day's retention is filled by 25 kB a second.

## Cause

`zonedb found --retention` takes any value, and `Replica::trim` never dropped what was within the retention.

## Fix

The log is kept in memory, so a zone cannot keep both every change of a day and a bound on its size. S4 now has both bounds. History that is over 60 s old goes once an eighth of the log's limit follows it, which is 256 MiB.
A reader or a follower that is catching up has twice those bytes. A gateway counts what each feed has brought, and trims its mirror by the same rule. A feed has only a part of each entry, so a mirror never drops what S4 promises.

Trimming goes by index and not by age. After a restart all of a log's entries are equally old, so a shorter age would drop all of them or none.

Two earlier attempts kept 60 s of a log that was over half full, and one second of a log that was over an eighth full. Neither was kept, because they left S4 as it was and left mirrors without a bound.
Refusing a long retention would not help the clusters that have one. Keeping the old promise would take a log that is served from the disk.

## Test

- `ordinary_load_does_not_fill_a_log_with_a_retention_of_a_day` and `a_long_retention_keeps_an_eighth_of_the_logs_limit` (node)
- `a_mirror_keeps_history_beyond_a_minute_only_while_it_is_small` (gateway)
- `a_client_resumes_within_a_long_retention_however_much_it_has_missed` (gateway) is expected to fail

The first test's log used to hold two minutes of its load. That also fails with the default retention, since each of six callers is then beyond its share of a half-full log. It now holds four minutes, and the load lasts five.

## Cost

A client that has been away from a busy zone for over a minute can be reset within a long retention. Nothing changes at the default retention. With a long one, each replica can still hold 256 MiB, and a mirror the changes of 256 MiB of feed beyond the past that it began with.
