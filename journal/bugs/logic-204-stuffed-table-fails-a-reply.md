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

So a swamped `onConnect` is now a refusal. Its arrival is declined, no lease opens, and the gateway ends the connection with `Limit`. Nothing is stored, so neither of those bugs can return.
The writer remembers the row for 30 s, or until a publish, since each try costs a whole budget.

The first design kept the threshold of a large search for `onConnect` too. But others can swamp a hook by many small searches, or by a few hundred rows that are each dear, and the hook would then count as run.
Turning a player away loses nothing, so it is now done whenever the hook goes beyond a limit. Rows that `ctx.nearby` finds over a border, and those of shared tables, had not counted towards a large search, and now do.

Searches take a `limit` and an `after`, so a game can write a step that nobody can swamp. The cursor is a key, because every search but `nearby` already returned its rows in that order.
The indexes by table, owner and value are read from the cursor. Those by square and by range are not in the order of keys, so their ids are sorted first.

No fix can make such a step complete while the rows are there. Its work grows with a number that others choose, a run must end within 250 ms, and it cannot be split without ceasing to be one transaction.
Gifts are now bounded, but at about 330,000 rows, which is far beyond any run.

## Test

In `crates/shard/tests/shard/waiting.rs`: `a_reply_can_list_more_rows_than_a_call_can` and `a_reply_that_others_rows_take_beyond_its_limits_waits_until_they_are_gone`. `a_reply_that_goes_beyond_its_limits_by_itself_fails` guards the other side,
and `a_timer_that_others_rows_take_beyond_its_limits_waits_until_they_are_gone_and_holds_up_no_other` covers timers. Two more tests with `others_rows` in their names cover `onDisconnect` and repeating timers. Three with `connect_hook` in their names cover the refusal, and one in `crates/zonedb/tests/cluster/game_tests.rs` follows it to a client.

Two tests demanded that a step complete however many rows it lists, which no bounded server can do. `a_hook_and_a_timer_that_page_their_searches_run_however_many_rows_others_have_added` replaces them, with the same rows and the same work for each.
`paging.rs` compares the pages of every search with the whole.
For the wait that is left, `a_reply_runs_however_many_rows_others_have_added_to_its_search`, in `crates/shard/tests/shard/shortfalls.rs`, is expected to fail.

## Cost

A completing step can take longer, within the same 250 ms. Each row with such a reply costs one whole run every 30 s, and its other waiting messages wait for that too.
A player whose `onDisconnect` waits stays online, and runs no `onConnect` if it comes back.

## Review

An independent tester attacked the fix on real processes, and found access-850 and hooks-851. Data folders of releases 0.1 and 0.2 opened with their leases intact.

After the wait of `onConnect` had been undone, 60 players with a waiting `onDisconnect` were each seen off exactly once through two failovers.
The tester counted 51 to 55 tries in 12 s after a failover, where the documents had said at most one a second. They were corrected.

The refusal of `onConnect` held on real processes through edges, with `onAdmit`, and through failovers, moves and publishes. That review found two faults, both fixed.
A step that others' rows took beyond the stack, by a recursion or by a spread of over 65,534 rows, did not count as swamped. And `tables.map(ctx.all)` failed, because the index was taken for a page.

The threshold of a large search later proved to lose steps in five other ways, and [one rule](../committed-work.md) has replaced it.
