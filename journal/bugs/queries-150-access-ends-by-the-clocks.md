# queries-150: If clocks disagree, a member hears its guild from before its admission or after its expulsion

**Status:** open

## How it showed

It follows from the fix of [promises-2](promises-2-readmitted-member-reads-between.md), and needs the column and the rows that it names to be in different shards.

- If the logical timestamps of the player's shard are ahead of the guild's, a token from before the expulsion brings the guild's changes for that much longer. This breaks R7.
- If the guild's are ahead, a new member gets that much of the guild's past, even on a connection that never broke. This breaks R7 too. A former member that resumes misses as much from before its expulsion, with no reset, which breaks S8.

The retention bounds each. A shard's timestamps never fall, so one whose clock was an hour ahead for a moment stays ahead for that hour. A view's moves are ordered against other zones' changes in the same way.

## Cause

Two shards that exchange no message have no order but their clocks. A resume must bring what was said before the expulsion (S8), and nothing that was said after it (R7).

## Fix

There is none yet. No rule that reads only the logs can be one. A line that is said 1 s before an expulsion under true clocks, and one that is said 1 s after it under a clock that is 2 s ahead, leave the same logs.
The first must be sent with no reset (S6 and S8), and the second must not be sent. We tried both rules that use no clock:

- **Withhold everything of a guild that the player has left.** This skipped events with no reset and with no fault at all.
- **Reset the stream** if a row that the column named has an unsent change in another shard, and no need orders that change against the column's. This closed the leak after an expulsion and the silent gap, but not the leak at an admission.
  It cut honest clients in 9 of 60 simulator seeds, which breaks S6. It needs no fault for that, and a reset loses the events of all the client's queries. We did not keep it.

A fix needs a second measure of time. Nodes could send the ages of a picture's past by their monotonic clocks, and a gateway could reset a stream only if those contradict the timestamps.
That would bound the leak by the replicas' lag, as it is for a connected client. A node that has restarted does not know those ages. We have not tried it.

## Test

These are expected to fail, in `crates/gateway/tests/gateway/open_bugs.rs`: `an_old_token_shows_nothing_after_the_expulsion_if_the_players_zone_has_a_fast_clock`, `a_new_member_hears_nothing_from_before_its_admission_if_the_guilds_zone_has_a_fast_clock` and `a_former_member_hears_what_came_before_the_expulsion_if_the_guilds_zone_has_a_fast_clock`.
The checker and the audit order shards by the same timestamps as the gateway, so they cannot see this bug.

## Cost

None.

## Review

An independent review found the second and third symptoms, and made the attempt with resets. It judged the old bug to be worse, so the fix of promises-2 stays. That bug needed no fault:
a readmitted member read all that was said in between, and every resume across a change of the column skipped events. This one needs clocks that disagree, and is no larger than their difference.
