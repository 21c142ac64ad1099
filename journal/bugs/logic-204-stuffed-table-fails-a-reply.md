# logic-204: A reply that lists a table which strangers have stuffed ends its exchange halfway

**Status:** partly fixed

## How it showed

A stranger gave a player 25,000 small rows. The player's next `.replied()` listed that table, ran out of steps, and became a dead letter after the other side had committed.

## Cause

Each row that a search finds costs about fifty of a run's million steps, and others decide how many it finds.

## Fix

In a completing step those rows cost a tenth. No budget is enough for every number of gifts, so a reply or a returned message that still goes beyond a limit of the run after a large search now waits, and is tried every 30 s.
It completes once the rows are gone, or once a publish has brought a function that copes. A timer that does not repeat is set again for 30 s later, so that it holds up none of its row's other timers.

A repeating timer is tried again after 30 s too, unless its next time comes sooner, and it keeps its times. `onDisconnect` is tried again after 30 s, at most one a second in a zone, and its row keeps a lease meanwhile. First tries are not spaced out so, and a new writer tries each afresh.

An attempt to let `onConnect` wait too, stored with its player's claims, was undone. It caused [access-850](access-850-waiting-connect-hook-keeps-old-roles.md) and [hooks-851](hooks-851-swamped-connect-hook-holds-up-the-disconnect-hook.md), which were worse.

What is left: the step has no effect until then, and a swamped `onConnect` has none at all.

No fix can make such a step complete while the rows are there. Its work grows with a number that others choose, a run must end within 250 ms, and it cannot be split without ceasing to be one transaction.
Gifts are now bounded, but at about 330,000 rows, which is far beyond any run.

## Test

In `crates/shard/tests/shard/waiting.rs`: `a_reply_can_list_more_rows_than_a_call_can` and `a_reply_that_others_rows_take_beyond_its_limits_waits_until_they_are_gone`. `a_reply_that_goes_beyond_its_limits_by_itself_fails` guards the other side,
and `a_timer_that_others_rows_take_beyond_its_limits_waits_until_they_are_gone_and_holds_up_no_other` covers timers. Two more tests with `others_rows` in their names cover `onDisconnect` and repeating timers. A third, `a_connect_hook_that_others_rows_take_beyond_its_limits_runs_once_they_are_gone`, is expected to fail.

`a_hook_runs_however_many_rows_others_have_added_to_its_search` and `a_timer_fires_however_many_rows_others_have_added_to_its_search` are expected to fail.
The second had been replaced by the test of a timer that waits, which is less strict, because it removes the rows first. It is back, without its check for a dead letter, which such a timer no longer becomes.

## Cost

A completing step can take longer, within the same 250 ms. Each row with such a reply costs one whole run every 30 s, and its other waiting messages wait for that too.
A player whose `onDisconnect` waits stays online, and runs no `onConnect` if it comes back.

## Review

An independent tester attacked the fix on real processes, and found access-850 and hooks-851. Data folders of releases 0.1 and 0.2 opened with their leases intact.

After the wait of `onConnect` had been undone, 60 players with a waiting `onDisconnect` were each seen off exactly once through two failovers.
The tester counted 51 to 55 tries in 12 s after a failover, where the documents had said at most one a second. They were corrected.
