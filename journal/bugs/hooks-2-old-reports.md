# hooks-2: `onDisconnect` deletes a player who has been playing for 11 s

**Status:** fixed

## How it showed

A hook was late because a gateway had died. The player came back through a gateway that had just lost its link to the zone's node, played for 11 s, and was then deleted.

## Cause

The node accepted any report that was made after the lease had lapsed, however old it had become.

## Fix

A lease ends only if every gateway's last report was made within the last 2 s. Reports go round a broken link ([hooks-11](hooks-11-broken-link-keeps-players-online.md)). A call to a row whose leases have all lapsed opens a lease first, so the hook cannot undo a call that the returned player has made on its own row.

A player who was away for ten seconds is owed the hook. If it comes back in the 2 s before the hook runs, it gets `onDisconnect` and then `onConnect`, and its calls to its own row run after both.

## Test

- `a_report_that_has_grown_old_does_not_prove_that_a_player_is_still_away` (node)
- `a_call_of_a_player_whose_leases_have_all_lapsed_opens_one_first` (shard)
- `it_finds_an_old_report_that_sees_off_a_player_who_has_come_back` (simulator). Its check of absences now also fails a hook that runs over 2.6 s after the absence has ended

## Cost

`onDisconnect` waits while a round trip between the node and some gateway takes over about 1.5 s.

## Review

An independent review found that the last 2 s do not break C10, but do break the promise that the hook never runs for a connected player. That is open as [hooks-231](hooks-231-owed-hook-runs-after-the-return.md).
