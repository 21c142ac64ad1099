# history-1: After a kick, a healthy zone turns a player's new sessions away for as long as kicks go on

**Status:** open
**Class:** other broken promise

## How it showed

An independent tester of recorded play under faults (a model) found it on real processes. A player who had had 17 sessions within ten seconds was kicked every 8 s. Each new session got `Unavailable` for 30 s, although `onAdmit` accepted everybody and the zone committed. The promises concerned are A3 and L3.

## Cause

By reading: `verdict_on` declines newcomers while a pending kick lists `OTHER_SESSIONS`. Declined attempts renew the row's last lease, which can be that shared one, and the next kick lists it again. The same renewal delays `onDisconnect`.

## A fix to try

Let a kick list only leases that a connection has held in the last ten seconds, and none that was renewed for an applicant.

## Test

[`history/1_kick_locks_out_new_sessions.py`](../../testing/known-bugs/history/1_kick_locks_out_new_sessions.py) is expected to fail.
