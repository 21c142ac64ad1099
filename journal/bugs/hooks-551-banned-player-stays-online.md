# hooks-551: A banned player who keeps dialling is never seen off

**Status:** fixed

## How it showed

Four players were banned and kicked. Two of them then connected again and again, 0.5 s and 0.02 s apart, and `onAdmit` refused every connection. After 35 s `onDisconnect` had run for neither (G5).
It ran within 15 s for the one that dialled every 3 s, and for the one that did not dial. A refused connection reads nothing and runs no call, and the shipped clients stop after a refusal.

## Cause

A connection counts before `onAdmit` has judged it, in three ways:

1. A gateway keeps a session's lease open until 10 s after the last of that session's connections, refused or not.
2. The end of a refused connection leaves a closed lease on the row for a second, and a row with any lease stays online.
3. A connection that waits for its verdict is reported to the nodes, which then put `onDisconnect` off.

## Fix

A gateway treats a connection that waits for its first verdict as an *applicant* (`crates/gateway/src/presences.rs`).

- An applicant does not hold back the closing of an earlier connection's lease. That is safe, because a closing undoes only arrivals that are at least 10 s old, and no connection stays an applicant for that long.
- An applicant that is refused leaves nothing behind, even if its client has hung up before the verdict. If another attempt at its arrival is unanswered, it counts like any connection, since that attempt may have opened a lease.
- A report leaves out the applicants that came after the last answer to a report. A node knows only that a report was made after the answer which it quotes, so it learns all that it relied on before.
  A player who has come back in time is therefore still protected, and one who is refused within the half second between two reports is rarely in any.

A connection that gets no verdict still counts as a return, because it might have been accepted. So does one for as long as it waits. A player who can make every run of `onAdmit` wait for half a second, again and again, therefore still puts `onDisconnect` off.

## Test

In `crates/gateway/tests/gateway/presence.rs`, `connections_that_on_admit_refuses_do_not_keep_a_player_online` and `nor_do_they_if_they_overlap_and_no_report_has_them` fail without the fix.
Three more guard a player who is let in: `a_player_who_waits_for_on_admit_is_in_every_report_that_quotes_a_later_answer`, `a_lease_is_closed_after_a_refusal_if_another_attempt_may_have_opened_it` and `a_closing_waits_for_a_verdict_that_is_older_than_a_lease`.

On real processes, four banned players dialled for 35 s, up to 45 times a second. Two of them used new sessions, and one hung up before each verdict. Before the fix none was seen off. With it, all were within 12.3 s of the kick.

## Cost

A gateway keeps about 40 bytes for each connection that waits for `onAdmit`.

## Review

An independent tester attacked the fix on real processes, while nodes were paused. Ninety players made 495 returns and 8,352 dials while banned. Nobody was seen off early or left online.
