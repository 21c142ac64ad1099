# hooks-17: A long retention lets ordinary load fill a zone's log, and the zone then refuses all calls and connections until the retention has passed

**Status:** open

## How it showed, and its likely cause

This was found in commit `501c02f`. The cause and the direction for a fix come from reading that code.

`zonedb found --retention` takes any number of seconds up to 2^32, says nothing, and cannot be changed later. `Replica::check_log_size` (`crates/node/src/replica/writer.rs`) declines every request once the retained log
is over 2 GiB, and `trim` never drops what is within the retention. With a retention of a day, 25 KB a second is enough. Trim by size as well, and cut the clients that are further behind, or refuse such a retention.

## Fix

No fix has been tried yet.

## Test

None yet.
