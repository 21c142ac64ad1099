# history-1: After a kick, a healthy zone turns a player's new sessions away for as long as kicks go on

**Status:** fixed
**Class:** other broken promise

## How it showed

An independent tester of recorded play under faults (a model) found it on real processes. A player who had had 17 sessions within ten seconds was kicked every 8 s. Each new session got `Unavailable` for 30 s, although `onAdmit` accepted everybody and the zone committed. The promises concerned are A3 and L3.

## Cause

By reading: `verdict_on` declines newcomers while a pending kick lists `OTHER_SESSIONS`. Declined attempts renew the row's last lease, which can be that shared one, and the next kick lists it again. The same renewal delays `onDisconnect`.

## Fix

A session's first connection, which no edge has moved, cannot be one that the kick has ended, so it is no longer declined. A client could always escape that check with a new session, so believing its count gives nothing away, and `onAdmit` still judges it.
A shared lease that is over and is kept only for an unconfirmed connection loses its name, so later kicks do not list it.

## Cost

None, and no record is new. For ten seconds after a kick of more than 16 sessions, a new session's later connections still wait, since nothing tells them from the kicked ones.

## Test

`a_kick_of_more_sessions_than_a_row_records_turns_away_no_first_connection` and `a_kick_turns_nobody_away_for_the_sake_of_sessions_that_have_long_gone` in the shard's `leases.rs`, which were not run without the fix. The finder's script failed without the fix, and holds with it.
