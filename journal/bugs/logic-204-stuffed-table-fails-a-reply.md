# logic-204: A reply that lists a table which strangers have stuffed ends its exchange halfway

**Status:** partly fixed

## How it showed

A stranger gave a player 25,000 small rows. The player's next `.replied()` listed that table, ran out of steps, and became a dead letter after the other side had committed.

## Cause

Each row that a search finds costs about fifty of a run's million steps, and others decide how many it finds.

## Fix

In a completing step those rows cost a tenth. No budget is enough for every number of gifts, so a reply or a returned message that still goes beyond a limit of the run after a large search now waits, and is tried every 30 s.
It completes once the rows are gone, or once a publish has brought a function that copes. A timer that does not repeat is set again for 30 s later, so that it holds up none of its row's other timers.

What is left: the exchange does not end, and the timer has no effect, until then. A hook still fails in this way, and so does each period of a repeating timer.

No fix can make such a step complete while the rows are there. Its work grows with a number that others choose, a run must end within 250 ms, and it cannot be split without ceasing to be one transaction.
Gifts are now bounded, but at about 330,000 rows, which is far beyond any run. If `onConnect` waited, its player could make no call, and so could never remove the rows.

## Test

In `crates/shard/tests/shard/waiting.rs`: `a_reply_can_list_more_rows_than_a_call_can` and `a_reply_that_others_rows_take_beyond_its_limits_waits_until_they_are_gone`. `a_reply_that_goes_beyond_its_limits_by_itself_fails` guards the other side,
and `a_timer_that_others_rows_take_beyond_its_limits_waits_until_they_are_gone_and_holds_up_no_other` covers timers. `a_hook_runs_however_many_rows_others_have_added_to_its_search` is expected to fail.

## Cost

A completing step can take longer, within the same 250 ms. Each row with such a reply costs one whole run every 30 s, and its other waiting messages wait for that too.
